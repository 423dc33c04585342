# The main job beside bare probes

In [992](992-record-of-speed-beside-clickhouse-and-pebble.md) the main job held its limits in one run of three, and we suspected the changes since 82e4e8d6.
So the two ran in turn, on a virtual machine with 32 EPYC cores: `tern bench fleet --seed 71 --idle 0 --seconds 25`.
[The patch](1011-record-of-the-main-job-beside-probes.patch) prints each slow call, and runs probes with no Tern in them. One appends 4 KiB and syncs it every 10 ms. Another sleeps for 2 ms on the nodes' cores.

Waits are in ms, and bold misses a limit.

| | 82e4e8d6 | 48608469 |
| --- | --- | --- |
| scan p99 | **42, 23, 15** | **10.6, 10.3**, 4.9 |
| batch p99 | **290, 152**, 46 | 44, 33, 21 |
| slowest call, from sending | 141, 120, 119 | 64, 82, 64 |
| CPU s per million | 4.43, 4.25, 4.38 | 3.72, 3.68, 3.40 |
| cores that the host took | 2.8, 3.1, 2.0 | 1.6, 3.1, 0.05 |
| bare sync: p99; worst | 8.5, 13.6, 8.4; 12, 55, 12 | 6.7, 8.1, 3.8; 16, 17, 7 |
| bare sleep: worst | 26, 20, 12 | 12, 15, 9 |
| the disk in a median second: MiB; flushes | 196 to 220; 2,186 to 2,513 | 181 to 183; 1,079 to 1,184 |

**These runs show no regression.** The newer version's p99 and CPU were better in every pair. No server logged a slow request, which takes 500 ms.

- **The host took the cores.** The five runs that missed lost 1.6 to 3.1 cores, and the one that held lost none. The newer version's three seconds with over 500 slow scans lost 4.0 to 5.7.
  They were also among the first three after the fill, when the disk took up to 100 MiB a second more than the log's 180, so flushes may have had a part.
- **The disk had one slow second,** under the old version: a bare sync took 55 ms, and a batch 212.
- **One stall is unexplained.** In the calm run, 442 scans of one second took over 10 ms, and up to 63, while no probe took over 5. That is 0.35% of the run's scans.
  In two runs on four cores of a crowded machine, the servers' collections took 5 to 17 ms, and overlapped 8 of 4,912 slow scans. That does not rule them out at full size.

The waits of 350 to 400 ms in entry 992 did not recur in the newer version, so their cause is still not shown. One came with a busy host. The other did not, and may have been [a slow spell of the disk](307-when-the-disk-stands-still.md).
Nothing was changed.
