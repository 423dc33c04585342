# Speed with relays and journals

These are all the runs of 29214732 on quiet virtual machines with 32 EPYC cores and one disk. Every answer was right, and no row was lost.
The runs are short: the aims are for 120 s, so these undercount compaction. Waits are in ms, CPU is in seconds per million readings, and bold figures miss an aim.
The limits are a scan p99 of 10 and a batch p99 of 50, or 10 for single rows. `fleet` had `--seed 71 --idle 0`, and its nodes 12 cores.

## In turn with 82e4e8d6

Each round ran all seven benchmarks. The machine's cores waited for the host's for 14, 9 and 8 s in the old version's rounds of about 205 s, and for 2.7, 2.8 and 2.0 s in the new one's of 189 s.

| `tern bench fleet` | | 82e4e8d6 | 29214732 |
| --- | --- | --- | --- |
| `--seconds 30`, at 2,000,000 | CPU | 4.15, 3.93, 3.68 | 3.35, 3.42, 3.43 |
| | scan p99 | **32**, 4.8, 4.7 | 4.5, 4.7, 5.1 |
| | batch p50 | 10.0, 9.6, 9.2 | 12.1, 11.7, 11.8 |
| | batch p99 | **98, 57**, 15 | 21, 21, 23 |
| | fill, s | 27.9, 19.7, 20.3 | 19.8, 20.3, 19.9 |
| `--seconds 15 --messy --api bigtable --devices 3000 --rate 150000` | CPU | 49.1, 46.5, 43.6 | 24.2, 24.2, 24.8 |
| | scan p99 | **18.1, 17.8, 16.8** | **13.6, 14.0, 14.4** |
| | batch p50 | 11.7, 11.0, 10.6 | 16.1, 15.9, 16.1 |
| | batch p99 | 20, 19, 20 | 26, 27, 27 |
| | fill, s | 15.2, 14.2, 13.2 | 9.8, 10.0, 9.8 |
| `--seconds 10 --messy --devices 2000 --rate 400000` | CPU | 23.0, 23.2, 24.2 | 10.3, 9.7, 10.5 |
| | scan p99 | **18.7, 17.3, 24.0** | **11.2, 12.9, 14.0** |
| | batch p50 | 10.0, 10.1, 10.3 | 13.2, 13.0, 13.3 |
| | batch p99 | 19, 19, 24 | 22, 23, 23 |
| `--seconds 8 --unbatched --api bigtable --devices 200 --rate 20000` | cores (the aim is 4) | **9.9, 10.0, 9.9** | **7.9, 7.7, 7.3** |
| | CPU | 496, 504, 496 | 397, 387, 368 |
| | scan p99 | 9.1, 8.9, **10.4** | 6.3, 8.3, 6.1 |
| | write p99 | **10.4, 10.2, 11.5** | 9.1, 9.0, 8.2 |
| `--seconds 8 --unbatched --devices 200 --rate 100000` | carried | 99,600; **88,300; 87,700** | 99,700; 97,600; 99,900 |
| | CPU | 39.6, 43.4, 42.4 | 25.8, 25.6, 21.5 |
| | scan p99 | 3.6, 3.9, 3.6 | 3.4, 3.2, 3.3 |
| | write p99 | **122; 1,327; 1,634** | **21, 194, 19** |

