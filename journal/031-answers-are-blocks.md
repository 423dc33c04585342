# Answers are blocks, and the client holds the place

## Problem
Dashboards read 21 million rows a second, eleven for each one written, so every 50 ns spent on a row is a core. And
scans must neither repeat nor skip a row when replies are lost or tablets move, which HBase's scanners, kept on the
server, have got wrong more than once (HBASE-5974, HBASE-15325).

## Options
Nanoseconds a row, for 4,320 rows of 16-byte keys and 80-byte values, on one core of a busy machine.

| step | |
| --- | --- |
| server: decode stored blocks, and encode an answer (`BenchmarkStream`) | 107 |
| server: decode only the keys, and send the blocks as stored | 15 |
| client: decode the blocks (`BenchmarkClient`) | 27 |
| client: a whole `Scan` over loopback, with a server that only sends | 63 |

## Choice
A stored block goes out as it is when a third or more of its cells are wanted, with a note of which. The client decodes
it from the connection's buffer and yields rows that point into it, copying only the last row of each block, which may
go on in the next. A scan makes 49 allocations on both sides together, however many rows a chunk has. The price is that a
row is valid for one iteration.

The server keeps nothing between calls. The client knows the keys left and the rows given, and after a break goes back
to the start of the row in hand. "Nothing left" is a nil range, never an empty one that could be read as "everything".
Tests break the connection before each chunk in turn, in both directions, with and without limits.

A multi-get sends its calls to the next 15 tablets before it reads the first answer. The answers wait in their sockets,
so this takes no goroutine and no buffer.

## Wrong guesses
None so far.

## Later details, as of cluster version 7

1. **`tern.Table.Scan`** asks the owner of the range's first key with `wire.Read`. A miss in the location cache costs one
   `wire.Locate` at the server that has that part of the catalog. A client that is refused first asks that server where the tablet
   went (`wire.Forward`), and hears as soon as it is served there.
2. **`tabletgroup.Snapshot`** pins the tablet's memtables and slices, as far as the log is durable, and has `wal` ask the storage
   nodes whether this incarnation is fenced. The answer comes while the read runs, and nothing is sent before it.
3. **`tablet`** opens a cursor on each layer. It passes over slices whose keys hold other times. `sstable` passes over a section that its footer shows to have nothing in the
   range, and over blocks outside the filter's times and columns, and otherwise takes blocks from its cache or from `files`.
   `mergeiter` interleaves the cursors a span at a time and leaves out what is deleted or expired. Once a column or a row has as many cells as
   the filter can use, it has the layers skip the rest. A scan starts after a stretch that an earlier one found to hold only deleted rows.
4. **`scanreply`** applies the `filter` and the limit. A stored block that needs no change is sent just as it is stored, unless it may hold a dead cell.
   If nothing else rules that out, its spans wait until all its cells have turned out to be in the answer.
5. The client yields rows. At the end of the tablet, or if the call breaks, it asks again for the keys after the last
   whole row. The server remembers nothing between calls, so splits and moves cannot make a scan skip or repeat.

A count, a series or a search for the latest rows is a scan that stays on the server. The client cuts its ranges at the tablets' ends, and sends each owner
its share with `wire.Reduce`, several calls at once. In place of `scanreply`, `reduce` folds the cells. A reply says which keys it has not reached, and the
client takes it whole or not at all.
