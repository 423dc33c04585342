# A bound on how long dropped rows stay on the disks

## Problem
A drop ([361](361-drops-and-raised-ages.md)) hides rows and rewrites nothing. Windows expire, but a tablet without them kept the bytes until its slices happened to be merged.
An idle one kept them for ever. Someone who must erase a device needs a date.

## Options
These were weighed, not measured.
- **Rewrite every slice once a month,** as RocksDB's periodic compaction does. Tables that drop nothing would pay too.
- **Put the time in the dropped range.** A drop that only shortens a slice, or removes it, records no range.
- **Put the time in each slice that loses rows.**
- For how long: **a week,** as for deleted rows, is 52 rewrites a year for a tablet with daily drops. **28 days** is 13 for its oldest slice.

## Choice
A time in each slice, and 28 days. Each newer slice is due a day sooner, down to 14 days, so a tablet is not rewritten all at once.

That alone passes one of the five cases of `TestDroppedRowsLeaveTheDisksInFourWeeks`, which looks for the dropped values on the simulated disks. In the other four the old file
stays, because other tablets have slices in it. So the collector also finds the files that are 28 days old and have any dead part, and has their tablets leave them.
It uses the advice that it already sends for mostly dead files. The sizes of slices are estimates, and would miss a small part or have every split tablet rewritten. So a slice records
which of its ends were cut, and the collector checks that the cuts meet.

The cost to tables without drops is one more copy of a slice that has gone unmerged for 28 days, in a file that another tablet has left. We did not measure it.
Tablets with windows never start this: an import puts all its windows in one file, which would be rewritten when the first expired.

## Wrong guesses
- That the tablet could keep the bound by itself. Shared files are the usual case, since every split makes some.

## Later details, as of cluster version 7

The bounds hold for the servers' logs too. No record stays in one for over an hour. After `tern compact`, and within half an age limit of under an hour once such a table has had a delete,
the servers flush all their tablets and delete their logs at once. The catalog keeps the first and last key of each slice and the ends of each dropped range, and its own files may hold old ones for longer.
Five seconds after `tern compact`, the master compacts the table's part of the catalog too. First it moves every cut that is no prefix of a live row up to the next row, and merges each empty tablet into its left neighbour. So split a table ahead of a load after compacting it, not before.
If the catalog itself was cut at such a key, the masters' etcd keeps the key in its own log until that is rotated.

Tablets of one table share files, after a split and when their slices are small. Such a file stays until half of it is dead, or three quarters while those tablets are written.
But once it is 28 days old, a tablet without windows leaves it if any of it is dead, and so do all the others. If that tablet has had a drop of its own meanwhile, it waits for that to be due.
So in the worst case a shared file adds 28 days, or lasts until its windows expire if only tablets with windows are left in it. This does not find the dead parts of slices that a split or a drop cut under version 1.
A restored table shares files with its source, and a file from before cluster version 7 can hold several tables. So after `tern compact`, the tablets of all tables leave every shared file that another tablet has left. A step that times out is repeated. If the master loses the lead before all this is done, the next one finishes it.

With time windows, deletes of single rows are applied to old windows only when they are thought to hide a third of the tablet. Until then each widens the
range of times in its slice, which late cells do too. So a table that deletes old rows one by one every week loses the benefit of windows.