The other runs kept up. A median batch waits 2 to 5 ms longer than it did, as expected of [the log's beat](821-a-beat-that-costs-no-throughput.md).

| `tern bench` | | 82e4e8d6 | 29214732 |
| --- | --- | --- | --- |
| `hot-range --seed 43 --calm 2 --seconds 14` | first split, s | 1.19, 1.17, 1.39 | 1.32, 1.19, 1.19 |
| | spread, s | 3.03, 3.00, 2.13 | 2.85, 3.01, 2.81 |
| | worst write | 28, 111, 39 | 40, 38, 38 |
| | batch p99 | 16, 24, 15 | 20, 20, 19 |
| | scan p99 | 3.7, 3.7, 3.6 | 3.6, 3.5, 3.0 |
| | the busiest server over the mean | 1.11, 1.09, 1.05 | 1.15, 1.15, 1.10 |
| | moves | 74, 23, 23 | 72, 82, 77 |
| `recovery --seed 43 --log-bytes 1GB` | all serve after, s | 1.59, 1.39, 1.53 | 1.43, 1.64, 1.48 |
| | the others' batch p99 | 47, 58, 38 | 37, 60, 48 |
| | their scan p99 | 12.2, 17.1, 11.9 | 9.1, 9.8, 8.5 |
| | survivors' CPU, s | 9.1, 10.0, 10.3 | 10.5, 10.4, 10.0 |

No median time is above the old version's range. A hot range took more moves, and ended a little less even.
This recovery has a twentieth of the full log and little other traffic, so it does not test [the pacing](832-classes-of-work.md) that slows one on busy cores.

## The new version alone

These ran on a second machine, whose cores waited 6.7, 5.8 and 2.1 s in rounds of 428, 223 and 329 s.

A full server, `--seconds 20 --many-tablets --cold --devices 67000 --rate 600000`, kept up three times. [782](782-record-of-what-ending-the-losses-cost.md) has the old version's figures.

| CPU | scan p99 | batch p50 | batch p99 | fill, s |
| --- | --- | --- | --- | --- |
| 8.50, 8.87, 8.56 | 7.1, 7.1, 7.1 | 11.2, 11.4, 11.4 | 19.3, 19.5, 19.6 | 151, 135, 139 |

**None of the higher rates that we aim for held the limits.** One run each:

| `tern bench fleet` | `--rate` | carried | CPU (aim) | cores | scan p99 | batch p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `--seconds 20` | 3,000,000 | 2,998,000 | **3.4** (2.3) | 10.2 | **15** | **92** |
| `--seconds 15 --messy --devices 8000` | 1,000,000 | 999,000 | **10.5** (7) | 10.3 | **324** | **351** |
| the same, `--api bigtable` | 600,000 | **565,000** | **21.1** (12) | 11.8 | **1,807** | **1,005** |
| `--seconds 8 --unbatched --devices 200` | 200,000 | **123,000** | **20.6** (20) | 2.5 | 3.3 | **4,082** |
| the same, `--api bigtable` | 150,000 | **80,000** | **107** (55) | 8.6 | 7.7 | **5,022** |

The first three nearly fill the cores. Single rows do not: 1,000 callers who each wait for an answer need it in 5 ms to reach 200,000 a second, and by their rate got it in 8.

A wide cluster ran three times undisturbed, and once with each disturbance:

```sh
tern bench scale --seed 71 --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31 \
  --servers 60 --stores 40 --tablets 120000 --rate 200000 --batch 100 --writer-clients 256 --seconds 20
```

| | undisturbed | `--disturb hiccups` | `--domains 3 --disturb zone-down` |
| --- | --- | --- | --- |
| carried | 199,100; 199,300; 199,400 | 198,200 | 198,700 |
| cores of servers and storage nodes (the aim is 6) | **7.1, 6.9, 6.8** | 6.8 | 7.7 |
| clients' cores | 2.0, 2.0, 2.0 | 1.9 | 3.7 |
| scan p99 | 4.9, 4.2, 4.7 | 5.2 | **109** |
| batch p50 | 22, 22, 22 | 22 | 23 |
| batch p99 | 37, 36, 37 | 35 | **281** |
| commits a second | 1,026; 850; 974 | 864 | 710 |
| scan and batch p99 in `disturb.calm` | | 4.2, 37 | 4.6, 36 |
| the same in `disturb.disturbed` | | 5.0, 35 | 5.5, **52** |

The zone's tablets were back after 11.0 s. Its figures are of the phase after that, whose tail is far longer than that of the report's own window, as in [810](810-relays-for-wide-batches.md).

## Not measured

Runs of 120 s, a full server at 1,200,000, a recovery of 20 GB, a bare probe of the disk, other stores, and an earlier version on the wide cluster.
Entry 810 has single runs of 120 servers, of 2 million readings a second on 60, and of the Bigtable API on 60.
