# What a recovery takes

## Problem

A server with 2,000 tablets and 20 GB of unflushed log should be back in 15 s, and must be in 60. With default limits
it should be back in 3 s, or in the lease and 3 s if it fails silently.

## Options

These are runs of `tern bench recovery`, one to a line, on a shared machine whose one disk held all three copies. All nodes
together had 16 cores. Every row was verified in every run, and none was lost.

| readings | survivors | all serving | survivors' CPU | files in a read | peak memory, of 5.5 GiB | bystanders' p99: batch, scan |
| --- | --- | --- | --- | --- | --- | --- |
| 20 GB, saving the largest piles first | 4, sharing | 21.2 s | 258 s | 13 | 2.9 | 128, 51 ms |
| 20 GB, load average 118 | 4, sharing | 28.8 s | 251 s | 5 | 2.9 | 1,872, 85 ms; they fell behind |
| 20 GB | 7 × 2 cores | 25.4 s | 241 s | 3 | 1.5 | 214, 133 ms |
| 6 GB | 2 × 2 cores | 18.4 s | 63 s | 3 | 1.7 | 113, 116 ms |
| 6 GB | 5 × 2 cores | 7.6 s | 57 s | 1 | 1.0 | 64, 55 ms |
| 6 GB | 7 × 2 cores | 6.7 s | 60 s | 1 | 0.7 | 108, 53 ms |

The bystanders' scan p99 was 2 to 7 ms before the fault. With default limits, four survivors and 1.5 GB written:

| | log as stored | in buffers | all serving |
| --- | --- | --- | --- |
| kill | 284 MB | 796 MB | 2.1 s |
| pause, with a lease of 5 s | 285 MB | 783 MB | 6.4 s |
| kill, one tablet | 106 MB | 578 MB | 2.4 s |
| kill, 1,000-byte values | 577 MB | 302 MB | 1.9 s |

## Choice

The hard limit and the default cases are met. **The 15 s goal is not, on 16 cores.** A row costs the survivors 0.9 to 1.2 µs
however many they are, so 208 million rows are up to 250 CPU-seconds, and the goal should take 20 or more cores of
survivors. 096 has runs on separate machines. Here, 3 GB of incompressible values took 9.0 s on two survivors of four cores.

Two things are left as they are. A replay takes up to eight cores of each survivor, and on a small one other tablets' reads
then queue behind it; we have not measured what leaving a core free would buy. And the cost of a row is mostly in `block`
and `buffer`, where a gain would help ordinary writes too.

## Wrong guesses

We tuned at 2 GB, where seven survivors were no faster than five. That log has only 17 segments for their 14 cores to share.
