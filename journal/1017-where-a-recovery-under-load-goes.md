# Where a recovery under load goes

## Problem

At 1,400,000 readings a second a killed server's tablets serve after 2.5 to 3.0 s, and the aim is 1 s. [953](953-record-of-the-limits-under-disturbance.md) set that beside 1.3 to 1.9 s for 82e4e8d6.

These are the steps of six paced runs at two thirds of the size: 930,000 a second and 5,300 devices, on eight cores of a busy machine. The log had about 300 MiB.

| step | s |
| --- | --- |
| detection, fence, seal and plan (timed in one of these runs; 0.04 to 0.1 in three others) | 0.03 |
| reading and sorting the log | 0.7 to 1.0 |
| merging, writing files and committing them | 0.75 to 1.3 |
| the rest: the client's backoff and its read | about 0.15 |

So nine tenths is the replay, and that is computation. Its profile is flat: a third is the writing of files, a seventh the encoding of runs, an eighth the gathering of sorted cells, a tenth the sort, and a tenth the decoding of runs.

## Options

One run each unless said otherwise, against 2.10 and 2.15 s at that time. The machine's noise is about 0.3 s.

| | tablets back, s | |
| --- | --- | --- |
| no pacing | 1.79 | The others' scan p99 rose from 28 ms to 51. |
| runs encoded with `block.Light` | 2.44 | |
| runs not encoded | 1.92 | They took over four times the memory. |
| half the bound on unflushed cells | 2.47 | It says nothing: the log was as long as before. |
| the largest tablet's merge waits for no turn ([the patch](1017-where-a-recovery-under-load-goes.patch)) | 1.66, 1.98, 1.89 | In turn with 1.65, 1.82 and 2.02 without it. |

## Choice

None of them. To reach 1 s a server must hold fewer unflushed cells, which [951](951-a-shorter-replay.md) rejected as a default, or serve before it has written files.

Both versions then ran in turn on a quiet machine of 32 cores, with `tern bench fleet --seed 81 --devices 8000 --rate 1400000 --idle 0 --server-cpus 0-11 --client-cpus 12-27 --disturb kill-server`. A time limit cut off the later runs.

| `--seconds` | | 82e4e8d6 | 37556a1a |
| --- | --- | --- | --- |
| 10 | tablets back, s | 2.98, 2.36, 2.18 | 2.52, 2.62 |
| | the others' scan p99, ms | 197, 33, 57 | 11.5, 10.4 |
| | their batch p99 | 274, 56, 88 | 26, 27 |
| 32 | tablets back, s | 4.23, 3.96 | 3.46 |
| | the others' scan p99 | 209, 39 | 16.0 |
| | their batch p99 | 532; 2,243 | 37 |

## Wrong guesses

- **That recovery had become much slower.** With the same command, the old version takes about as long, and disturbs the other tablets far more. Its 1.3 to 1.9 s came from other runs, probably with fewer unflushed cells.
- That the largest tablet ends last because it has only equal turns. It ended 0.2 and 0.4 s after the others in two traces, but its server was at most 0.07 s behind the other survivor in the next three.
