# B217: A killed recover-master was half done

## How it showed

An independent test of deletion killed the command. That master then served alone, and deleted files with no `confirm-recovery`.

## Cause

The command removed the other members in place, and recorded the recovery a second later.

## Fix

It works on a draft, and one rename makes that final. The next start or recovery moves a final draft into place, and deletes any other. The undoing after an error is gone.

## Test

`embedded.TestBugAKilledRecoveryIsHalfDone`.

## Cost

None: the earlier data becomes the backup, which used to be the copy.
