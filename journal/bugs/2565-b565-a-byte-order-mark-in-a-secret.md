# B565: a byte order mark was taken for part of a token or password

## How it showed

An independent test of the clients saved a token as Notepad does. The cluster called it unknown or revoked.

## Cause

`--token-file` and `--password-file` took their files' bytes for the text.

## Fix

Both decode by the mark, if there is one. That covers the UTF-16 of PowerShell's `>` too.

## Test

`cli.TestBugAByteOrderMarkIsTakenForPartOfASecret`.

## Cost

None.
