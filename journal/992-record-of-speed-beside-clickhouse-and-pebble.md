# Speed beside ClickHouse and Pebble

These are all the runs of a1a121b5, on virtual machines with 32 EPYC cores and one disk. No answer was wrong. [bench/](../bench/README.md) has the commands.
They are far shorter than the 120 s of the aims, and no probe of the disk ran beside them. Waits are in ms, CPU is in seconds per million readings, and bold misses an aim.

## The main job

| tidy, 2,000,000 a second for 20 s, in turn | 8f239e57 | a1a121b5 |
| --- | --- | --- |
| steady CPU | 3.63, 3.88, 3.70 | 3.52, 3.42, 3.07 |
| with the settling | 3.69, 3.90, 3.72 | 3.52, 3.46, 3.11 |
| scan p99 | 7.5, 5.5, 6.8 | **186**, 4.5, 5.1 |
| batch p50 | 15.3, 16.1, 17.1 | 13.7, 12.2, 13.5 |
| batch p99 | 43, **59, 282** | **347**, 21, **395** |
| fill, s | 27, 22, 23 | 22, 27, 25 |

The rise in CPU of [960](960-record-of-real-traffic.md) is gone, now that the early flush is out. The flush was not timed by itself here.
**Each version held the limits in only one run of three,** and the cause is not shown. The cores waited 12, 3 and 1 s for the host's in the old version's runs, and 47, 6 and 1 s in the new one's rounds of 330 s, which included the peers.

Messy rows through the Bigtable API, at 150,000 a second, ran on another machine, and not in turn. The cores waited 7, 4 and 1 s a round.

| steady CPU | with the settling | scan p99 | batch p50 | batch p99 | fill, s |
| --- | --- | --- | --- | --- | --- |
| 29.5, 26.9, 22.8 | 29.9, 27.8, 22.9 | **15.6, 15.0, 14.0** | 18.3, 17.3, 15.8 | 30, 29, 27 | 14.2, 11.7, 9.9 |

That shows no gain over the 24 of [912](912-record-of-speed-with-relays-and-journals.md). The full server with cold caches was not run.

## The peers

[The kits](../bench/peers/README.md) ran in turn, with steps of 10 s. Tern keeps three copies, and they one. ClickHouse is `chdb-core` 26.12: Debian has only 18.16, and conda-forge no package `clickhouse`.

| 12 cores, 5,000 devices | Tern | Pebble 2.1.7 | ClickHouse |
| --- | --- | --- | --- |
| 500,000 a second: carried | all | all | 453,000; all; 491,000 |
| CPU | 4.47, 3.91, 3.64 | 7.26, 7.05, 4.99; 5.28 | 24.2, 20.5, 19.3 |
| scan p99 | 4.5, 3.1, 2.9 | 10.3, 3.3, 3.4; 3.3 | 3,309; 133; 221 |
| batch p99 | 19, 17, 17 | 5.6 | 195, 74, 76 |
| 1,000,000 a second: carried | all | all | 597,000; 723,000; 906,000, and about a third of the scans |
| CPU | 3.30, 3.51, 3.14 | 8.16 | 17.3, 14.4, 11.8 |
| scan p99 | 4.2, 4.8, 3.8 | 2.9 | 7,258; 7,209; 7,637 |
| batch p99 | 18, 18, 18 | 5.2 | 4,437; 3,065; 2,408 |
| fill, millions a second | 4.2, 4.8, 5.4 | 1.25 | 5.5, 5.7, 6.0 |
| its CPU | 1.80, 1.59, 1.45 | 6.53 | 0.60, 0.69, 0.63 |
| latest of 500, idle, p50 | 1.8, 2.0, 1.8 | 3.5 | 43, 41, 60 |
| its CPU, ms | 8.0, 8.6, 7.6 | 4.2 | 44, 44, 61 |
| stored bytes per reading and copy | 16.4 | 47.3 | 15.5 |

