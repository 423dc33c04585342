# A server's memory limit follows from its budgets

## Problem

Three servers and three storage nodes must fit in 24 GiB. By default a server may hold 1 GiB of buffers and 2 GiB of
cache, and Go lets a heap double before it collects. Once both are full, that is 18 GiB for the servers before a single
request or compaction is counted.

## Options

- Go's default.
- A low `GOGC`, which collects all the time while the heap is still small.
- `GOGC=off` with a limit, under which even a lightly used server grows to the limit. Tests run dozens on one machine.
- A limit beside a percentage.

One run each of `tern bench fleet --devices 10000 --rate 1000000 --seconds 20`, which is too small to fill the caches:

| | peak memory, all nodes | CPU seconds per million readings |
| --- | --- | --- |
| Go's default | 12.1 GiB | 6.0 |
| a limit of 5.5 GiB, and `GOGC=200` (400 for storage nodes) | 14.2 GiB | 7.5 |

The machine's load average went from 20 to over 100 meanwhile, so the CPU column shows only that there was no clear gain.

## Choice

Go's own percentage, and a limit of one and a half times the two budgets plus 1 GiB: 5.5 GiB by default, 16.5 GiB for
three servers. Buffers and blocks hold few pointers, so collecting more often near the limit should cost little. Storage
nodes, whose heaps are small, keep `GOGC=400`; we have not measured that apart. The environment overrides both.

The limit is soft. A server whose live heap passes it keeps running, but spends much of its CPU collecting: look for that
first if a large recovery is slow.

## Wrong guesses

We began with `GOGC=200` under the limit, to save collections while the heap is small. It took 2 GiB more, and saved
nothing that we could see.
