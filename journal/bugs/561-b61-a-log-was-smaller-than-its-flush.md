# B61: writes were acknowledged that no flush had room for

## How it showed

On disks of 16 MiB, batches gave 25 rows the same value of 40 KB. All 20 MB were acknowledged, and no flush fitted. After the server's crash the tablet was never served, and the drop of its table hung.

## Cause

A storage node keeps as much room for flushes as its logs take. But the log has a batch compressed as a whole, and a file compresses each block alone, so these files were 25 times as large as their log.
The recovery then held its tablets' change locks through all its attempts, and a drop needs those.

## Fix

While the storage nodes name a limit on writes, which they do below about 1 GiB of room:

- A server pads its log to each write's uncompressed size. So the nodes' count is right, however many servers write. Counting in each server was tried first, and three servers together still overfilled the disks.
- It also counts its unflushed cells against the limit, and flushes when they take half of it. That covers what it took while room was ample.

A recovery takes the locks for one attempt at a time. After a failure it saves each table's tablets by themselves.

## Test

`TestBugLogSmallerThanItsFlushStopsRecovery`, `TestBugRecoveryThatCannotWriteStopsTheDropOfItsTable`, `TestBugServersTogetherTakeMoreThanTheyCanFlush` and `TestBugATableThatCannotBeSavedHoldsUpItsDrop`.

## Cost

On nearly full disks the log is as large as the uncompressed writes, so it is flushed more often and writers are refused sooner. Earlier versions pass over the padding, as over any table that they do not replay.

What was logged while room was ample is not padded. If that shrinks in the log by far more than in files, and many servers hold gigabytes of it as the disks fill, it can still outgrow the reserve. Its table can then be dropped, or storage added.

## Second review

Sixteen writers kept a padded log busy on small disks, and its heirs replayed it. Every row had its last value (`sim.TestABusyLogRollsOnSmallDisks`). That 7b6468c passes over the padding was only read in its source.

**Still open:** a log from times of ample room can outgrow its reserve, and its tablets are then not recovered. `sim.TestBugALogFromAmpleTimesOutgrowsItsReserve` is an expected failure.
Padding always would close that, but every log would then be as large as its uncompressed writes.

## Two experiments, on 3 January 2027

- **Padding always** did not make the expected failure pass, in three runs of three. That test takes the room away after the writes, and a padded log then fills the disks itself. Padding helps only where Tern's own writes fill them.
- **Blocks of 1 MiB** in sorted files made it pass, three times of three, so a recovery that lacks room could write those. That was not built. It helps only where the rows that share a value are neighbours
  by key, as they are in that test, and every read of one row would decode such a block.
