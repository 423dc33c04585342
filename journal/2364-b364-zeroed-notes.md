# B364: a witness whose notes read as zeros reports none

## How it showed

An independent test of [B215's fix](2215-b215-unread-notes-lost-a-write.md) zeroed the witness's synced notes. The write was lost.

## Cause

A note that ends in a zero is taken for one that a power cut tore before it was confirmed.

## Fix

None yet. The two files are the same. To doubt both would make ordinary power cuts wait for an absent machine. Telling them apart takes a second sync for each note, as a high-water mark does for a log.

## Test

`witness.TestBugNotesThatReadAsZerosAreNoDoubt`, which is expected to fail.

## Cost

None.
