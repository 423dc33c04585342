# B890: a creation did not say that its leader had gone

## How it showed

Creating a table of 60,000 tablets failed once in 20 tries on a busy machine: "the change may be incomplete: reading the catalog: … context canceled". Tablets of the catalog had just moved.

## Cause

A read of the catalog is tried until its context ends, so the moves were innocent. The caller had no deadline and got the answer, which leaves the end of the leader's term. The error did not say so.
The log of that run is gone. Forty more tries on six cores did not fail. One with 120,000 tablets on starved cores did, when the leader's lease ran out.

## Fix

Every call that the end of a term cuts short names the master and the reason. The outcome is still unknown. If the table had all its rows, the next leader has it served.

## Test

`sim.TestBugACreationThatOutlastsItsLeaderSaysSo` and `sim.TestACreationOutlastsAMoveOfTheCatalog`.

## Cost

None. A creation still does not outlast its leader: to send it again safely, the table's record would have to name the attempt.
