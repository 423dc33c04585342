# B24: an accepted loss of the catalog's log cost healthy servers their writes

## How it showed

After `tern accept-loss` had cut the catalog's log, a healthy server acknowledged a write, then forgot its tablet and trimmed its log. If the lost commit was a move, all that the receiver had acknowledged was lost too.

## Cause

The catalog's rows went back, and nobody told the servers. A lane took every conflict to mean that its table was dropped or that it was fenced, and checked neither.

## Fix

- Before the end of a catalog's log is recorded at a loss, the master asks every running server for its rows in that part of the catalog, and then fences them all. So nothing is acknowledged afterwards on the strength of a lost commit.
- Once the catalog is served, the master puts back the rows that are later than the catalog's. Until then it assigns no tablet and deletes no file.
- A lane that meets a conflict in a table that is not being dropped ends, and keeps its log.

**What is left.** If a server that made a lost commit dies before the loss is accepted, or the master dies before it has put the rows back, the tablet goes back to the catalog's row.
The writes that rested on that commit are lost, though they may be on sound disks. None that is acknowledged after the acceptance is.
A fix would have each server write its commits to its own log too, which is a new format; that was not tried.

## Test

`sim.TestBugAnAcceptedLossOfTheCatalogsLogStrandsLiveTablets` and `sim.TestBugAnAcceptedLossOfTheCatalogsLogKeepsWhatServersHold`. `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersClaim` is an expected failure.

## Cost

Such an acceptance makes every server join again, and every tablet is recovered; not measured. There is one new call, `control.Held`. An older server cannot answer it, and is only fenced.
