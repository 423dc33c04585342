# The aims for real traffic: figures, floors and bottlenecks

Most of these aims are missed. CPU is in seconds per million readings, waits are p99 in ms, and bold is a miss. Numbers in brackets, and under "tried", are entries.
**No figure is from a run of 120 s,** which the aims ask for. The runs took 4 to 25 s, and so undercount compaction.

Floors are estimates. They add up the least work of each stage, from costs measured alone: 19 µs for a small call on loopback, 26 for a gRPC call that does nothing, 290 to 445 for a synced append with its mark,
73 to 103 for a cold read, and 47 to encode and decode 1,000 tidy rows, or 620 for messy ones.

## Fleets

The figures are single runs of 3c770207 on 12 cores ([960](960-record-of-real-traffic.md)). The limits are 10 ms for a scan, and 50 for a batch or 10 for a single row.

| `tern bench fleet` | carried | scan; write | CPU (aim) | floor | bottleneck | tried |
| --- | --- | --- | --- | --- | --- | --- |
| `--rate 3000000` | all | **17; 365** | **3.3** (2.3) | 0.9 | Calls, wake-ups and three synced copies: half the CPU. At 9.7 cores, requests queue for them. | 307, 820, 821, 959, 1011 |
| `--many-tablets --cold --devices 67000 --rate 1200000` | all | **10.2**; 31 | **8.0** (5.5) | 1.8 | A day takes several reads from storage, each with its calls. Fewer cost as much in merging. | 410, 822, 843, 959 |
| `--messy --devices 4000 --rate 1000000` | all | **67; 191** | **8.7** (7) | 2.6 | Late rows: their blocks are encoded twice, and each scan encodes 400 rows. The generator used 15 of its 16 cores. | 840, 841, 958 |
| `--messy --api bigtable --devices 3000 --rate 600000` | **563,000** | **707; 855** | **20.6** (12) | 6.9 | The cores are full. The protocol makes a day 21,600 chunks and 1.19 MB. | 850, 852, 958 |
| `--unbatched --api bigtable --devices 3200 --rate 150000` | **113,000** | 8.7; **2,001** | **72** (55) | 38 | Each call has its own packets and wake-ups. And 1,000 callers need an answer in 6.7 ms, but get it in 8.8. | 850, 851, 957 |
| the same at 20,000, three runs | all | 4.9 to 9.4; **11 to 15** | **4.5 to 5.5 cores** (4) | 1.4 cores | The same packets and wake-ups, and syncs that cover few rows. | 821, 851, 957 |
| `--unbatched --devices 3200 --rate 200000` | **166,000** | 5.0; **1,062** | 18.7 (20) | none of its own | Waiting, with 3.1 cores busy. The callers need an answer in 5 ms, and with the log's beat and two syncs get it in 6. | 821, 852 |

The aims for messy rows are for 8,000 devices. With those, 29214732 took 10.5 and 21.1 ([912](912-record-of-speed-with-relays-and-journals.md)).

These are the nodes' shares of CPU at 48608469, in per cent, by `perf record -g` for 5 s. Each is one run on four cores of a crowded machine, at a lower rate, which makes the log's share larger.
Samples were sorted by the names in their stacks, so the borders are rough.

| | tidy | cold | messy | messy, Bigtable | single, Bigtable | single |
| --- | --- | --- | --- | --- | --- | --- |
| thousand readings a second | 593 | 199 | 141 | 60 | 12 | 40 |
| the log, at both ends | 21 | 10 | 23 | 13 | 31 | 50 |
| transport and scheduler | 26 | 28 | 20 | 16 | 26 | 31 |
| scans and their fence checks | 25 | 8 | 22 | 16 | 1 | 4 |
| files on storage nodes, at both ends | 0 | 19 | 0 | 0 | 0 | 0 |
| applying writes | 12 | 9 | 11 | 5 | 5 | 8 |
| packing, flushing and compacting | 7 | 15 | 16 | 7 | 0 | 1 |
| the gateway | | | | 29 | 28 | |

