# Getting space back

## Problem
Someone who deletes most of a table looks at the disks a couple of minutes later. The rules for that had been tried only on
sizes with no data. `internal/sim/space_test.go` runs the real nodes on a simulated clock, leaves the table alone, and waits
150 s for the bytes on a storage node to halve. Six of its eight cases failed.

| | before | now |
| --- | --- | --- |
| 80% of rows deleted, one cell each | 144 s | 102 s |
| the same, 40 cells each | not in time | 103 s |
| the same, each row written over four flushes | not in time | 103 s |
| all cells expire | 10 s | 10 s |
| 80% expire, and the rest an hour later | not in time | 11 s |
| 80% expire, and the rest are new | not in time | 10 s |
| 7 of 10 tablets that share a flush's file are emptied | not in time | 72 s |
| 70% of one tablet's range is dropped | not in time | 72 s |

A minute of the longer times is the wait before a tablet counts as idle.

## Options
For files that a few slices pin, a tablet could act alone when its slice is a small part of its file. But so is every slice
of a healthy shared file. Only the collector sees all the rows, and it reads them every round anyway.

## Choice
- The collector adds up the live bytes of each file, and tells the servers of those under half. An idle tablet copies its
  slice out. One that is being written does so under a quarter, since it may yet merge the slice by itself.
- A slice records its rows, how many of its deletes take a whole row or family, and its median timestamp.
- A guess of a third or more is acted on in 30 s. A smaller one waits for the deletes to stop.

With 1 MB of deletes every half hour for 50 hours, beside 750 MB of history, that last rule brought the simulated rewriting
from 2,881 MB to 820. A running tablet that took 100 flushes of late rows, overwrites and deletes merged 0.76 MB, and left its
4 MB of history alone.

Two things held already. Of eight files, a scan of the last day read one, with binary and with text keys. And 500 point reads
fetched from 528 files, or from 36 when the rows did not exist.

Still slow: a few deletes that hide a few huge rows, and overwrites in an idle tablet, wait for hours or up to a week.
`tern compact` does not wait.

## Wrong guesses
- That a delete hides one cell, and that a slice's timestamps are evenly spread. A few new rows hid a mass of old ones.
- That a slice which will soon expire whole can be left to do so. "Soon" was a quarter of its life: a week, for 30 days.
