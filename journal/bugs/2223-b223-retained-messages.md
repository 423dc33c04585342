# B223: Retained messages replaced later ones

## How it showed

An independent test of the bridges widened a bridge's filter. The broker sent 100 retained readings again, and they undid their corrections.

## Cause

The bridge wrote a retained message as if it were the latest.

## Fix

It is written with the new call `put-if-absent`, cell by cell, as if it had come before all others. A conditional write would have needed the right to read.
One that comes for a new filter, though the session has had its topic under an old one, is passed over, so it does not undo a delete either.

An independent test of the fix found that a retained correction vanished in silence. One that differs from the table is now set aside, if the token may read.

## Test

`ingest.TestBugARetainedMessageUndoesNothing`.

## Cost

A call for each retained message, which servers of 0.1.0 do not know: the bridge waits for their upgrade. A new session still writes a retained reading that was deleted from the table alone.
