# B199: a refill skipped a file whose third copy was arriving

## How it showed

An independent test of storage slowed the link to one of three nodes with `--replaceable-disks`, flushed, and replaced the other two disks in turn. The first was confirmed without the file, and all 2,000 rows were lost.

## Cause

A copy that was still arriving had no fault, and set a flag on its file. Repairs, refills and the status all passed over a file with that flag, though it may be committed and its log trimmed.

## Fix

`replication/copies.go` alone says whether a copy is sound, for sorted files and for closed and open segments. `Arriving` is a fault of one copy, and the flag is gone. So the other copies are repaired meanwhile.

- A file that has no finished copy yet holds up a refill too, since the earlier disk may have acknowledged it. A writer no longer counts a copy on a disk that its node is known to have left.
- A volume no longer stays filled once it has seemed so. The table of refills is gone, and the latest finding decides, if it is of the members' present runs.
- The status counts a file that has awaited its writer in two rounds, and a volume whose stand-in has yet to be listed.

A copy that has just begun to arrive on the new folder itself is excused for one round. It was never on the earlier disk, and under load there is always one.

## Test

`sim.TestBugARefillSkipsAFileWhoseThirdCopyIsArriving`.

## Cost

A refill waits for the compactions that were writing to the earlier disk.
