# A scan's chunks come straight from a block's templates

## Problem

A day of messy rows is 4,320 rows, 21,600 chunks and 1.2 MB. The gateway decoded each block into cells, wrote a chunk for each cell, and sent 64 KiB at a time.
At 8f7372ed that was a third of the cluster's CPU in `fleet --messy --api bigtable`: 11.6% to decode, 11.5% for chunks and 8.4% for the socket.

The floors, for a row: about 40 ns to unpack its eleven numbers and write their digits, 10 to copy its 278 bytes, and 80 for the kernel to clear pages, fill them and wake the reader.

## Options

Old and new ran at the same time on one core of a crowded machine, and the figures are medians of their CPU time, in ns a row. Compare only within a pair:
the same code takes 2.5 times as long when the core's other thread is busy.

| change | by itself |
| --- | --- |
| **One loop for small puts, with no call and no check of bounds.** It replaces the loop that remembered a row's names, and takes wide rows too. | Decoding and chunks: 227 to 197. The chunks alone: 97 to 65. |
| **Templates are filled with no check of bounds,** text and number in one pass, and digits come from a table of 10,000 | Decoding: 224 to 168. The owner, which decodes keys: 79 to 60. |
| **A `Grid`:** if a block's rows have the same columns, its templates are filled between the chunks' own bytes, and no cell is made | Decoding and chunks: 284 to 215. |
| **The grid keeps its tile** while late rows of other blocks come between | With that, 252 to 174. |
| **Labels that take turns are known by their encoding** | 206 to 197. |
| **Responses of 120 KiB** | In a bare loop, writing 1.2 MB takes 561 µs in pieces of 65,600 bytes, which is two segments each. It takes 385 in pieces of 130,000, and 354 in pieces of 523,000. |
| **TLS records are gathered,** as between nodes. There was a system call for each 16 KiB. | In that loop, pieces of 32,000 take 685. Two small clusters side by side took 34.8 and 33.9 CPU s per million, which shows nothing: only one of them flushed. |
| **An owner's later chunks are four times larger** | Not timed alone. It saves one or two writes of four. |
| **Gathered cells stay light up to 96 KiB as sent,** and a wide row's qualifiers go as runs | A day of a row with four columns, in eight layers, from its blocks to its chunks: 358 to 316 ns a reading, with their labels decoded by runs. |
| **Their labels are counted, and their names and short values copied, by runs** | That scan: 324 to 295. A merge of the layers: 379 to 318. |
| Loops for numbers that all have one shape; `memmove` for rows | 115 to 115. The passes wait for the first cache, not for arithmetic. |
| Tiles of 32 or 64 rows, and not 128 | 10% and 4% slower. |
| Writing from the response's own memory | Not built. That copy is 1% of the cluster's CPU, and callers on other hosts are written to through a window. |
| No call from a gateway to its own server | Not built. By the profile it saves 3% with three servers, and nothing with 600. |
| A gateway is sent whole blocks, dead cells too | Not built. It would save 2.5%, and perhaps a fifth with wide rows. But a gateway shows no certificate when it acts for a caller, so that it has no authority to lend. |

An earlier trial found a cache of chunks, decoding on several cores and an early first chunk to be of little use or none.

## Choice

Those in bold. Decoding and chunks together take a little under half of what they did. [1452](1452-record-of-messy-rows.md) has the whole job.

A grid's lengths are written after what they measure, so one that might need two bytes always has two. Protocol Buffers allows that, and it costs about a byte a row.
Google's Go client, both of Python's parsers and protobuf.js have read such a day. Java's and C++'s have not been tried.
Blocks that are no grid, and parts that are not whole rows, go through cells as before. So there are three writers of chunks, and `FuzzChunks` holds each to generated code.
The loops that check no bounds use `base/unchecked`. Each proves its room once, and their tests also run with the compiler's checks of pointers, under the race detector.

## Wrong guesses

- That one general loop would write a cell in 4 ns. It takes 13: the compiler keeps too little of it in registers.
- That a grid would halve the cost at once. It made some thirty passes for each span, and a third of the spans are a late row or two.
- That the machine forbade loads to pass stores, since every stage ran three times slower in a cluster than alone. It does not. The cores are threads of shared ones.
