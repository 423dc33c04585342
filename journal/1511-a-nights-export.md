# A night's export

## Problem

An export had no period, wrote a row for each cell, and ran at 150,000 readings a second: one goroutine compressed the lines, and one made the Parquet file. The goal was a million on 12 cores.

## Options

| shards | |
| --- | --- |
| every Nth tablet, or N ranges cut at tablets | A split between two runs loses or repeats rows. |
| cuts that the first run stores with the masters | Each server reads its rows once. But a reader would write to etcd, a plan that expires breaks the promise silently, and one that never does stays lopsided. Not built. |
| a hash of the key up to its last separator | Devices stay together, but all of `user#123` fall into one shard. |
| **a hash of the whole key, as a filter on the server** | No state, always exact and even. Each shard reads all keys: one of four takes 42 to 66% of the whole export's time. |

| a wide line | |
| --- | --- |
| a row, with each column's newest version | It drops versions and timestamps. |
| **a row and a timestamp** | It drops nothing, and also serves a table with a row for each device. |

| its columns | |
| --- | --- |
| those of a first scan | Twice the reading, and a column can still appear between the two. |
| those of the first rows, and the rest in a map | The file's shape would depend on the order of keys. |
| **numbered as they are met, with the header made at the end** | Parquet was already made at the end, so that it can be resumed. |
| numbers as doubles | `007` and `1.50` would change, and one `n/a` would give a night another type. They stay strings. |

## Choice

Workers compress their own lines, and eight row groups are encoded side by side. Plain ASCII is no longer escaped byte by byte. These were not timed apart.

Five million readings of five columns, of 2,000 devices in eight tablets, compacted. The cluster and the command share 12 cores of a quiet machine, with the default four workers. Old and new ran in turn.

| thousand readings a second | 8f7372ed | now | the command's CPU, µs a reading |
| --- | --- | --- | --- |
| Parquet, a row for each cell | 148, 156, 140 | 563, 713, 683 | 9.0 to 9.9, and now 6.5 to 8.0 |
| Parquet, wide | | 1,102, 1,462, 1,196 | 2.6 to 3.6 |
| CSV, wide | | 912, 1,293, 894 | 2.0 to 2.8 |
| JSON Lines, wide | | 1,702, 2,247, 1,933 | 1.6 to 2.2 |

The wide Parquet file has 42 MiB, and the other 66. DuckDB reads all three wide forms in a test. pandas read the Parquet and the CSV once, by hand. `BenchmarkExport` in `test/ingest` does the like with wider readings.

## Wrong guess

That more workers would help. On six shared cores, eight took as long as four.
