# Short runs overstate an idle server

## Problem

The model of [945](945-the-sizing-model-with-relays.md) was 29% over the largest run, and its test had been changed to accept that. Over half of its cores are nearly idle servers.
It was fitted to runs of 8 s, and the large ones had 30. Each begins just after every tablet's first flush.

## Options

Three small runs of `bench/sizing/measure` were made for both lengths, one after the other.

| | cores in 8 s | in 30 s | less, for each server |
| --- | --- | --- | --- |
| "nearly idle": 30 servers on four cores of a shared machine, 0b853633, the second for 32 s | 1.04 | 0.75 | 0.97% of a core |
| the same on a quiet machine | 1.26 | 0.97 | 0.96% |
| "a tenth": 60 servers there, whose clients first warm up | 5.14 | 4.92 | 0.36% |

- **Fit again, to nine runs of 30 s.** That would be best, and was not done for lack of time on a quiet machine.
- **Take the measured difference off the servers' term.**

## Choice

The second, with the least of the three, since the largest run had a warm-up too. No figure of a large run goes into it, though the direction of the miss was known.
The model now says 52.3 cores, which is 23 to 24% over the 42.3 of that run, 16% over the 45.0 and 6% under the 55.6. The test again allows a quarter for every run.

**That is no great precision.** "Nearly idle" took 1.52 cores in the fitted run and 1.26 here, with another host and a later program. What the first seconds are spent on was not profiled; about half is in the storage nodes.

## Wrong guess

That 8 s are enough for a figure which is then multiplied by 600.
