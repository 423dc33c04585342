# B570: the checks of expiry were loosened (K78 to K80)

## How it showed

A review listed the checks that were changed after they failed. [B520](2520-b520-a-failover-after-a-power-cut-delayed-expiry.md) has a second reader's verdicts.

## Cause

The promise check let the last cells before a power cut of all be late by the outage twice, and by 15 s more, which excused B176. No planted bug had tried the oracle's allowances for backups and for B494.

## Fix

Those cells may now be late by the outage, and by as much as a fence outlasts it. All nine tests of K79 have their first timestamps.

The promise check still allows the clocks' whole error for 70 s after a spell, as the manual does. The simulation judges that spell. The judges of P10 and P57 were not read again.

## Test

`promises.TestAPowerCutExcusesItsLastCellsOnlyOnce`. P35 held through six real power cuts of all (seed 570003, `RATE=0`). P21 and P44 broke by timeouts in that run, on a machine with ten times more work than cores.

| a bug that was planted once | the oracle |
| --- | --- |
| A backup's horizon is 3 s ahead. | caught it: a restore lacks a row |
| A move forward comes 10 s late. | caught it in B494's test, by a timestamp. 5 s passed. |
| A move is known 8 s late. | caught it there, by a server's cell and not the client's |

## Cost

None.
