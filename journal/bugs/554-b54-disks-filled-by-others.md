# B54: reads stopped when another program filled the disks

## How it showed

Another program took the disks' last byte while a write was in flight. After about 20 s the server gave up its log. Its recovery needed room, so its tablets could not be read.

## Cause

A node with no room at all refused an append with the same kind of error as one that finds a record too large. For that kind a writer gives up, so that the recovery frees the log's room.

## Fix

A node that has no room even for a recovery refuses with `errs.NotServing`. Writers of all versions then begin another segment, and keep their log.

## Test

`sim.TestBugReadsStopWhenOthersFillTheDisks`, and the script `disks-filled-by-others.sh` on a real file system.

## Cost

A new segment about every 10 s while a write waits. Writes in flight wait until a person frees some room, as the documents say.

## Second review

The script passes. In the simulation, reads went on for six minutes with two or three disks full, filled one after another or again and again, with a storage node restarted, and with the leader killed.
There is one cost: while a write waits, each node gains a file about every 10 s (43 after six minutes), since the writer keeps beginning segments.
