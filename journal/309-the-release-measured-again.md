# The release, measured again

## Problem

Since [280](280-the-release-measured.md) we have changed how files are freed and when tablets flush ([307](307-when-the-disk-stands-still.md)), how rows of several cells are kept
([297](297-a-key-once-for-each-row.md)), and how calls are sent. Do its figures still hold, and are its stalls gone?

## Options

We could quote the runs made for each change, but those were of other commits, and some were small. So we ran the release at full size, on three fresh machines of 280's kind.
Every run that was made is here and in [bench/results/epyc](../bench/results/epyc/); none was repeated. Every answer was right, and no row was lost. What misses its goal is in bold.

The runs beside the baseline are of 24abb77. All others are of 3259789, which adds a fix for dropping tables. On their two machines we first touched 31 GiB of memory,
guessing that this is what slows a machine's first run.

### The headline

`tern bench fleet --server-cpus 0-11 --client-cpus 12-27`, for 120 s. At `--rate 2000000` the release took turns with [the baseline](009-the-baseline.md), with seeds 101 to 103.
At 1,400,000 it ran alone, on another machine. All runs kept up.

| | goal | baseline | release | release, at 1,400,000 |
| --- | --- | --- | --- | --- |
| scan p99, ms | 10 | **361, 31, 16** | 7.2, **11.6**, 7.8 | 5.2, 5.1, 5.7 |
| batch p99, ms | 50 | **1,046, 235**, 26 | 17, **4,456, 474** | 14, 14, **130** |
| worst batch, from when it was due, ms | 1,000 | **1,254**, 576, 71 | 85, **4,933**, 862 | 42, 55, 263 |
| slowest call, from when it was sent, ms | | not measured | 80, 952, 276 | 41, 55, 263 |
| the debt grew | no | no | no | **in the third** |
| CPU s per million | a tenth of HBase's; 3.7 on the Xeon | 5.40, 5.25, 5.20 | 4.14, 4.19, 4.25 | 4.40, 4.25, 4.47 |
| the load generator's | | 4.1, 4.1, 4.0 | 4.1, 4.0, 4.3 | 3.9, 3.7, 3.9 |
| idle scan p50, ms | 0.7 | **2.1, 2.0, 1.8** | **1.7, 1.5, 1.7** | **1.8, 1.5, 1.7** |
| idle scan p99, ms | 2 | **3.9, 3.5, 3.3** | **3.3, 3.1, 3.3** | **4.6, 3.6, 4.0** |
| stored bytes per reading | 18 | 16.4 | 16.5 | 16.5 |
| disk bytes per byte | 2.4 | 1.56 to 1.59 | 1.77 | 1.78 to 1.79 |
| the fill, million a second | more than HBase | 2.8, 5.3, 5.7 | 5.6, 5.7, 5.9 | 6.0, 5.8, 5.9 |
| `stolen_cores` | | not measured | 0.02, 0.01, 0.03 | 0.01, 0.01, 0.03 |
| seconds that cores waited for the host, by its count | | 110, 2.9, 1.8 | 4.2, 3.1, 3.2 | 1.9, 2.2, 3.9 |

The baseline's first run was its machine's first, and the host kept it waiting: it is no fair comparison. The release's bad runs have no such excuse.
They look like the disk's slow spells in 307, but this time we did not watch the disk.

### Hot range, recovery and overload

One run each.

| `tern bench` | goal | measured |
| --- | --- | --- |
| `hot-range` | split in 3 s, spread in 10 s, no write over 250 ms | 1.2 s, 3.5 s, 29 ms; 31 moves |
| `hot-range --arrival rising` | the same | 1.3 s, 6.6 s, 54 ms; 108 moves, and uneven for 9.0 s in all |
| `recovery --server-cpus 0-15 --client-cpus 16-31` | 2,000 tablets and 20 GB in 15 s; never over 60 | **19.9 s**; four survivors took 280 CPU s, and at most 3.6 GiB of 5.5 |
| the same, `--default-limits --log-bytes 1500MB` | 3 s | 1.7 s |
| `overload` | 20 files in a read; 1.2 in a point read; scan p99 within twice its calm value; an answer in 1 s; no saw-tooth | 16; 1.00; 2.9 ms against 4.3; 402 ms; **one tooth** |

