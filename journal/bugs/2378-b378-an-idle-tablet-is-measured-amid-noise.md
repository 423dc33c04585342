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

## The rest

It failed again in CI, at 23,704 bytes, and in 4 runs of 70 in a review of the design. The catalog's memtable was packed between the two readings, which freed 9 MB. Other work could also make it pass wrongly: one run gave 6,429.

The test is now in the simulation. It takes both readings at one instant of the fake clock, with every goroutine at rest. The limits are the same, and hold under the race detector too.

100 seeds gave 7,841 or 7,842 bytes, and 100 seeds under the detector 7,839 to 7,851. With 512 bytes planted in each tablet it failed at 8,418, and it also failed with a goroutine planted for each.
