# B482: A draft's letter outlasted its correction

## How it showed

An independent test of the bridges' fixes sent a third message right after a correction. The standby's letter of the draft stayed, and a replay with `--overwrite` wrote it.

## Cause

The fix of B411 deleted the letter only in a round that wrote nothing for the reading.

## Fix

It goes in any round that reaches a noted message for the reading.

## Test

`ingest.TestBugADraftsLetterGoesThoughAThirdMessageFollowsItsCorrection`.

## Cost

None.
