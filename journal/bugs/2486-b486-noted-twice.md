# B486: A message that was noted twice left a letter

## How it showed

On busy cores, the fault test of two MQTT bridges ended with letters of good messages in 3 of 11 runs.

## Cause

A message is noted twice if its sender or its round repeats it. A standby took any note that was left over for a correction that had yet to come.

## Fix

Only the note of another message counts.

## Test

`ingest.TestBugAMessageThatIsNotedTwiceLeavesNoLetter`.

## Cost

None.
