# B774: a witness forgot the disk that a segment named

## How it showed

[The check of the witnesses](../1225-the-check-of-witnesses-and-former-members.md) found it by reading. A recovery tells a person to start a witness on the folder that it has left. After two starts on another, the node could take that folder for a new one, and the recovery would still wait.

## Cause

A node remembered an earlier disk only if a volume named it, or an open segment did as a holder.

## Fix

It also remembers those in an open segment's `WitnessFolders`.

## Test

`store.TestBugANodeForgetsTheDiskOnWhichAnOpenSegmentHasNotes`. The simulation did not show it: there the disk also held another open segment.

## Cost

None.
