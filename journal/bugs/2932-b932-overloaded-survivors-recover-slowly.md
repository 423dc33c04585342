# B932: overloaded survivors recover slowly

## How it showed

In the promise check's seeds 120002 and 120005, a server was killed in a surge. The three survivors shared one core, with tablets of 1 MiB and four change streams.
A minute into the fault, which is 50 s after the kill and 40 s after the surge, the status counted 29 and 15 tablets as not served, and the probe had never passed (P10). They were served within 10 s of getting their cores back.

With the default settings the probe passed 0.4 to 14.5 s after the surge, in five such faults. Nothing was lost in any.

## Cause

There were two. The master's search for orphans asked for one table after another, and a replay had half a millisecond for each turn, however long a turn took.

The check's ordinary traffic alone still overloaded that core: a third of its writes failed. P10 is for machines that can carry the load, but a recovery should go before other work.
The master began the dead server's second log 10 and 24 s after its first, where it takes 0.6 s in a calm. Look-ups in the catalog took up to 2 s meanwhile.

## Fix

[1621](../1621-a-recovery-on-full-cores.md).

## Test

`sim.TestBugARecoveryAmongSlowSurvivorsWaitsForEachTableInTurn` and `workclass.TestAwaitedWorkGetsHalfOfTheTimeHoweverLongOthersKeepItsCore`. On real processes, `PART=7 ONLY=killed STREAMS=1 RATE=5000 test/promises/run`.

## Cost

On full cores the survivors' own requests get less while the replay lasts.
