# B561: `tern compact` left deleted bytes in shared files

## How it showed

An independent test of operations found a deleted value on every storage node a minute after the compaction.

## Cause

A flush had put several tables into one file, and another table kept that.

## Fix

The collector's first round after a compaction notes every shared file that has a dead section, and has all tablets leave those at once.
To move only the neighbours on the same server would miss tablets that have moved, and files that a background merge had left before.

## Test

`sim.TestBugACompactionLeavesDeletedBytesInASharedFile`.

## Cost

Nothing records whose a dead section was, so a compaction has the partly dead shared files of all tables rewritten once, in the background.
A change of leader forgot the files that were left, until B580.
