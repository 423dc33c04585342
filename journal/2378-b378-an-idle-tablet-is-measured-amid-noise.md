# B378: an idle tablet's memory is measured amid other work

## How it showed

`TestAnIdleTabletCostsUnder8KiBAndNoGoroutine` measured 11,167 bytes under the race detector in a whole run, and 8,023, 11,159 and 12,228 beside that run. It had once measured 28 KB before 0.1.0 (K72).

## Cause

The whole cluster shares the heap, and the test took it for settled after 150 ms without a change. The excess was always a whole number of MiB.
Heap profiles of the idle cluster, taken at each jump, show why: every storage node scrubs its new files with a buffer of 1 MiB, and sleeps between reads for over a second.
The choice of compactions and the collector of files also make up to 33 MB of garbage every 10 s. That fits the 28 KB of K72, and may be the idle server's 3 to 5 MB of K68.

## Fix

The test takes the least of 100 readings over five seconds or more, since such work only adds to the heap. An earlier attempt, to wait for two seconds of stillness, had failed: the heap is seldom still for so long.

## Test

The same, with the same limit, now under the detector too. Six runs on crowded cores, two with the detector, gave 7,927 to 7,985 bytes. Nine undisturbed runs of the old measure gave 7,921 to 8,087.

## Cost

The test takes about ten seconds longer.
