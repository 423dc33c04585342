# The limits under disturbance

These runs are of 0b8f073e and the work of the ten minutes after it, on a quiet machine of 32 cores. **They had the early flush, which was then taken out** ([951](951-a-shorter-replay.md)). Every answer was right.
Waits are in ms, and bold figures miss an aim.

`tern bench fleet --seed 81 --devices 8000 --rate 1400000 --seconds 8 --idle 0 --server-cpus 0-11 --disturb …`, with `--client-cpus 12-19`, or `12-27` for the kill:

| | | aim | runs |
| --- | --- | --- | --- |
| `kill-server` | tablets back, s | 1 | 0.87, 0.80, 0.89 |
| | the others' scan p99 | 10 | **33, 17.8, 18.5** |
| | their batch p99 | 50 | 47, 34, 34 |
| `flood` | scan p99, and calm | twice calm | 7.0 (5.9), 6.5 (4.5), 6.9 (5.1) |
| | share of idle | 70% | **46, 51, 58** |
| `flood --cold`, at 700,000 | scan p99, and calm | twice calm | 9.3 (6.9), 10.6 (6.9) |
| | share of idle | 70% | **46, 47** |
| `write-flood` | scan p99, and calm | twice calm | 7.6 (4.9), 7.7 (4.6) |

- The share of idle is held down by choice: see [952](952-headroom-for-bulk-work.md). The cold runs have half the rate, since at the full one hardly a core is idle.
- The cause of the scans' p99 in a recovery is not established. Their median was 1.8 to 1.9, and one wait of 20 ms covers over a hundredth of so short a time. On a crowded machine the slow ones waited mostly for their fence checks.

`--disturb stall-server --secure`, at 300,000 a second on six crowded cores: the tablets served elsewhere after 12.5 s in each of three runs, and each time the server was fenced for stalling.

Other benchmarks, with the commands and the old figures of [912](912-record-of-speed-with-relays-and-journals.md). So only `overload`, with `--seconds 20 --calm 4 --released 4`, ran in turn with 82e4e8d6.

| | | 82e4e8d6 | now |
| --- | --- | --- | --- |
| `recovery` | all serve after, s | 1.59, 1.39, 1.53 | 1.43, 1.32, 1.27 |
| | the others' batch p99 | 47, 58, 38 | 58, 56, 35 |
| | their scan p99 | 12.2, 17.1, 11.9 | 11.2, 10.5, 9.2 |
| `hot-range` | spread, s | 3.03, 3.00, 2.13 | 2.71, 1.85 |
| | moves | 74, 23, 23 | 22, 21 |
| | worst write | 28, 111, 39 | 90, **124** |
| | batch p99 | 16, 24, 15 | **64, 54** |
| | scan p99 | 3.7, 3.7, 3.6 | **10.4, 6.7** |
| `overload` | files in a read | 13 | 14 |
| | scan p99, and calm | 3.2 (3.6) | 3.4 (7.0) |
| | worst write | 386 | 398 |

## Without the early flush

At e276a055. In the second run the machine's cores waited 23 s for the host's.

| `kill-server` | tablets back, s | the others' scan p99 | their batch p99 | calm CPU, s a million |
| --- | --- | --- | --- | --- |
| by default | **2.48, 3.01** | **17.1, 13.0** | **52**, 38 | 3.70, 3.16 |
| `--server-flags=--log-bytes=128MiB` | 0.72 | **12.8** | 29 | 3.83 |

So by default a recovery under load is still slower than the 1.3 to 1.9 s of 82e4e8d6, which did not pace it. And the calm CPU varies so much that the early flush's cost is only roughly known.

One run of `hot-range` had a batch p99 of **46**, a scan p99 of **17**, a worst write of 66 and 24 moves. So its longer tail is not the early flush's. Its cause is not established.
Two changes could explain it: larger pieces have more to flush when they move, and the lightly loaded servers that receive them run on one processor.

## Tests

`TestLargeMemtablesAreFlushedEarlyToShortenARecovery` and `TestOnlyAMachineWithIdleCoresHasSomeToSpare` went with the early flush.
