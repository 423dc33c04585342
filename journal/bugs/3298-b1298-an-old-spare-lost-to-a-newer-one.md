# B1298: a file that used an old spare lost to an earlier file

## How it showed

A new model of imports, written for B1292, in 6 of 40 seeds. Two files without timestamps failed in different runs, the later one first. Once both were mended, the earlier won. By reading, 0.2.0 does the same.

## Cause

A file's timestamps counted as those of the run that began to write it, though a spare may be from an earlier one.
By reading, a file that was under way and then missing for a run also left no trace in that run, so later files kept spares that were older than its cells.

## Fix

A file notes the earliest run that reserved any of its timestamps. Its trace comes from its progress if that is later than its line in the list.

## Test

`transfer.TestBugAFileThatHasUsedAnOldSpareStillWins` and `TestOfFilesThatKeepChangingTheLaterWins`.

## Cost

None.
