# B104: a catalog that freezes at the commit of a move stalls the tablet

## How it showed

The catalog's server freezes for less than its lease, just as the receiver of a move sends its claim. The tablet serves nothing until it wakes.

## Cause

The frozen server may or may not have applied the claim, and neither the owner nor the receiver can tell which. If it has, a recovery reads only the receiver's log; if not, only the owner's.
So a write that either acknowledges meanwhile could be lost in a crash.

## Fix

None yet. None is possible while the catalog row alone says which log to replay. Fencing the catalog's server after under a second would settle the claim, at the price of a recovery for every hiccup.
Recording the handover in the owner's log would let the receiver serve before the commit, but changes the log's format and every recovery. Neither has been built.

## Test

`sim.TestBugACatalogThatFreezesAtTheCommitStallsATablet` is an expected failure.

## Cost

None.

## New clients

The promise check twice reported P44 as broken on busy cores. [Both clients had connected](../../test/promises/runs.md#20-why-p21-p44-and-p46-broke-on-busy-cores), and their first reads ran out of time in stalls that held up other clients for 13.3 and 7.35 s. The cause of those stalls is not known.

## On cores of its own

At ad33830 the promise check had [eight cores to itself](../../test/promises/runs.md#21-before-the-sixth-series-of-fixes-on-cores-of-their-own), and kept them 78 to 92% busy. It met 25 stalls of up to 3.59 s with the tiny settings, and two of up to 1.80 s with the default ones and no fault. Their cause was not established.
At 3c1eedc [three full runs](../../test/promises/runs.md#22-after-the-sixth-series-of-fixes), on 10 or 11 cores each that were 83 to 86% busy, met 12 stalls of up to 1.47 s. Five, all in part 2, were of scans alone. Their cause was not established either.
