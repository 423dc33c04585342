# Background work makes no tail

## Problem

A wide batch waits for the slowest of its servers, so a server may be held up for about 0.002% of the time. A lightly loaded server of a wide cluster has one of Go's processors,
so any goroutine that runs for milliseconds holds up all its requests. Traces and profiles of 20 and 32 servers, with 2,000 tablets each, showed these.

| what | cost |
| --- | --- |
| The search for orphans read the whole catalog, all parts at once, every 10 to 70 s | about 7 µs a row, so 60 ms at each server of the catalog |
| A review, and the walks that it wakes: splits, flushes, trimming, compaction, the report | 1.5 to 5 ms each, one after another |
| The balancer | 70 moves on 20 servers, 108 on 32, and 2,058, 2,202 and 2,562 on 60, in a minute of even load |
| Logs expired in step, and all tablets closed a window within one flush of each other | by reading |

## Options

| question | option | why not |
| --- | --- | --- |
| When is the catalog searched? | Ever less often while all is calm | Each search still makes its tail, and one that was slow could not be hurried for a death. |
| | When the servers' counts differ from the catalog's | Only a search counts the catalog, and servers split without the master. |
| | **For a reason. A sweep, which is bulk work, looks for reasons** | |
| What load lasts? | A slow average in each tablet | It is a field more, and a moved tablet has no past, so its new server looks idle. |
| | A fixed wait | A minute is too long for an overloaded server, and too short for one that is slightly out. |
| | **The excess, summed over time** | |
| When do walks give way? | Always | On busy cores each turn waits for the run queue, and a flush may be what requests wait for. |
| | **Only with one processor** | |

Only the options in bold were built.

## Choice

- **Sweeps.** A sweep reads one tablet of the catalog at a time, and asks for a search at the first row that needs one. It runs within 10 s of a search, a new or altered table, or a fall in the servers' count,
  and otherwise every 10 s for each 2,000 tablets, but at least every ten minutes. A calm hour of 120,000 tablets has 6 sweeps, where it had about 50 searches. The collector's scans are bulk work too.
- **Load.** A server is relieved once its excess sums to 500,000. A tablet counts as ordinary unless it was also busy 5 s earlier. A hot, full or new server does not wait, nor does any for 10 s after a hot tablet has moved.
  Loads keep their fractions (B891).
- **Walks** over all tablets give way after each 128, flushes after each tablet, and lists of the catalog after each 32 rows.
- **Lockstep.** A log's first expiry comes at a random time. A tablet closes a window up to six hours late, by a hash of its first key. A year's history then takes 2.94 rewrites, with at most 8 files in the last day.

On 32 cores of a busy host: 60 servers, 120,000 tablets, 200,000 readings a second in batches of 100, for 40 s. This was before B891's fix, so the moves are as many, and the gain is that of sweeps and walks together.
They were not measured apart. The host withheld more time from the old runs (194 to 564 s, against 240 to 372), which may explain some of it.

| | old | new |
| --- | --- | --- |
| batch p99, ms (the goal is 25) | 80, 62, 128 | 53, 51, 68 |
| scan p99 (5) | 13.7, 9.5, 18.6 | 9.7, 8.9, 11.5 |
| cores (8) | 8.5, 8.1, 8.5 | 8.6, 8.6, 8.2 |
| moves (none) | 2,058, 2,202, 2,562 | 2,049, 2,060, 2,142 |

With all the changes, 32 servers made 6 moves in place of 108, and 33 that lost a zone made 37 in place of 186. Those were single runs on starved cores, whose waits say nothing.

`tern bench hot-range`, 14 s, on four to seven cores:

| | old | new, before B891's fix | new |
| --- | --- | --- | --- |
| first split, s | 1.20 to 1.35 | 1.20 to 1.30 | 1.13, 1.31 |
| together: moves; spread after | 18, 20; never, never | 18, 18; 3.7, never | 18; never |
| rising: moves; uneven for | 58, 60; 12.0, 9.4 | 53, 58; 9.4, 10.5 | 49; 9.6 |

With 15 pieces the busiest server keeps 1.4 times the mean of the writes, in old and new alike. The balancer also counts scans, which the benchmark does not; that is a guess at the cause.

## Wrong guesses

- That the moves followed the opening burst alone. On 20 servers they went on for 40 s: one dashboard kept a server out of line, and whichever of its tablets had just been scanned looked worth a move.
- That moves which sum to 5,000 show a hot range, and should be followed up at once. Among 60 servers noise sums to that in every round, and the first version made as many moves as the old.
- That 2,000 moves meant an empty server. It only looked idle: B891.
- That a move of the catalog can fail the creation of a table: B890.
