# B284: HTTP writers of the same rows stalled for seconds

## How it showed

An independent test of clients had twelve writers send 100 rows out of 1,000, over round trips of 50 ms. A quarter of the writes took over a second, and some ten.

## Cause

A write whose row has been written since its last confirmation needs another. Later redirects were held back for up to 6 s, as if a tablet were away, and the write's place at the server lapsed meanwhile.

## Fix

A redirect that a call or a place waits for goes after 5 ms, in which the write's other servers can join it. Only the others are spaced out. HTTP writes no longer share calls: with 200 simulated writers, sharing still left 34 of 2,000 writes over a second, and without it none.

## Test

`sim.TestBugHTTPWritersOfTheSameRowsStall`, which now also allows no 503.

## Cost

Each small HTTP write makes its own call to each of its servers. Not measured.
