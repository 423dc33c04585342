# The fleet on separate machines

## Problem

All other figures are over loopback. What does the same mix get over a network, with CPU counted from outside?

## Options

`tern bench fleet` at full size, with default settings: 3 servers and 3 storage nodes on 6 virtual machines of 4 cores, a master on one
of 2, and the client on one of 8. Their network is tunnels that use their own cores, and processors may differ by a factor of two.
**A bare TCP round trip between two idle machines took 4.1 ms, and 10.3 ms at p99.** A scan needs two, one after the other: to the
server, and from there to the storage nodes.

| readings a second | for | batch p50, p99 | scan p50, p99 |
| --- | --- | --- | --- |
| none | 5 s | | 7.0, 15 ms |
| 100,000 | 15 s | 7.5, 16 ms | 7.7, 20 ms |
| 250,000 | 15 s | 7.5, 20 ms | 6.4, 19 ms |
| 500,000 | 15 s | 9.2, 23 ms | 7.0, 20 ms |
| 750,000 | 15 s | 9.2, 34 ms | 7.3, 29 ms |
| 1,000,000 | 15 s | 16, 44 ms | 13, 48 ms |
| 1,500,000 | 15 s | 19, 60 ms | 21, 192 ms |
| 1,000,000, a run of its own | 120 s | 12, 55 ms | 8.7, 68 ms |

There was a scan for every 400 readings. Every rate was kept up, and every answer was right. The fills ran at 2.6 and 3.0 million a second.

In the long run the hosts counted 63, 68 and 77% of 4 cores for the servers' machines, and 60% for the busiest storage node's, tunnels
and virtualisation included. From inside, over 15 s, the servers' processes used 3.5 cores together and the storage nodes' 1.7. One
storage node's machine had 1.7 cores stolen by its host meanwhile.

## Choice

**No rate holds the 10 ms limit for scans on this network,** so there is no headline from it. Up to 500,000 a second, the load adds at
most 5 ms to an idle scan's p99, and batches are within their 50 ms up to 750,000. Nothing was changed.

## Wrong guesses

We expected to find a rate within the limits, and measured the bare round trip only afterwards.
