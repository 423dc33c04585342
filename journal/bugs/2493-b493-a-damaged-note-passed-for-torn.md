# B493: a damaged note could pass for a torn one

## How it showed

An independent test of B364's fix noted it from reading, and a unit test showed it. No loss was staged.

## Cause

A note whose checksum fails counts as torn if it ends in the byte that fills the file. One checksum in 256 ends in that byte.

## Fix

The writer changes a spare byte until the checksum ends otherwise. Notes that 0.1.0 has left keep the chance, until they are handed in.

## Test

`witness.TestBugADamagedNotePassesForTorn`.

## Cost

None. Readers ignore that byte, as those of 0.1.0 do.
