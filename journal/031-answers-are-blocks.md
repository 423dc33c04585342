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
