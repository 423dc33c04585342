# A heat map of a million tablets

## Problem
The console must show one tablet turn hot, split and spread, also when it is one of 1.2 million. A load for each tablet would be
1.2 million keys to the master at every look, and a screen has room for about 200 rows.

## Options
Only the last was built.
- **The master names 200 ranges, and servers add up their loads in each.** A range is then 6,000 tablets, and a split inside it
  cannot be seen. The ranges would have to follow the load, and so be sent to every server again and again.
- **Each server adds up runs of its own tablets.** They lie all over the table, so each of 64 runs spans a 64th of all keys.
- **Each server sends a sample:** its 32 busiest tablets, and 32 of the rest at even steps. Nothing is sent down, and no state is kept.

## Choice
Samples, and the same rule at each later step: half of the room to the busiest, half to the rest. A stripe shows its busiest tablet,
never a mean. All tables share one axis, that of the catalog's keys, so a thousand tables cost what one does.

The leader looks at its own pace, apart from the polls on which recovery depends, and answers every browser from its last look.

`BenchmarkMadeUp` has 600 made-up servers and 400 storage nodes behind the real calls. On a shared machine with a load average of 70:

| tablets | a look, both ends of its 600 calls | the overview | the heat map |
| --- | --- | --- | --- |
| 120,000 | 46 ms | 6 ms, 262 kB | 34 ms, 288 kB |
| 1,200,000 | 47 ms | 7 ms, 262 kB | 43 ms, 306 kB |
| 12,000,000 | 55 ms | 8 ms, 263 kB | 43 ms, 309 kB |

There is a look every 3 s at that size. Sizes are before gzip. Chromium showed the first page after 0.2 to 0.6 s.

With 300,000 real tablets on six servers, under `tern bench scale` on the same machine, the slowest of five answers took 6 ms for the overview,
74 ms for the heat map (237 kB), 41 ms for a page of tablets and 9 ms for a page of rows.

## Wrong guesses
- **That sorting a server's tablets was free.** With 50,000 on each, a server took 87 ms a second to answer. Picking the busiest
  without a sort takes 17 µs for 2,000 tablets, where sorting took 380.
- **That a tablet's load was always known.** The first screenshot had a black gap after each move, as if writes had stopped. The new owner
  had not measured yet. It now says so, and the map carries the earlier load over.
- **That keys would make labels.** The fleet's all read `\x00\x00\x00\x00\x00…`. Binary keys are now in hex where room is short.
- **That the browser test watched the hot range.** It waited for a split and a move, and the benchmark's first fill had already
  made some. It now waits for the hot range's own tablets.

## Later details, as of cluster version 7

`tern up` prints its address. Every master serves it, and it fetches nothing from anywhere else. It cannot change anything.
With TLS the browser asks for a name and a password: give any name, and a token with `--admin '*'`, since it shows the keys
and rows of every table. Any other token gets just **Rows** and **Plot**, for the tables that it may read.

- **Overview** has the status, the progress of recoveries and repairs, rates, and the heat map. Times are measured inside the
  servers, so a client sees the network on top.
- **Top** is `tern top`.
- **Nodes** lists servers, storage nodes and masters. A heading sorts.
- **Tablets** goes through a table from any key. It shows each tablet's load, its files, and its *debt*: the bytes that are
  due to be merged.
- **Rows** reads a range or a prefix, 50 rows at a time, with the first 20 cells of each and 256 bytes of each value.
- **Plot** takes a device's prefix, and charts up to 12 numeric columns for an hour, a day, a week, a month or a year, up to its newest reading, and names the others. The line is each
  bucket's mean, and the band reaches from its minimum to its maximum. Binary numbers need their encoding and offset. After `tern up --demo`, the console opens here.
- **Events** says why things happened.

The address holds the whole view, so it can be sent to a colleague. The JSON under `/api/` is the page's own, and may change.

With 1.2 million tablets on 1,000 nodes, a page of tablets took up to 0.7 s, one of rows 0.2 s, and the others under 40 ms.

**The heat map.**

Time runs to the right and keys run down. A stripe is a tablet, and its brightness is its load.
A hot range shows as one bright block, which is then cut into dimmer stripes. Coloured by server, those stripes
then take different colours as they move. Point at one for its keys, and click for its files.

The map is exact up to 64 tablets a server and 192 in all. Beyond that a stripe may be many tablets, and is as bright as the
busiest of a sample. The 32 busiest of each server are always in that sample, so one hot tablet among a million keeps a stripe of
its own. Busy ranges get more than their share of the height. Tablets whose first 120 bytes are the same are drawn as one.

The leader looks once a second, or every 3 s with 600 servers. It keeps the last 120 looks, and as many of every 15th and every
240th; what happened between those is not in the longer views. Rates and heat begin afresh with a new leader: history is for Prometheus.
