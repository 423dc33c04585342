# B95: One connection to the catalog that stood still stopped a tablet for 5 s

## How it showed

In the simulation, one message was held up: the catalog write of a tablet that was paused for a move, a drop or a change of rule. The catalog answered all other calls at once, and the tablet's writes waited 5.2 s.

## Cause

A node waited 5 s for one attempt at a commit, and [traces](../289-a-call-that-stands-still.md) are only for clients' calls.

## Fix

A swap may be sent twice, since the catalog knows a change that it has already made. One that has had no answer for 0.3 s is also sent on another connection, and the first reply counts (`catalog/hedge.go`).
The pair counts as refused only if both were.

A shorter timeout would give up on a catalog that is merely slow, again and again.

## Test

`sim.TestBugOneStillConnectionToTheCatalogStopsATablet` and `sim.TestBugOneStuckConnectionPausesATablet`.

## Cost

A slow catalog gets up to four more calls at a time from each node. If both connections stand still, or four other commits of that node are slow too, the wait is as long as before. Speed: not measured.

## Second review

Both tests were run again. By reading, the second call is no different from the repeat that `Commit` has always made, and a pair of which one may have landed is never taken for refused. Nothing was changed.

In the simulation, each of the first four swaps of the owner and of the receiver, and each of the catalog's first four answers, was held up for 8 s in a move, a merge and a drop. Where there was such a message, the tablet was moved twice
more before it arrived. No request waited a second, and no increment was lost or repeated.
