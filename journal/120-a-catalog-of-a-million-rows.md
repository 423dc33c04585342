# A catalog of a million rows

## Problem

The first run of `tern bench scale` with 1.2 million tablets was on 24 servers of a shared machine. The cuts did not fit in a message. Once
they did, the table took 105 s to create, and a write to every tablet and a flush had not ended three minutes later.

All the rows went into one tablet of the catalog. That looked like a hot range, so it was split for load, into 467 pieces, and the balancer
moved them about. Such cuts are never undone, and each is a key in etcd that every server watches. Searches and commits called the
pieces one after another. And an order that some tablets missed was repeated for each range that was left, with a search for each.

## Options

What the catalog costs, in CPU on both sides, for a tablet of 8,000 rows with three slices each:

| | |
| --- | --- |
| a row in a search, heads only; whole | 10 µs; 18 µs |
| a look-up, with the eight rows that follow | 700 µs, much of it in decoding a block of each layer |
| a flush of one tiny tablet, with its commit | 140 µs |

So a search of 1.2 million rows is 12 CPU-seconds, and a dead server's tablets are wanted within 5 s.

1. **A map of tablets in the master,** or an index by owner. Either is a second copy of the truth: see 008.
2. **Many small tablets, all searched at once.** With 8,192 rows in each there are 147, and each takes under 0.1 s.

## Choice

The second, so the master still keeps nothing. A new table's every 8,192nd row is written first, the catalog is cut there and spread, and
the other rows go to all the pieces at once. Its tablets now split only for size, at 8 MiB, and are spread by count and not by load. Commits
go to 32 owners at a time. What an order has left undone is found by one search. 124 has the figures at full size.

After a cold start the master holds every row for a moment. We tried passing them on undecoded (84f3fdf). With twelve slices a row, that
took 2.1 KB and 9 µs a row in place of 3.6 KB and 26 µs. It was not worth a field that means something in only one message. So, by this
model, a master of 1.2 million tablets with full histories needs 4.3 GB of live heap during a cold start, and should have twice that.

## Wrong guesses

- That the catalog could be treated like any other table. Its load is nothing, and then everything for ten seconds.
- That rows passed on undecoded would take a quarter of the memory.

## Later details, as of cluster version 7

Its tablets split only for size, and a new table has it cut beforehand at every 8,192nd row. They take no part in
balancing: the master just sees that no server has more than its share of them. A table can be created with up to two
million cuts. A backup's rows are kept in tablets that are 32 times as large, so a month of daily backups adds about as many as their table has.
