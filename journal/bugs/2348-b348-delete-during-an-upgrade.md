# B348: `tern delete` needed the right to read during an upgrade

## How it showed

An independent test of the fixes to imports found it. Servers of 0.1.0 refused a token that may only write.

## Cause

Since B210 the delete is a conditional write, for which they want both rights.

## Fix

If that is denied, the command sends a plain write. It has by then found the table unprotected.

## Test

`e2e.TestBugATokenThatMayOnlyWriteDeletesInAClusterOfVersion5`.

## Cost

None: such a server ignores the condition anyway.
