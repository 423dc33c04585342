# B62: a deep tablet with a lost file stopped the recovery of other tablets

## How it showed

A tablet had a file with no copy left, and was over 20 slices deep. Its server died. Neither it nor the sound tablets of other tables in its batch served again, and its table could not be dropped.

## Cause

The new server compacts such a tablet before it serves it. It repeated that failing compaction for ever, while it held the locks of the whole batch, and served the batch only afterwards.

## Fix

The tablets that need no compaction serve first. Each deep one is then compacted by itself, and serves as it is if that fails.

## Test

`TestBugADeepTabletWithALostFileStopsItsRecovery`.

## Cost

After one failed compaction, a recovered tablet can serve with over 20 slices until the background compaction has caught up. Deep tablets of one batch no longer share a file. Neither was measured.

## Second review

A tablet of 27 slices with two lost files was moved, altered and drained, lost its server once and twice in a row, and went through a power cut, in the simulation. Its other keys and its neighbour
were served each time. An order to split it did not end within a minute: a split fails if it cannot measure the pieces.
