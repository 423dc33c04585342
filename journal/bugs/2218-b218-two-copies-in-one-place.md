# B218: of two `copy-out`s to one folder, one succeeded and left the other's backup

## How it showed

An independent test of deletions ran two at once, of different backups. In 16 of 400 rounds one succeeded, and `copy-in` gave the other table.

## Cause

The manifest was checked, and then written with no condition. All writers of a file also shared one draft, so one could publish another's, half written.

## Fix

The manifest is made by a hard link, or with `If-None-Match`, and is then read back. Each writer has a draft of its own.
The race remains in a store that has no conditional writes, and in a user's own `Place` without `PutNew`.

## Test

`cli.TestBugOnlyOneOfTwoBackupsGetsAPlace`, `cli.TestBugWritersOfOnePieceDoNotSpoilEachOther`.

## Cost

A `copy-out` that is killed can leave a hidden draft for each worker, which no later run removes.
