# B1120: a far expiry emptied the listing of backups

## How it showed

An independent test of the limits took a backup that expires in the year 10000. `tern backup list --json` then printed nothing, and exited with 0.

## Cause

Such a time has no JSON form, and all commands discarded the encoder's error.

## Fix

Any command whose result cannot be encoded fails. The master refuses an expiry after the year 9998. A backup that already has one fails the JSON listing until `tern backup expire` changes it.

## Test

`cli.TestBugAResultThatJSONCannotHoldFailsItsCommand`. The master's refusal has only the script that showed the bug.

## Cost

None.
