# B603: a replay of large cells took a server past its memory

## How it showed

An independent test of the core wrote seven cells of 100 MiB to each of two servers, and killed one. The other, which was allowed 3,168 MiB, peaked at 3,124 to 3,853 MiB while it recovered the log. 0.1.0 has the bug too.

## Cause

A replay has 150 MiB for each core, and counted segments and saves, not bytes. Each core held such a cell about five times, and twice as many cut segments could wait.

## Fix

Work takes one turn for each 32 MiB (`replay.weight`), and what needs more than all turns goes alone. Cutting and the room for cut segments go by a segment's stored size, and a save by its largest block.

The first attempt went by stored bytes alone. It held for noise, but cells that compress to a third still took 3,400 MiB. So a large record also waits for turns by its decoded size, is sorted at once, and leaves no buffers behind.

In the tester's script, with Go set to 6 and 8 cores, the peak is now 2,750 to 2,850 MiB for both kinds of cell. It was about 3,600 in the same setting.

## Test

`TestBugLargeSegmentsAreCutOnEveryCore`, `TestBugLargeRecordsOfSmallSegmentsAreDecodedOnEveryCore` and `TestBugLargeCellsAreSavedOnEveryCore`, in `internal/cluster/replay`. They count turns on a fake clock, and measure no memory.

## Cost

Segments and records of 48 MiB or more are replayed on fewer cores. Every record's header is read once more.
