# B595: each resume of an import allowed one more alteration

## How it showed

An independent test of the clients interrupted an import, set an age limit that took its rows, resumed and interrupted it, lifted the limit and resumed again. It succeeded with 30% of the rows missing.

## Cause

Each run replaced the mark that B229's fix compares with.

## Fix

The first mark stays, unless nothing has been written or `--force` has passed over a change.

## Test

`transfer.TestBugEachResumeOfAnImportAllowsOneMoreAlteration`.

## Cost

Two harmless alterations need `--force` even if a run lies between them.