Through Bigtable's API, no function of ours has over 4% of the messy job, so no local change was tried. Its scan p99 is 14 to 16 ms even at 150,000 a second, and **that tail has not been traced.**

## Peers

The commands are in [bench/](../bench/README.md), and the runs in [992](992-record-of-speed-beside-clickhouse-and-pebble.md).

| aim | Tern; the peer | floor | bottleneck | tried |
| --- | --- | --- | --- | --- |
| a quarter of ClickHouse, at 500,000 | 3.9; 20 | | met | |
| a quarter of Pebble, at a million | **3.3**; 8.2, in one run | 0.9 | as for tidy rows | as for those |
| no more than either, on two cores at 100,000 | **6.3**; Pebble 3.9, ClickHouse 14 | none at this rate | Probably syncs and wake-ups in seven processes, against one. It was not profiled on two cores. | 820, 821, 928 |

## Schemas

`tern bench fleet --schema NAME --rate RATE`. The aim is half the cost at 82e4e8d6. That version lacks the flag, so "before" is 7329fbd1. These are single runs on a crowded machine ([845](845-a-record-of-schemas-and-fleets.md)).

| | at 60,000 a second | at 3,000 | later, in runs that do not compare with those |
| --- | --- | --- | --- |
| `event-columns` | 24.4 to **22.1** | 282 to **269** | |
| `event-serialized` | 20.3 to **19.9** | 287 to **268** | 227 to 238 at 3,000 (928) |
| `bucket-cells` | 33.9 to **24.1** | 276 to **257** | 22 to 25 at 100,000 (958) |
| `bucket-columns` | 34.7 to **32.0** | 319 to **262** | 26 (958) |
| `bucket-serialized` | 20.7 to **16.5** | 269 to **207** | |
| `latest` | 180 to **154**, at 15,000 | 749 to **555** | 465 to 525 (928) |

All share one bottleneck: about 160 small batches a second are each synced in three copies, whatever they hold. At 3,000 a second, one synced append for each batch and copy gives a floor of 46 to 71, or three times that if a batch reaches all three servers.
Entries 820, 821, 928 and 958 have the designs. One processor saved a seventh to a quarter, but small clusters [no longer use it](1016-one-processor-only-in-a-wide-cluster.md).

## Other features

`tern bench features --devices 200 --seconds 0.6`, natively from files, in µs of the cluster's CPU, in one run (960). Entries 842, 852 and 958 have the designs. The aim is five times the floor.

| | measured | floor | bottleneck |
| --- | --- | --- | --- |
| the first row after 100,000 deletes | 191; **29 ms of waiting the first time** (842) | 1,000 | The first scan passes every delete. |
| the latest of 100,000 versions; the first of 100,000 columns | **207; 255** | 25 | They now cost what a get does. |
| a get: tidy; messy | **245; 369** | 20; 45 | System calls, wake-ups and the fence check. |
| the last row | **321; 368** | 20; 45 | The same. |
| a day reversed | 1,360; 2,431 | 320; 900 | met |
| a day with `Newest(1)` | 457; 936 | 320; 900 | met |
| a messy day by value; by key | 4,146; 1,710 | 850; 520 | met |
| one column of five | **2,183** | 300 | Stored blocks cannot be passed on, so the column is decoded and encoded again. |
| a multi-get of 500 | **6,514**; 25,652 | 750; 13,000 | A merge for each key, which decodes a block's keys for one row. |
| the same of one device | **1,960**; 3,444 | 300; 900 | A merge for each key. |

Go programs can scan a block at a time, with `Table.ScanBlocks`.

## What is lacking

- **Copies of backups** are in no benchmark, and no other design was tried. At 82e4e8d6 a tidy row took 0.31 µs to copy out and 1.4 to copy in, against floors of 0.03 and 0.07.
- Nor are increments, conditional writes and dropped prefixes, which were over five times their floors on large rows.
- There is no floor for native single rows, for two cores, for `latest`, or for the schemas at 60,000. Of the schemas, only `event-serialized` has a recorded profile.
- One merge for all a multi-get's keys, and encoding a row only once, were weighed but never built. No design was tried for the first scan over deletes.
