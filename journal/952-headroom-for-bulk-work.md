# Headroom for bulk work

## Problem

Readers of whole tables should get 70% of the idle cores while scans stay within twice their calm p99. They got 48% ([832](832-classes-of-work.md)).

## Options

The first cause was the benchmark. Readers that take a row at a time keep only 4.3 cores of an otherwise idle cluster busy, with 15 of their own. With `ScanBlocks` and 12 cores they keep 7.9 busy.

The second is that a scan goes from server to server, so each has bulk work in bursts. Its budget was what it had used lately, plus a little, and so always too low when the readers came.
The budget now keeps its value, up to a headroom over what is used. A stint is also charged at most 2 ms, not 20, since a longer one has waited for storage.

One run each, on 12 quiet cores:

| | headroom, of the cores | share of idle | scan p99, calm and flooded, ms |
| --- | --- | --- | --- |
| from cache, at 1,400,000 a second | a quarter | 64% | 4.4, 48 |
| | half | 73% | 4.3, 14.1 |
| from disk, at 700,000 | half | 62% | 6.1, 10.0 |
| a flood of writes | half | 68% | 4.5, 7.2 |

From disk at 250,000, on six cores of a busy machine:

| | share of idle | scan p99, calm and flooded, ms |
| --- | --- | --- |
| as before | 36% | 7.3, 14.2 |
| a quarter | 43% | 6.8, 9.3 |
| and 2 ms | 47% | 7.1, 11.8 |
| 0.6, and 2 ms | 62% | 7.0, 11.3 |
| hardly paced | 81% | 7.5, 25.8 |

## Choice

An eighth, and 2 ms. Half reaches 70%, but three servers that share their cores then fill them for moments, and the scans matter more. [953](953-record-of-the-limits-under-disturbance.md) has the result.

## Wrong guess

That keeping 15% of the cores idle on average leaves one for each request. With 1.9 of 12 idle, the p99 had tripled. The run with 48 ms had the lower median; its cause was not found.
