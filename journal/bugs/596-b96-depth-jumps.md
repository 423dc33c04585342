# B96: raising an age limit, or compacting keys with wild times, stopped all writes

## How it showed

After an age limit was raised from one day to 318, every write was refused until the table had been rewritten. So it was after `tern compact` of a table with wild times in the keys of most windows.

## Cause

Both took a tablet's depth past the limit at which writes are refused, with no flush. Under the new age limit all the old windows counted as recent. And a compaction cut its output into 60 windows, though no read could pass over any.

## Fix

A slice is recent by the age limit under which it was written, if that was shorter. And a compaction looks at the depth that its windows would leave. If that is over 13, and more than before, it writes one slice instead.
It cannot tell sooner: the bounds of a merged input do not say whether one key has a wild time, or one in every window.

## Test

`compaction.TestBugRaisedAgeStopsWrites`, `compaction.TestBugCutsStopWrites` and `e2e.TestBugRaisedAgeStopsWrites`.

## Cost

After a raise, a scan of the last 312th of the new limit touches all the old windows in that time. A compaction whose windows are refused writes twice, as it did before. The dead half of its file stays until the file is vacated.

## Second review

`e2e.TestBugRaisedAgeStopsWrites` fails with the change to the policy undone: writes were refused for 1.2 s. The tablet's model test now refuses the cuts of a quarter of its compactions, and found no wrong cell after the second writing.
