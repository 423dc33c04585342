# One call for a cold scan, where its files share a node

## Problem

A cold day lies in four or five files, and each took a call. At 100,000 readings a second for each core, the profile was as flat as in [959](959-what-did-not-pay-for-tidy-and-cold-rows.md):

| | % |
| --- | --- |
| scans on the owner | 27, of which asking for reads and taking them is 6, and decoding 5 |
| reads on the storage nodes | 9, of which the file system is 5 |
| checking and applying writes | 14 |
| packing; flushing; merging | 6; 3; 1 |
| the log's writes and syncs | 7 |
| Go's scheduler; allocating | 9; 4 |

No caller of the allocator had over 0.4%, and no copy over 1.1%.

## Options

| option | result |
| --- | --- |
| **The reads that have a node in common go in one call.** The node starts its device on all of them before it waits for any. | CPU s per million, side by side on four cores each: 11.6 and 11.0 to 10.7 and 10.3 at 250,000 a second, and 9.0 to 8.5 at 400,000. |
| Place a server's new files on one node, so that this holds in a wide cluster | Not built. With homes drawn at random, some of 600 disks would get all the cold reads of five servers. A home on the server's own machine needs a layout that nothing promises. |
| The server reads its own machine's copy | An earlier trial saved 22%, on one machine, where every copy is its own. With 600, one copy in 200 is. Left out, for the same reason. |
| `O_DIRECT` | That trial saved 6%, but gives up the page cache, which the benchmark empties and users have. Left out. |
| Keep the smallest sections in the cache | Not built. The cache holds a third of one round of flushes, so it would spare about one read in twelve. |

## Choice

The first, which gains 5 to 8% **only in a small cluster.** Two files have a given node in common by a chance of three in the number of nodes: always with three, half the time with six, and hardly ever with 600.
There each read has its own call as before, which is sent a little later: when the scan first waits.

A shared call is not hedged itself. If it is late, or fails, each of its reads is sent alone, and is hedged and judged as before. A piece that fails its checksum is read from another copy.

## Wrong guess

That three calls fewer in four would save three quarters of what reading locally did. The device's work and the copies stay, and a busy cluster wakes few threads for a call.
