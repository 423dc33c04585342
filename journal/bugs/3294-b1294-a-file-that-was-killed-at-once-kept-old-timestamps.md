# B1294: a file that was killed in its first second lost to an earlier one

## How it showed

An independent test of imports, also on 0.2.0. An import of files without timestamps was killed in the second's first second. The first was changed, and after `--resume` its value was the newest.

## Cause

Progress with no bytes counted as a file that begins in this run. But it kept the timestamps that the earlier run had reserved.

## Fix

A file with reserved timestamps counts as begun, and is repaired like any other.

## Test

`transfer.TestBugAFileThatHadOnlyReservedItsTimestampsStillWins`, and the script that showed it.

## Cost

None.
