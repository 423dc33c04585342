# B508: a failed replay cleared a letter's mark

## How it showed

An independent test of clients ran a replay with `--overwrite` whose flags took no letter. A plain one then put back deleted readings.

## Cause

The mark begins the reason, and the replay stored a new reason.

## Fix

The new reason keeps the mark.

## Test

`ingest.TestBugAWiderFilterDoesNotLetAReplayPutBackAReading` has such a replay.

## Cost

None.
