# B79: drops from a tiered table hung while the bucket was down

## How it showed

With the bucket down, the 60th drop of a range with long keys, or about the 600th with keys of 20 bytes, hung until the bucket was back.

## Cause

A tablet keeps its dropped ranges in its catalog row. Past 32 KiB, further drops waited for its oldest slices to be rewritten, and those were in the bucket.

## Fix

The limit is 512 KiB for a tiered tablet with slices in the bucket, and for any tablet while its compactions fail or the disks are full. Past that, a drop that would wait for failing work fails too, and says why.
A drop that removes a whole slice is taken at any size, since that is the cure for a lost file ([B63](563-b63-drop-of-lost-keys-hung.md)).

## Test

`TestBugDropsWaitForTheBucket`, `TestBugEarlierDropsBlockTheDropOfALostFilesKeys`, and `TestDropsThatCannotBeCompactedEndWithTheReason`.

## Cost

Such a tablet's row can grow by 512 KiB. Compaction still brings that back to 16 KiB, and once a fault is over, an untiered tablet's drops wait for it.

## Second review

The fix was only read, and its tests were run again. Nothing was found.

A further reviewer made a tablet's compactions fail in the simulation, and dropped ranges of 8 KB until it took no more, which was after 65. Then came one of these: a kill of its server, a power cut,
five splits, a move, a merge with a tablet in the same state, a backup and its restore, or a drop across two tablets. No dropped row returned and no other row was lost, then or after a further power cut.
Once the fault had ended, drops were taken again. No bucket was used. While no server could write any file, the power cut and the backup did not get through. So the fault ended with the cut, and for the backup it struck one server.
