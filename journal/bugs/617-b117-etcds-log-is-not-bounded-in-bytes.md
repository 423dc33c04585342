# B117: etcd's log is not bounded in bytes

## How it showed

It is what is left of B18. The admin of one table alters a large definition in a loop. etcd's database stays small, but its log takes gigabytes of each master's disk and memory.

## Cause

etcd makes a snapshot every 10,000 entries and keeps 5,000 in memory, whatever their size. A master that starts reads its log whole, and so does the leader that it asks.

## Fix

Each member counts the bytes that are written. If 10,000 entries have more than 128 MiB, it adds 10,000 empty ones (`boundLog`), after which etcd has made a snapshot and dropped the large ones from memory.
Smaller counts would make more masters give up their vote in ordinary times (B68), and etcd's own call to force a snapshot is not safe from another goroutine.

The log can still have twice that, and what is written during the padding. etcd also keeps its last five files, of 64 MB each. A transaction whose condition fails is in the log, and is not counted.

## Test

`etcd.TestBugTheLogIsNotBoundedInBytes`.

## Cost

One watch inside each member. Under such writes only, 10,000 more entries for each 128 MiB, and a master that is off meanwhile rejoins. Not measured.

## Second review

Three members with a limit of 16 MiB took 600 writes of 256 KiB, while each was restarted in turn, eight times in all. No key was lost, no log had over 17 MiB at a stop, and no write took over 44 ms.
Eight writers without a pause left a log of under 1 MiB, 3 s after they ended. To create a table that exists is refused before the log.

Each start began to count anew, though. A lone member that was restarted after every 14 MiB had 112 MiB after eight runs: `etcd.TestBugRestartsLetTheLogOutgrowItsBound`.
The count now begins with what the log has, so a start reads the log once more (not measured).
Another reviewer read that change and found no fault. The test fails without it, and passed five times under the race detector. Three members with a full database started again within 1.4 s.
