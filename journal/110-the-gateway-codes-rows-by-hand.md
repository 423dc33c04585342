# The gateway codes everyday rows by hand

## Problem
Half the headline through the Bigtable API is a million entries in and 10.8 million rows out each second, and leaves the
gateway about four cores. In a profile at 200,000 readings a second, generated code took 29% of the servers' time to size
and encode chunks, and 7% to decode entries. Another 15% went on clearing memory: gRPC's pool has no size between 32 KiB
and 1 MiB, so each response of 64 KiB had a whole MiB zeroed for it.

## Options
All on a shared machine. Rows of one 64-byte cell, the median of twelve short runs:

| ns a row | generated | by hand |
| --- | --- | --- |
| a request's entry into a block | 916 + 117 | 154, with its result |
| a block's cell into a response | 351 | 46 |

Built from `append` calls, the chunks took 58 to 74 ns. Writing in place, and spreading a timestamp's bits without a loop,
made that 44 to 52 in the same three turns.

`tern bench fleet --api bigtable --devices 1000 --rate 400000 --seconds 8`, twice each in turn, before and after this
entry and the next:

| | CPU s a million | scan p50 / p99, ms | idle scan p50, ms |
| --- | --- | --- | --- |
| before | 21.8, 20.6 | 5.4 / 9.9, 5.1 / 8.9 | 5.0, 5.2 |
| after | 15.0, 14.0 | 3.0 / 4.5, 2.8 / 4.0 | 2.8, 2.9 |

## Choice
Only the plain cases are done by hand: an entry that does nothing but set cells, and a small row with no label. The reader
takes the fields that it knows in the order that encoders write them, and if one byte is left over, or anything is wrong,
that entry goes to the generated code. So all refusals are still made in one place. A row that is not plain, and the last
of each span, goes through the old `rowWriter`, whose output is laid end to end with the rest.

`FuzzEntries` and `FuzzChunks` hold the two ways to the same cells, results and bytes. The pool has a size for each power
of two, and clears nothing.

The price is some 500 lines, and two ways to do one thing. Entries that delete cost what they did.

## Wrong guesses
That chunks had something to spare. Google's Go client wants the key, family and qualifier on the first chunk of every row,
and within a row they were left out already.
