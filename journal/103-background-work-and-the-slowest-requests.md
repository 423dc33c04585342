# Background work, and the slowest requests

## Problem

Go has no priorities. Three servers, each with three flushes and three merges, are 18 busy threads on 12 cores, and tablets that
are written alike come due together. Requests then queue behind work that could have waited.

## Options

- Lower the priority of the threads that do background work. Such a thread, once descheduled, would hold up its whole process at the
  next garbage collection. Not tried.
- **One at a time, unless pressed.** A flush that is only an economy waits for the others. A second merge starts only for a tablet
  that is two slices over its limit.

One pair of 40 s runs at 2 million a second, on a machine that could barely carry it: scan p99 247 ms before and 85 ms after; batch p99
1,074 and 564 ms.

## Choice

The second.

## Wrong guesses

That this could not touch writers. The first run at full length had a scan p99 of 14 ms and a **batch p99 of 5.5 s**, with 818 MB of
debt and tablets 14 deep; no run of 40 s had lasted until the first wave of merges. Pushback reckons the backlog from the speed of
merging, which was now that of one worker, so we think that it slowed writers while workers stood idle. It now holds off while merging
could go faster, and a throttled server uses all its workers. In the next full run no tablet was throttled, debt peaked near 400 MB, and
the p99s were 7.1 and 19 ms. The cause is not proven: we did not record throttling in the bad run, and another benchmark shared its disk.
