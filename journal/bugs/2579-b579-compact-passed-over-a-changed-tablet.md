# B579: `tern compact` passed over a tablet that had just changed

## How it showed

A review of [B92](2092-b92-a-tablet-began-at-a-deleted-row.md)'s fix suspected it. In a simulation, a tablet that moved after `tern compact` went on beginning at a deleted row.

## Cause

The master listed the tablets once, and gave each its order once. A split that found its tablet changed also looked like one that was not needed.

## Fix

Such a split is refused. After a refusal the master looks the tablet up and asks again. An order of unknown outcome is not repeated, since that could cut twice: the master's log says to compact again.

## Test

`sim.TestBugACompactionPassesOverATabletThatHasJustMoved`.

## Cost

A tablet that is not served holds up the catalog's compaction for a minute. The table's later cuts then stay, and the log says so.
