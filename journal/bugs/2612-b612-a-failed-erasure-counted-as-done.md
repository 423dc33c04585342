# B612: an erasure that had failed counted as done

## How it showed

An independent test of [B580](2580-b580-a-new-leader-forgets-a-compaction.md)'s fix. All nodes were killed just after `tern compact`, and the server booted 75 seconds after the others. A tablet went on beginning at a deleted row's key, under later leaders too.

## Cause

Each step has a minute. After a failure the master logged a warning, and deleted `erasures/ID` all the same.

## Fix

An erasure ends only if its steps succeed or its table is gone. Otherwise it is tried again, at most once a minute. After a final refusal it is left to the next leader.

## Test

`sim.TestBugAnErasureThatTimedOutCountsAsDone` and `sim.TestTheErasureOfADroppedTableEnds`.

## Cost

While a tablet of such a table is unserved, the table's part of the catalog is compacted about once a minute, and the erasures of other tables may wait for that minute.
