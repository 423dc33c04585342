# The speed of release 0.1.0

82e4e8d6 and a2741012 ran in turn, on a virtual machine with 32 EPYC cores and one disk. These are all the runs. Every answer was right.
[bench/](../bench/README.md) has the commands. Waits are in ms, CPU is in seconds per million readings, with the settling, and bold misses a goal.

| | | 82e4e8d6 | a2741012 |
| --- | --- | --- | --- |
| tidy, 2,000,000 a second for 20 s | scan p99 | **12.7**, 6.2, 7.0 | 5.0, 4.6, 4.9 |
| | batch p99 | **86, 197, 243** | **142**, 22, **391** |
| | slowest call | 166, 143, 143 | 191, 46, 462 |
| | a bare sync beside it: p99 | 2.6, 17, 22 | 14, 3.7, 12.5 |
| | the worst of those | 5.6, 55, 49 | 66, 7.2, 155 |
| | CPU | 3.72, 3.87, 3.85 | 3.10, 3.19, 3.41 |
| 2,000 tablets a server, cold, 600,000 for 15 s | scan p99 | 8.6, **100, 10.6** | 7.8, 8.0, 8.7 |
| | batch p99 | 18, **162**, 22 | 21, 21, 23 |
| | CPU | 13.2, 13.3, 14.3 | 11.9, 12.3, 12.7 |
| messy by Bigtable's API, 150,000 for 15 s | scan p99 | **16.4, 17.2, 18.1** | **11.6, 14.3, 12.1** |
| | batch p99 | 18, 18, 18 | 24, 27, 26 |
| | CPU | 42.5, 46.3, 46.5 | 21.6, 23.2, 21.3 |
| 60 servers, 200,000 for 10 s | thousands carried | **122, 126, 106** | 199, 199, 199 |
| | cores of servers and storage nodes | not reported | 5.6, 5.8, **6.6** |
| | scan p99 | 9.2, 8.6, 10.0 | 4.2, 4.8, 5.2 |
| | batch p99 | **3,932; 3,723; 4,747** | 49.9, **77, 81** |

The cold runs had 16,000 devices, not the usual 67,000, to shorten the fill. So their CPU does not compare with that in [912](912-record-of-speed-with-relays-and-journals.md).
The 60 servers ran without `--writer-clients`, which 82e4e8d6 lacks.

**The main job held its limits in one run of three,** and at 82e4e8d6 in none. The host took at most 0.11 cores, unlike in [1011](1011-record-of-the-main-job-beside-probes.md).
A probe appended and synced 4 KiB every 10 ms. In four of the five runs that missed, one such sync took 49 ms or more, and in the one that held, none took over 7.2.
So the release's misses came with a slow disk. The probe shares that disk, and cannot tell whether the host slowed it, or our own flushes and discards did.

Two more ran only at a2741012, and only twice:

| `tern bench` | | |
| --- | --- | --- |
| `hot-range --seed 43 --calm 2 --seconds 14` | first split; spread, s | 1.27, 1.18; 2.12, 2.99 |
| | batch p99; worst write | 19, 20; 39, 54 |
| `recovery --seed 43 --log-bytes 1GB` | all serve after, s | 1.42, 1.43 |
| | the others' batch p99; scan p99 | 26, 32; 9.1, **11.3** |

Not run at this version: overload, a recovery beside 1,400,000 readings a second, 2 million on 60 servers, the baseline, the peers, and phases of 120 s.
