# B534: a second header that swapped V and v passed for a repeat

## How it showed

An independent test of clients joined two such files, and imported them with `--keep-case`. The columns of the second were swapped.

## Cause

A repeated header was compared in any case.

## Fix

A name does not repeat another if it is exactly a different one of the header's.

## Test

`transfer.TestBugASecondHeaderThatSwapsTwoCasesIsNoRepeat`.

## Cost

None.
