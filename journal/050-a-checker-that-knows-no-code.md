# A checker that knows no code

## Problem

Tests written with the code share its author's blind spots. The five promises needed a check made from the documents alone,
under enough load that buffers flush, logs roll and files are collected while nodes fail.

## Options

- **Every row through a linearizability search.** It proves the most for one row, and says nothing of scans. A 30 s run writes
  up to half a million rows, most of them once, where there is no order to search for.
- **Write, then read back.** It is cheap, and misses stale reads, doubled increments and refused writes that land.
- **Both, in two tables.** A few contested rows get the search. Many write-once rows give the load, and make a scan's right
  answer a matter of comparing times.

## Choice

Both. The Bigtable calls use the bare stubs, since a stock client's retries hide what each attempt was told. Reads are also
sent to every server without waiting, since clients that wait are all stuck before a paused server's successor takes a write,
and none of their reads could then be shown to be stale.

To see it fail on a real cluster, we deleted one ledger row and a family of three contested rows behind its back, and in
another run killed a store. It named all five. The unit tests do as much with hand-made records.

The first 32 runs, of 30 to 120 s, had 510 kills, 118 kills of everything, 137 pauses, 203 SIGTERMs, 4,760 reshapes and 185
damaged disks. Among 3.4 million calls on contested rows, 26 million rows written and 208 million scanned, no answer was
wrong. Two runs were at first undecided (051), and one hid a fault of `tern check` (052).

## Wrong guesses

Unavailability was at first measured on the contested rows alone. One run reported 0.7 s and then took 10.7 s to be declared
back, so the figure now includes the waits of single-row reads of the ledger.

## Later details, as of cluster version 7

- `reshape`: Splits, moves, merges, flushes and compacts, two at a time. Only those that succeed are counted.
- `wipe`: Restarts a store, or one master of several, with an empty folder. Once a store is refilled, or a recovery waits for it, its folder is confirmed as by `tern forget-disk`.
- `rollback`: The same, with a copy of its folder taken 1 to 5 s before, while it ran. The first such storage node stays unconfirmed, and the others are confirmed once they are repaired.
- `rot`: Flips a bit in a third of a running store's files; or kills it, and also cuts files short. It spares `LABEL`.

The last three share a loop, which damages one disk and then waits for `tern check` to pass. While a master catches up from
such damage, the other masters are left alone.

With `--bucket`, the cluster keeps its sorted files there. The run does nothing to the store, but
`e2e.TestChaosOnABucket` makes it hang, lag, refuse and lose answers meanwhile.
