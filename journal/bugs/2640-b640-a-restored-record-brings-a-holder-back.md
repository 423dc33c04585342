# B640: A restored table of sessions brought a replaced bridge back

## How it showed

By reading what a restore does to the record. A bridge is frozen and replaced, and `TABLE.mqtt-sessions` is then restored from a backup in which it is the holder. It woke, passed the fence, and went on.

## Cause

A bridge read the record by the table's name, and so took the restored one for its own.

## Fix

It reads and writes only the table that it found at its start, and exits if that is gone.

## Test

`ingest.TestARestoredTableOfSessionsBringsNoFormerHolderBack`.

## Cost

One more call at the start.
