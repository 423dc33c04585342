# B417: Retained messages were dropped in silence, or put back

## How it showed

The fix of B223 recorded both as left.

## Cause

A token that may not read could not see that a retained message differed from the table. And a new session took an absent cell for one that had never been written.

## Fix

Both now leave a letter, which a replay deletes if the table has its cells, and otherwise writes only with `--overwrite`.
The server could say whether a value differs, but a writer could then guess values.

## Test

`ingest.TestBugARetainedMessageThatCannotBeComparedIsKept` and `ingest.TestBugANewSessionPutsBackNoRetainedReadingThatWasDeleted`.

## Cost

Those letters, which count as written. A session that the broker has lost, and begins again, still writes what is retained: a broker that loses sessions loses those too, so they are likely new.
