# Real traffic after entries 957 to 959

One run of each, of 3c770207, with the nodes on 12 cores of a quiet machine. Every answer was right. Each pair of rates shared one fill (`--steps`), and a step took 5 to 15 s.
CPU is the steady phase's, in seconds per million readings. Waits are p99, in ms.

| `tern bench fleet` | asked | carried | CPU (aim) | cores | scan | write |
| --- | --- | --- | --- | --- | --- | --- |
| tidy | 2,000,000 | all | 4.0 | 8.0 | 13 | 61 |
| | 3,000,000 | all | 3.3 (2.3) | 9.7 | 17 | 365 |
| `--many-tablets --cold --devices 67000` | 600,000 | all | 8.9 | 5.4 | 7.8 | 20 |
| | 1,200,000 | all | 8.0 (5.5) | 9.6 | 10.2 | 31 |
| `--messy --devices 4000` | 400,000 | all | 14.5 | 5.8 | 11 | 24 |
| | 1,000,000 | all | 8.7 (7) | 8.7 | 67 | 191 |
| `--messy --api bigtable --devices 3000` | 150,000 | all | 32 | 4.8 | 15 | 27 |
| | 600,000 | 563,000 | 20.6 (12) | 11.6 | 707 | 855 |
| `--unbatched --api bigtable --devices 3200` | 20,000, three times | all | 275, 231, 225 | 5.5, 4.6, 4.5 (4) | 5.8, 4.9, 9.4 | 14, 11, 15 |
| | 100,000 | all | 83 | 8.2 | 8.2 | 28 |
| | 150,000 | 113,000 | 72 (55) | 8.1 | 8.7 | 2,001 |
| `--unbatched --devices 3200` | 100,000 | all | 32 | 3.1 | 4.2 | 19 |
| | 200,000 | 166,000 | 18.7 (20) | 3.1 | 5.0 | 1,062 |

**The first steps of the batched runs cost more than in [912](912-record-of-speed-with-relays-and-journals.md), and the cause is not shown.** This commit also flushes large memtables early while cores are idle,
so a short first step may pay for flushing the whole fill. By arithmetic that would explain it. One trial on a starved machine showed no such flush. During the tidy run, the cores waited 14 s for the host's.
At a million messy readings the generator used 15 of its 16 cores.

`tern bench queries --seconds 7`, medians beside the main job: the latest of 500 in 3.0 ms (the aim is 2), a month in 2.8 (3), by HTTP in 3.8 (3), cold in 22 (50), and a count in 0.46 s (1).

`tern bench features --devices 200 --seconds 0.6`, natively from files, in µs of the cluster's CPU. Bold is over five times the floor.
[842](842-reads-that-nobody-had-timed.md) had four cores, on which fewer threads are woken, so the two cannot be compared.

| | tidy | messy |
| --- | --- | --- |
| a get; through Bigtable's API | **245; 510** | **369; 594** |
| last row | **321** | **368** |
| multi-get of 500; of one device | **6,514; 1,960** | 25,652; 3,444 |
| a day; reversed; with `Newest(1)` | 468; 1,360; 457 | 903; 2,431; 936 |
| one column; by value; by key | | **2,183**; 4,146; 1,710 |

The latest of 100,000 versions took **207**, the first of 100,000 columns **255**, and the first row after 100,000 deletes 191.
Of a get through the gateway, the engine is under a tenth, the fence check an eighth, and the rest mostly system calls and the scheduler.
