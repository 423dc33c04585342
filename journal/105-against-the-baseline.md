# Against the baseline

## Problem

The steps of [101](101-scans-of-the-buffer.md) to [104](104-callers-share-calls.md) were each judged by single runs on noisy
machines. Do they add up to anything?

## Options

`tern bench fleet` at 2 million readings and 5,000 scans a second, full size, the baseline and 63f1fe1 in turn.

On the Xeon machine, with nothing else running, 60 s each:

| | baseline | now |
| --- | --- | --- |
| scan p99, ms | 11.4, 12.3, 7.2 | 6.0, 6.5, 7.4 |
| batch p99, ms | 25, 46, 18 | 20, 17, 24 |
| CPU s per million | 4.92, 4.87, 4.73 | 4.27, 4.43, 4.68 |
| idle scan p50, ms | 1.69, 1.43, 1.64 | 1.26, 1.24, 1.72 |
| disk bytes per byte | 1.50, 1.50, 1.51 | 1.58, 1.56, 1.57 |

On the EPYC machine, 45 s each, with a212517. Its host took cores away during most of the runs, and no run held the limits:

| | baseline | now |
| --- | --- | --- |
| scan p99, ms | 2,286, 77, 2,738 | 16, 5,104, 54 |
| CPU s per million | 5.20, 5.26, 5.00 | 4.81, 4.74, 4.78 |

And three runs of the full 120 s on the Xeon, which take in the first wave of merges:

| seed | scan p99, p99.9 | batch p99, p99.9 | CPU s per million | limits |
| --- | --- | --- | --- | --- |
| 11 | 7.1, 18 ms | 19, 35 ms | 4.47 | held |
| 31 | **13.4**, 30 ms | 31, 54 ms | 4.85 | **missed** |
| 32 | 8.8, 33 ms | 24, 48 ms | 4.68 | held |

## Choice

The steps stay. They are worth about 8% of the CPU, on both machines. Most of the distance from HBase was in the baseline already: in
blocks that are never unpacked, and in cells that carry no sequence number.

Still missed: the headline on every run; a tenth of HBase's CPU (it is an eighth); and an idle scan of 0.7 ms. For the last, a profile of
the client shows decoding blocks and handing out rows, one after the other on one goroutine. No other design has been tried for it.

## Wrong guesses

That one good run of full length settled the headline. The next one missed.
