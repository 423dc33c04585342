# B1161: under the race detector, the test of chaos had too few cores

## How it showed

In a whole run of 78dfd7d3 beside other work, at a load of over 200, `race test/e2e TestChaos` failed with `not-back-in-time` in two of its four cases. The other two were back after 39 and 43 s, of the 60 allowed.
There was no other kind of violation. Without the detector, the same run's cases were back within 6 s.

## Cause

The test ran its four clusters at once. Under the detector one takes three cores, and CI confines a test to eight. The recorded cost, 7.1 cores, was what it got and not what it needed.
So a quiet machine gave each cluster two cores, and other work took it below that. The case `fencing` alone, once for each row, on cores that other work shared:

| cores | back after the faults |
| --- | --- |
| 5, of which it used 3 | 5.7 s |
| 2 | 26.1 s |
| 1 | not within 60 s, with CI's message |

On one core a round of fencing took 6 to 14 s. The leader then resigned, since etcd answered another master sooner. The tablets were recovered after that, and no answer was wrong.

## Fix

Under the detector the four cases run in turn. Their seeds, faults, times and limits are the same.

## Test

The same test. In one run on five shared cores, all four cases were back within 5 s.

## Cost

The job takes about four minutes, where it took one. Whether a starved leader should resign in the middle of a recovery was not looked into.
