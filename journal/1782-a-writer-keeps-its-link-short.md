# A writer keeps the queue on its link short

## Problem

A share lasts 500 ms. A backlog left as 16 calls of 128 KiB for each relay, so on a slow link nearly all shares ran out on the way, and were sent again for ever ([B1273](bugs/3273-b1273-copies-of-shares-keep-a-link-full.md)).

## Options

All are one bound on the bytes that have had no first answer, from any relay. There is none until an answer is late or missing. They ran in the simulation, on a link that the load fills to two thirds.

| the rule | a cut of 1 s | of 3 s | of 1 s, 100 ms away |
| --- | --- | --- | --- |
| Scale the bytes that were ahead of a call by its time. Lift the bound after 2 s without use. | clears | 3 runs of 4 collapse | never catches up |
| The same, never lifted, in calls of a quarter of the bound | 1 run of 8 collapses | 5 of 8 | clears |
| **Scale the bytes that were answered during the call. At most double in a round trip.** | the longest batch of 50 runs takes 3.1 s | of 100 runs, 8.2 s | of 50 runs, 3.3 s |

The backlog of 3 s takes the link 6 s to clear, and the newest batches go first.

## Choice

The last: `client/uplink.go`. It aims at 150 ms more than the quickest answer, and cuts at 250 ms more. In between it grows by an eighth in each round trip, so a writer whose answers are slow for other reasons is not held down.
A silent call gives its bytes back after 400 ms, so a dead relay does not delay the turn to the next. A writer that has never had a late answer sends as before.

Two rules came later. A call is cut no smaller than 8 KiB, lest an overloaded relay get more calls for the same rows. With 16 KiB the distant writer fell behind again.
And a late answer cuts nothing if a later call was answered in time. At full size, with one slow relay of twenty, batches had waited at their clients for 83 ms of a p99 of 315. By reading, that relay had halved their bounds.

Copies stay outside the bound. There are at most three of each share before all relays count as silent, and they proved too few to matter.

## Wrong guesses

- That an idle bound could be lifted. A cut is just such an idle time, and the whole backlog then left at once.
- That the bytes ahead of a call show the link's speed. Most of them have already left, so one prompt answer raised the bound ten times, and the next burst ran out.
- That one call could take the whole bound. The link then idles for each round trip, which a distant writer cannot afford.
