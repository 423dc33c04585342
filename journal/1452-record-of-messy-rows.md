# Record: messy rows through the Bigtable API

The goal was 600,000 readings a second on 12 cores, at 11 CPU s per million, with p99s of 10 ms for a scan and 50 for a batch. **It is missed.**
The changes are those of [1450](1450-chunks-straight-from-templates.md) and [1451](1451-batches-stay-columns.md), with the log's longer beat.

## At the end

Three runs each, in turn, on a quiet machine of 32 EPYC threads, with the nodes on 12. Every answer was right. The new commit also has that day's other changes, to the log, the gate and the generator.
A step of 8 s may or may not meet a flush.

```sh
tern bench fleet --seed 71 --idle 0 --seconds 8 --messy --api bigtable --devices 8000 --steps 300000,600000
```

| | 8f7372ed | 9f36e001 |
| --- | --- | --- |
| **at 300,000:** CPU s per million | 25.3, 23.4, 23.4 | 16.1, 16.2, 19.4 |
| scans' p99, ms | 13.3, 14.0, 17.5 | 11.9, 11.9, 12.3 |
| batches' p99, ms | 25, 24, 22 | 35, 36, 45 |
| **at 600,000:** thousands of readings a second | 590, 583, 584 | 597, 597, 597 |
| scans a second, of 1,500 | 1,215, 1,229, 1,204 | 1,499, 1,499, 1,499 |
| CPU s per million | 21.7, 21.8, 21.9 | 16.8, 17.0, 16.4 |
| scans' p50, ms | 1,242, 864, 1,074 | 7.0, 7.0, 6.6 |
| scans' p99, ms | 2,083, 1,915, 2,060 | 23, 28, 25 |
| batches' p99, ms | 269, 276, 319 | 44, 44, 46 |
| **the fill:** CPU s per million | 10.1, 8.9, 8.8 | 7.7, 7.9, 8.0 |

The rate is now carried, within the batches' limit. The scans' limit is held at neither rate. Batches wait longer at 300,000, as the log's beat is longer.
A scan's median is 6 ms even there, and includes the generator's reading of 21,600 chunks. We have not timed that part alone.

## Part of the way

These ran in the same way. The new commit had the grid, but none of the changes for TLS, entries or wide rows.

```sh
tern bench fleet --seed 71 --idle 0 --seconds 12 --messy --api bigtable --devices 2500 --rate 600000 --server-flags='--buffer-bytes=320MiB --log-bytes=320MiB'
```

| | 8f7372ed | with the grid |
| --- | --- | --- |
| thousands of readings a second | 541, 562, 573 | 595, 596, 598 |
| CPU s per million | 21.3, 21.0, 21.0 | 19.0, 18.2, 17.8 |
| scans' p99, ms | 4,714, 3,682, 3,652 | 221, 109, 67 |
| batches' p99, ms | 1,523, 901, 662 | 219, 122, 79 |
| the fill, which has no scans: CPU s per million | 11.1, 8.5, 8.5 | 7.5, 7.3, 7.0 |

The old commit fell seconds behind with its scans, and those that it gave up cost it nothing. The generator took 9 to 12 threads of the same cores.

## What is left

In a profile at 220,000 a second on six threads, where a million took 18.6 s:

| stage | % |
| --- | --- |
| gateway: blocks to chunks | 15 |
| gateway: the socket, of which the kernel's clearing of pages is a third | 9 |
| owner's scan, its fence check and the call to it | 18 |
| gateway: receiving, parsing, encoding and sending batches | 11 |
| owner's write | 7 |
| log | 7 |
| sorting, packing and flushing | 14 |
| scheduler | 10 |
| other | 9 |

No function of ours has 2%. A day costs about 3 ms in the cluster, and about 1 by the same stages on a core that nothing shares.

## Hot rows

Twelve of Google's clients sent batches of 500 rows with four cells through three gateways, for 6 s. New rows cost the cluster 11.8 s per million. Rows that were overwritten,
with a chance of one over their rank, cost 14.5. Of that, 9% was sorting the memtable, and 4% refusing and queueing calls that another gateway's had overtaken. One run each, with no baseline.

## Google's client

Its Go client took 18 ms at best to read and parse a day from a server that only replayed the ten responses, and 30 ms at the median of 200, on six threads of a busy machine.
That is apart from all the figures above, whose generator reads the encoding by hand.
