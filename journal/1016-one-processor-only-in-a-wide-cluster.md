# One processor only in a wide cluster

## Problem

`tern bench hot-range` has six servers. Its batch p99 rose from 20 ms to 52 with [928](928-one-processor-for-a-lightly-loaded-server.md), and fell back with `GOMAXPROCS` set ([992](992-record-of-speed-beside-clickhouse-and-pebble.md)).
A server sees a burst only after 8 ms of it, and Go then waits for the collector and stops the world before it adds processors.

## Options

- **Earlier signs,** such as the arrival of a tablet. They would mend this benchmark, and no other burst. Not built.
- **Deleting the mode.** Sixty lightly loaded servers would take 7 cores again, against an aim of 6.
- **Keeping it for wide clusters.** It saves about 0.02 of a core for each server: 1.2 cores of sixty servers', and a tenth of one of six servers'.

## Choice

The last, from 32 servers on. A server knows their number from its roster, so no call changes. A small cluster also gets back the 2 ms that the mode added to a multi-get,
and loses its saving at a few thousand readings a second, which 928 put at a seventh to a quarter. A burst in a wide cluster still meets the longer waits.

## Wrong guess

That the larger pieces of a split had lengthened the tail ([953](953-record-of-the-limits-under-disturbance.md)).

## Result

`tern bench hot-range --seed 43 --calm 2 --seconds 14`, in turn on a quiet machine of 32 cores:

| | 82e4e8d6 | 37556a1a |
| --- | --- | --- |
| batch p99, ms | 21.9, 13.2, 15.4 | 20.7, 20.0, 20.9 |
| scan p99 | 9.3, 3.1, 3.1 | 3.4, 3.2, 3.7 |
| worst write | 43, 31, 31 | 38, 44, 38 |
| spread, s | 2.9, 2.4, 2.1 | 1.8, 1.8, 3.0 |
| moves | 64, 75, 47 | 27, 24, 22 |

**The median batch p99 is still 5 ms above the old one.** A calm fleet has the same gap, which fits [the log's beat](821-a-beat-that-costs-no-throughput.md).
On eight cores of a busy machine it was 42, 47 and 54 before this change, and 684, 24 and 21 with it. The 684 came as that machine's load tripled, and was not traced. `tern bench scale` was not run again.