The tooth is a slow one. Accepted writes fell from 100,000 a second to 3,000 in 40 s, and climbed to 10,000 over the next two minutes. In the last 25 s of the hold they sank again, to 4,000.
The full rate was back 1 s after it.

### The variants

One run each, on the headline's cores. All kept up. The limits are the headline's, unless the goal names another.

| `tern bench fleet` | goal | scan p99, batch p99, ms | in 280 | busy cores, of 12 | stolen |
| --- | --- | --- | --- | --- | --- |
| `--many-tablets --rate 1400000` | 70% of its rate | 7.9, 40 | **10.1, 78** | 8.5 | 0.03 |
| `--many-devices --rate 1400000` | 70% of its rate | no scans, 15 | 12 | 4.2 | 0.20 |
| `--cold --rate 500000` | a quarter of its rate | 9.3, 11 | 9.3, 12 | 6.3 | 0.02 |
| `--unbatched` | 100,000 a second, in 5 ms | 3.8, **6.9** | 3.5, **5.4** | 4.8 | 0.49 |
| `--api bigtable --rate 1000000` | half its rate | **18**, 39 | **15**, 26 | 10.0 | 0.23 |
| `--messy --rate 390000` | a third of its bytes; stored in zstd's 37.5 | **13**, 16; 34.8 bytes | **138, 152** | 7.7 | 0.01 |
| `--secure` | no slower | **23, 152**; **4.74** CPU s per million | **14.6**, 35 | 9.5 | 0.04 |

With messy **the debt grew**, to 0.6 GB, and settling took 25 s. Many devices kept a core more busy than in 280; it was its machine's first run, and we have not looked further.

| `--rate 1400000 --seconds 32 --idle 0 --disturb` | goal | disturbed p99 over calm: scans, batches |
| --- | --- | --- |
| `freeze-store` | 2 | 1.2, 1.1 |
| `slow-disk` | 2 | 1.3, 1.2 |
| `export` | 2 | 1.2, 1.1 |
| `kill-server` | 2, and back in 5 s | **11.6, 6.8**, where 280 had 3.3 and 3.5; back in 1.8 s |

In the calm halves, p99.9 was within three times p99 in seven cases of eight.

Not repeated: the hot range's `edge` and `row`, a paused server's recovery, overload with random keys, and what 280 left out.

### Two that looked worse

One run each of a killed server and of TLS was worse than in 280. So we ran both in turn with that version (070a692), three times each. Neither shows a loss.

| | 070a692 | 3259789 |
| --- | --- | --- |
| `--rate 1400000 --seconds 32 --disturb kill-server`: the other tablets' scan p99, ms | 48.5, 26.3, 24.8 | 23.8, 28.3, 21.9 |
| and their batch p99, ms | 55, 49, 46 | 40, 41, 36 |
| `--secure --rate 2000000 --seconds 25`: CPU s per million; we did not keep the waits | 4.60, 4.22, 4.23 | 3.99, 3.95, 4.31 |

## Choice

These results replace 280's in bench/results/epyc. The comparison with HBase still rests on the Xeon. Of the release we say:

- It takes 18 and 20% less CPU than the baseline, in the two fair pairs.
- **At 2,000,000 a second it held both limits in one run of three,** and the baseline in none. **In one run a batch was 4.9 s late, with no fault.** No call took a second, but one came close.
- **At 1,400,000 it held them in two runs of three.** So with three copies on this one disk, we know of no rate that always holds. We tried none lower.
- Many tablets and the rising hot range now meet their goals, and messy its goal for bytes. With one run each, the first two may be chance.

## Wrong guesses

- That 307's changes would show in the headline. One run in three held, as before, and the worst wait is longer. So few runs cannot tell better from worse.
- That 1,400,000 a second leaves the disk enough room.

## Later details, as of cluster version 7

`tern bench hot-range` and `tern bench overload` (workload.md) show all this under load. With 12 EPYC cores for the nodes, 300,000 writes a second
into one tablet split it within 1.3 s and were spread in 3.5 s, or in 6.6 s with rising IDs; no write waited over 55 ms. With compaction held to a tenth, no read
touched over 16 files. The journal has the runs.