**Pebble's three runs in turn were cut off** by our limit of 90 s, after the first step. It needs 109 s, since it merges for 37 s after the fill and 16 after the second step.
Its single figures, and those after a semicolon, are of one whole run on another machine.

| 2 cores, 2,000 devices, 100,000 a second | Tern | Pebble | ClickHouse | with `wide.sql` |
| --- | --- | --- | --- | --- |
| CPU | **7.17, 6.23, 6.31** | 3.85, 3.63, 3.95 | 14.2, 11.5, 14.1 | |
| scan p99 | 6.6, 6.0, 4.8 | 2.4, 2.4, 2.4 | 189, 13, 33 | |
| batch p99 | 20, 28, 26 | 3.4, 3.2, 3.6 | 61, 30, 57 | |
| fill, millions a second | 1.3, 1.5, 1.7 | 1.3, 1.9, 1.6 | 5.3, 5.1, 5.1 | 4.5, 4.0, 4.7 |
| its CPU | 1.43, 1.26, 1.09 | 1.91, 1.44, 1.84 | 0.44, 0.45, 0.46 | 0.30, 0.34, 0.30 |
| latest of 500, idle, p50 | **3.8, 2.7, 3.1** | 4.3, 3.8, 3.1 | 20, 37, 20 | 2.5, 2.2, 2.2 |
| peak memory, GiB | 2.2, 2.4, 2.2 | 1.2 | 1.0 | 0.6 |

Such short steps leave rows in memtables. The last flush, spread over all readings, cost Tern 0.21 to 0.28 more, and Pebble on two cores 0.1.

By medians, against the aims:

- A quarter of ClickHouse's CPU, at about the most that it carries: met, with 19%.
- A quarter of Pebble's at a million: **missed,** with 40%.
- No more than either on two cores: **missed,** with 1.6 times Pebble's.
- The latest of 500 in half the best peer's time: **missed,** with 52% of Pebble's on 12 cores, and 1.4 times that of ClickHouse's view on two. The view did not run on 12.

## A dashboard's questions, and the import

`tern bench queries --seconds 4`, beside 2 million readings a second:

| | p50 | p99 | idle p50 |
| --- | --- | --- | --- |
| latest of 500 (the aim is 2) | **3.7, 3.5, 3.1** | 19, 9.5, 6.6 | 2.7, 2.7, 2.9 |
| a month (3) | 2.8, 2.8, 2.9 | 17, 5.8, 8.7 | 2.7, 2.5, 2.5 |
| by HTTP (3) | **5.3, 4.1, 4.1** | 23, 12, 41 | 3.9, 3.5, 4.0 |
| cold (50) | 24, 23, 23 | 43, 38, 37 | |

A count of 100 million rows took 0.61, 0.28 and 0.32 s (1). The main job's batch p99 was 22 to 26 beside the questions and counts, but **51**, 25 and **208** in the phase before them.

Ten fields were imported from CSV at 1,243,000, 1,232,000 and 1,225,000 readings a second, on ten cores, for 6.2 to 6.3 µs each.

## A hot range, and one processor

`tern bench hot-range --seed 43 --calm 2 --seconds 14`, in turn:

| | 8f239e57 | 23db3ad4 | with `GOMAXPROCS=12` |
| --- | --- | --- | --- |
| batch p99 | 26, 20, 20 | 50, **55, 52** | 20, 20, 20 |
| scan p99 | **10.1**, 3.1, 3.9 | **10.3**, 7.0, **14.5** | 3.6, 3.7, 3.4 |
| worst write | 62, 41, 42 | 69, 115, 79 | 40, 39, 38 |
| the same while calm | 22, 19, 11 | 41, 29, 36 | 15, 15, 17 |
| spread, s | 2.9, 2.0, 3.5 | 2.5, 1.9, 2.7 | 2.2, 3.1, 1.9 |

Setting that variable turns off [a lightly loaded server's use of one processor](928-one-processor-for-a-lightly-loaded-server.md), so that mode is what lengthens the tail. It is still on.
