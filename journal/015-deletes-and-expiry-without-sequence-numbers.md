# Deletes and expiry without sequence numbers

## Problem
A delete must remove what was written before it, whatever the timestamps, and hide nothing written later. A version that a
limit has pushed out must not return when a newer one is deleted. And no answer may depend on whether a flush or a
compaction has run. HBase, by default, keeps none of the three.

## Options
These were weighed on paper; nothing here was timed.
- **A sequence number on every cell.** A read can then replay a column's history. But the number is stored for ever beside
  every reading, and every read has to decode it, so no stored block could go to a client as it is.
- **Order by layer.** A layer has no duplicates and its deletes apply to older layers only. It stores nothing, but forgets
  the order of writes inside a layer, which version limits seem to need.
- **Read before every write,** and delete what it pushes out. Exact, but it makes blind writes, our main job, into reads.

## Choice
Order by layer. A read ranks a column's undeleted versions and hides those that the rule calls expired. Rules are monotone,
so the hidden cells are always the oldest of their column, and only a delete of *newer* versions can uncover one. So only
that delete pays: a `DeleteCells` that starts above timestamp 0, in a family that counts versions, first reads its row, and
is logged behind an explicit delete of all that had expired (`View.Prepare`).

Rules such as "older than a day *and* not the newest" need two more things, because a cell that a delete promotes in time
never expires.
- The tablet's horizon waits for a prepared write until that write is durable. Otherwise a reader could see the cell
  expire, and the next reader see it back.
- A compaction that cannot see a newer layer's deletes judges ranks at the horizon recorded with its newest input
  (`Slice.Judged`). If no newer layer has a delete it uses the present, so an idle tablet does get its space back.

The test compares tablets with a map that expires cells at once, over random histories of 400 steps; 600 of them agreed.
Of 40 histories, 24 failed when the explicit delete was taken out, and 1 when `Judged` was ignored.

## Wrong guesses
- That a slice's recorded horizon is good for ever. It speaks only of its own tablet's deletes, so a merge of two tablets
  must forget it, and so must a compaction that finishes after the merge. The first was found by argument and the second
  on rereading. The 40 random histories did not notice the first being taken out, so both have a test of their own.
