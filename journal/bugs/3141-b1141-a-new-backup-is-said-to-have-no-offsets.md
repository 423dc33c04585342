# B1141: the first bridge of an upgraded table's new copy refuses to begin

## How it showed

An independent test of the upgrade restored a new backup of a table from cluster version 6, which had never had a bridge. A bridge exited, and called it a copy without offsets.

## Cause

Bridges of that version left no trace in Tern. So a table that has never had one looks like one whose bridge has yet to run since the upgrade, and which has messages that must not be written again.

## Fix

Open. The error and the manual now give the true reason, and `--trust-offsets` begins at the topic's start.
A group with no offset proves nothing, since a copy under a new name has a new group. Nor does a missing table of dead letters, which may have been dropped. Either guess would bring erased rows back in silence.

## Test

`kafka.TestBugTheFirstBridgeOfAnUpgradedTablesCopyRefusesToBegin` is expected to fail.

## Cost

None.
