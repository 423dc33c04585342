# B950: the load generator made its first scans late

## How it showed

After the new write path, the scans' p99 at 2 million readings a second was 16 to 40 ms, where it had been 4 to 9 ([1430](../1430-record-of-surges-and-calm-cost.md)).

## Cause

We logged each scan of over 8 ms. In four quiet runs of 15 s, 876 to 1,412 of them were in the first second, and a later second seldom had 50. The p99 is the 750th slowest.
Nearly all had waited for one of the generator's 64 scanners, and the servers saw few of them as slow. It was the same with no gate, no polling, and no load counted for scans.

The checker keeps a whole answer. It had memory ready for as many scans as there are cores. Each further one grew its own by appending, 2.7 MB on pages that nobody had touched, which made it slow, so the next needed another.
That came to 160 MB and 33,000 page faults in 80 ms. It also began a collection in every one of those runs, since the fill left the heap near its goal.

The earlier commit does the same in a smaller run. That it did not at full size was probably the luck of where its fill left the heap: that was not traced.

## Fix

The checks are made beforehand, and kept where the collector does not drop them. The fill's garbage is collected before the steady phase. No scan is left out of the figures.

## Test

None: it is a matter of speed. [1441](../1441-record-of-the-main-job-at-three-million.md) has the runs.

## Cost

Up to 64 days of rows in the generator: 32 MB for tidy rows.

## Wrong guesses

The gate, the client's windows, the yields in packing, and moves caused by counting scans as load. A bisection would have blamed whichever commit changed the fill's garbage.
