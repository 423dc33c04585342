# B389: pauses filled the record of the time

## How it showed

A review of the design listed it as K51. With the fix of [B373](2373-b373-a-pause-is-measured-short.md), six hours of a slow link left 339 steps. The record is one value of at most 1,400 KiB, and every read walks it.

## Cause

No step was ever dropped, since a later age limit may reach back to it, and tablets count steps by their index.

## Fix

`History.Fold`, from cluster version 6. Beyond 64 pauses, a new step covers the shorter half. They go only once that step has its full effect, so dropping them changes no cutoff. `Step.Dropped` keeps the counts that tablets have stored.
Merging them in place would lower the cutoffs between them, and so revive cells.

Moves stay, and so do the pauses from before a move back: see [B428](2428-b428-moves-fill-the-record-of-the-time.md).

## Test

`clustertime.TestBugPausesFillTheRecordOfTheTime` failed without the fix. `clock.TestFoldingRevivesNoCellAndExpiresNoneSooner` compares a folded record with a whole one under random steps.

## Cost

All timestamps between folded pauses are late by the longest of them.
