# B458: a long merge with one huge cell stops other merges of large cells

## How it showed

An independent test of B442's fix compacted a table with one cell of 40 MB at 1 MiB/s. Another, with cells of 6 MB, refused puts for 76 s. 0.1.0 did not, but passed its memory (B266).

## Cause

A merge kept its room until it ended, since its readers, its merger and its writer each kept buffers as large as its largest cell.

## Fix

Only the writer holds a large value, and only while it writes it. Every cell of over 256 KiB is parked, judged by its keys, and passed on unread, through nested merges too. The writer takes room, loads the cell, writes it and gives the room back.
A limit on the rate is waited for between cells, with no room in hand.

Since no wait lasts beyond the cells ahead of it, merges simply wait. Their accounts, `ErrNoMergeRoom` and the putting off of merges are deleted.
Giving room back while keeping those would have made a long merge begin again whenever it met another.

## Test

`tablet.TestBugAMergeKeepsItsRoomAfterItsHugeCell` now runs real merges, in six cases. "Beside a medium cell" replaces `TestBugAMergeOfAHugeCellStopsAllOthers`, which called the deleted accounts: it fails if a huge cell may take all the room. `TestAMergeKeepsLargeAndSmallCellsInOrder` checks the cells.

## Cost

A merge allocates anew for each large cell. One that waits for room keeps its worker, for as long as storage takes to accept the cells ahead. A dead cell of over 4 MiB is now read once, not twice. Not timed.
