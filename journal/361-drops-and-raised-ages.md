# Dropping a range and raising an age without rewriting

## Problem
[016](016-eras.md) dropped a range by cutting every slice in two. With 60 slices one drop makes 120, and the limit on slices then has all of them rewritten.
It also rewrote a whole tablet for any change of rule. The customer deletes devices every day, and may want one more day of history.

## Options
Weighed on paper.
- **Cut, and allow more slices.** The row grows by 60 slices for each drop.
- **Range tombstones in the files.** They would have to be found in every file by every read.
- **Range tombstones in the catalog row,** numbered, with each slice recording the last number that it has seen.
- For the age: **a floor on each slice's timestamps,** or **the eras that we have,** ended only for the slices that the change affects.

## Choice
Numbered ranges in the row. A drop costs two keys. A running compaction is no longer spoilt by it, since its output carries the older number.
A slice that the range only cuts short is still cut. A program that ignored the new field would show dropped rows, so such contents have an encoding that it refuses.
While the cluster has such a server, slices are cut as before.

The bytes are not reclaimed until the windows expire. Rewriting 60 windows for one device of 33 frees 3% for a whole rewrite. `tern compact` is there for those who must.

For the age we kept eras. When only ages change, the newest slices whose timestamps all lie above both cutoffs move to the new era unread. The one or two that straddle
the old cutoff stay in the old era, which keeps their expired cells dead, and are left to expire. Slices that were whole windows under the old rule are kept out of the new windows.

## Wrong guesses
- That a slice which the change does not affect can always move on. Under `versions=1 and age=…` an old cell may be dead only because of a newer one. If the newer
  slice leaves the era, the old cell returns. Rules with an intersection therefore still rewrite the tablet.
- That the pass which keeps only deletes could ask for the lowest possible timestamps. Blocks with deletes are marked with that very value, and were skipped. The model test found it at once.
- That a new format byte in the catalog would keep such rows from earlier versions. Rows also travel in calls, without that byte, and an old server that was handed one
  would have written it back without its drops. This was found by reading. The contents now differ in their CBOR type.

## Later details, as of cluster version 7

If an age is raised by much, the old windows stay as they are, and new ones are wider. Slices from before a first age limit do not count as recent, so that limit holds no writer back.

`tern compact` waits for the merge that is running at a tablet, and goes ahead of the next. If a change of rules or a drop spoils its result, it begins again.
The tablet has no other merge until it ends. So one that is flushed often meanwhile gets deep, and its writers are pushed back.
