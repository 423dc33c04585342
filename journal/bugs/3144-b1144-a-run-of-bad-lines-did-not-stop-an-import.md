# B1144: a run of bad lines did not stop an import

## How it showed

A trial by a new user. An export that was imported without `--escaped` ran on through 1,500,000 bad lines, though the manual says that 1,000 in a row stop it.

## Cause

The limit held only with `--key`, and only while no line had been good.

## Fix

Every run counts, in every layout. If some line was good, the import stops before that chunk, and `--resume --max-bad 0` goes on.

## Test

`transfer.TestBugARunOfBadLinesStopsAnyImportWhichCanGoOn`.

## Cost

A file with such a run in its middle now needs `--max-bad 0`, as the manual always said.
