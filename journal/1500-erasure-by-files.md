# Dropped rows are erased by files, and the master drives it

## Problem
A drop hid its rows and left the bytes: for 28 days without time windows ([471](471-a-bound-for-dropped-rows.md)), and for the age limit and a window with them, which is 324 days in the manual's example.
The only cure rewrote the whole table, and nothing said when the bytes were gone. A fleet company must erase a driver within a month, and show an auditor that it has.

The hard part is not the tablet that has the rows. It is the file that this tablet left last week, which still has its dead section because other tablets have theirs there. No row of the catalog says whose that section was.

## Options
These were weighed, not measured.
- **Shorten the tablet's own timer, and give it to windows too.** That misses shared files, and cannot say when it is done.
- **Rewrite every file with any dead part after five days.** It needs no record, but tables without drops pay for it, and an import's file of 60 windows would be rewritten when the first expired.
- **Do that only after a drop,** as `tern compact` did for dead sections in all tables. After splits, much of a table is in partly dead files, so one device could cost a large share of it.
- **Put each file's range of keys in its slices.** A flush has tablets from all over the table, so its range says nothing. Older slices would lack it.
- **Have each server judge its own files.** It would have to read the end of every file, 63 million at 900 TB, since a slice does not say whether its file is shared.
- **Let the collector find the partly dead files, and read their indexes.**

## Choice
The last. `filegc.Purge` waits for the files that are being written, and then searches the earlier ones in one round. A file that the table's slices cover whole is clean. Of any other, the master reads the top index of each section, and keeps it
if a section that is not wholly live has a partition among the dropped keys. All garbage counts too. Tablets leave those files through the advice that already empties sparse ones, so erasure adds no step that changes a tablet, and cannot lose a row.

`erasure` runs that beside a wait for the logs: it notes which segments have records, and lists the storage nodes until none has one. Then the servers empty their caches of unused files. The same run serves `tern compact`, and has replaced the collector's own count of compactions.

- **Five days,** for all of a table's drops together. A tablet with daily drops is rewritten 73 times a year, where it was 13 to 26. Three days would be 122.
- **A storage node that is down keeps `erased` false,** even once it counts as lost, since its disk has the bytes. The other nodes are cleaned meanwhile. So a later run replaces one that is stuck, and does not wait behind it.
- **The search lists every file.** The sieve keeps back windows that a split has cut, and one file in a hundred by chance, which an auditor's "no file" cannot allow. At 900 TB such a round has some 30 spans, and we expect hours. That was not measured.
- **Drops without a record** (before the upgrade, before a restore, or lost with the masters) are covered by one run over all keys for each such table. We first meant to look for signs of drops in the catalog, but version 1 left none.

The tablet's 28 days stay for the catalog's own table.

## Wrong guesses
- That it needs two phases: first the tablets, then the shared files. A slice that hides rows makes its file partly dead, so one search finds both.
- That the files to wait for could be found afresh in each round. New flushes overlap the dropped keys and soon have dead sections, so the search would never end. The servers' next file numbers bound it.
- That a log is clean once the segments of that time have gone. An idle server's empty segment stays open for ever.

## What it does
All of this is from a busy machine, and each figure is of one run.

| | |
| --- | --- |
| One device of 100, in 20 tablets on three servers | 3.1 MB written for a table of 76 MB, whose tablets had 3.8 MB each. It was called erased 21 s after the drop. |
| A folder of cluster version 6 with three drops, opened by a build whose five days were one second | All 15 dropped values had left the disks within 50 s, and the other 12 were there. |
| `tern bench fleet --disturb erase`, 600,000 readings a second on six cores | p99 of batches 30 ms before and 39 during, and of scans 4.2 and 9.1. A second run had 34 and 5.6 during, after a calm half that a stall of the machine spoiled (442 and 113). |

The main job was not measured at its full rate, nor on a quiet machine. We suspect that the scans' 9.1 ms come from all servers flushing at once, which only `tern compact` asks for.
