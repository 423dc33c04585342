# B378: an idle tablet's memory is measured amid other work

## How it showed

`TestAnIdleTabletCostsUnder8KiBAndNoGoroutine` measured 11,167 bytes under the race detector in a whole run, and 8,023, 11,159 and 12,228 beside that run. It had once measured 28 KB before 0.1.0 (K72).

## Cause

The whole cluster shares the heap, and the test took it for settled after 150 ms without a change. The excess was always a whole number of MiB.
Heap profiles of the idle cluster, taken at each jump, show why: every storage node scrubs its new files with a buffer of 1 MiB, and sleeps between reads for over a second.
The choice of compactions and the collector of files also make up to 33 MB of garbage every 10 s. That fits the 28 KB of K72, and may be the idle server's 3 to 5 MB of K68.

## Fix

The test takes no reading while a scrub is under way. Two other attempts failed. The heap is seldom still for two seconds, so waiting for that was no use.
The least of 100 readings passed six times and then gave 15,083 bytes, probably because the rest of the cluster had five seconds to free something.

## Test

The same, with the same limit of 8,192 bytes. Twelve runs gave 8,016 to 8,122. Under the detector earlier runs spread over 170 bytes, so there it stays an expected failure until a tablet takes less.

## Cost

None.
