# B29: `copy-out` left a damaged copy damaged, and succeeded

## How it showed

A copy had lost its manifest and one piece. `verify` said to run `copy-out` again. That exited with 0, and the copy still could not be restored.

## Cause

Without a manifest, `copy-out` took the place for an unfinished run, trusted every index, and read no piece.

## Fix

It reads through every part that is there, and copies again those that are not sound. If the manifest is damaged, its message says to delete it.

## Test

`mended-copy-is-still-damaged.sh`. `TestABackupInABucketOutlivesItsClusterThoughBothCopiesAreKilled` forbade a resumed `copy-out` to read a finished piece, which was the bug. It still forbids writing one again.

## Cost

A `copy-out` that resumes first reads all that earlier runs wrote (not measured).

## Second review

Indexes and pieces were damaged one at a time, and each was mended. Another backup was copied to a place that had lost its manifest, and came in with only its own cells. The changed test still forbids writing a piece twice.

`mended-copy-is-still-damaged.sh` fails on 7b6468c and passes now. The changed test was checked: it allows only the reads of `copy-out`, which the fix needs, and still forbids every second write and a second read by `copy-in`.
