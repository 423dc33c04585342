# Figures that cannot flatter

## Problem

Every later version is judged by the keys of `tern bench fleet`, so they cannot change, and several have an easy
reading that favours us. A first small run showed it: after 6.3 million readings no scan had touched a file, because
all of them were still in buffers. Sorted files over readings would have said that a reading takes no space.

## Options

| figure | the easy reading | why not |
| --- | --- | --- |
| stored bytes | files at the end, over all readings | Buffered rows count as free. |
| | flush by hand, then measure everything | The flush is no part of the workload, and would change what idle scans read. |
| CPU | the steady phase alone | Merging that is put off is never paid for. |
| latency limits | p99 of the requests that were sent | An overloaded run gives up the requests that would have waited longest. |
| debt grows | its last value against its first | Healthy debt is a saw-tooth, and the fill leaves some behind. |
| settled | the first status with no debt | That may be from before the last write. |

## Choice

- CPU, disk and memory are read when the cluster has settled. Idle scans come next. Only then is the table flushed and
  weighed: 16.4 bytes a reading in that same run.
- `cpu_s_per_million` includes settle, and so any debt left by the fill. The steady phase alone and the whole run are
  given beside it, since HBase's published figures are of those two kinds.
- `limits_held` is false if any request was given up.
- Debt has grown if its low point has risen.
- Settled means 1.5 s with no flush and no debt, three times the age of a server's report.
- What cannot be measured is NaN from the start, stays so through all arithmetic, and is printed as `null`.

One easy reading stays, to match how HBase is measured: `disk_bytes_per_byte` charges rows still in buffers for the log
alone. It means little unless the run is many times the size of the buffers. With 1,000 devices it was 0.95 when
nothing was flushed, and 1.48 with buffers of 64 MiB.

The 1% by which debt's low point may rise is a judgement. No run long enough to test it has been made.

## Wrong guesses

Busy cores were first worked out over the time until the last write was acknowledged. In an overloaded run the scans
went on for longer, and ten cores were reported as 11.3. The time now runs until the last answer of either kind.
