# B520: a failover just after a power cut delayed its last cells

## How it showed

`sim.TestExpiryUnderRandomClocks` failed by chance. A sweep met one failure in about 600 schedules (seed 589967837857): the masters restarted half a second after the first leader began, and a cell from before the power cut was held for 6.9 s.

## Cause

The oracle was right. The first leader had moved the time and fenced the dead servers, but would have settled their silence only at its next reading of the clocks. The next took it that they might have written until its own term began, and not until the outage ended.

## Fix

That bound is now the end of the outage, which leaders hand on as `Resumed`. A leader also reads the clocks as soon as a server has come or gone.

The oracle's earlier changes (K78, K80) were judged by a reader who wrote none of them:

| change | verdict |
| --- | --- |
| A backup may be ahead of a server's reads. | Right: P35 gives a read a second. The same change added a check by true age. |
| A failover puts off a move forward, for timestamps, and for a client's cells ([B494](2494-b494-the-oracle-and-a-move-that-is-put-off.md)). | Right, if the clocks are to be watched for 30 s. It stays. |
| Cells of a failover may wait for a leader, also under slow clocks or a lag ([B430](2430-b430-the-oracle-missed-a-failover.md)). | The first oracle was right, and all three excused [B437](2437-b437-a-cell-from-just-before-a-failover.md). They now apply only beside a server's pause. |
| The promise check's judge of P35. | Only its record was read. It allows for B176, and for 70 s after wrong clocks, and is unchanged. |

## Test

`sim.TestBugAFailoverJustAfterAPowerCutDelaysItsLastCells`.

## Cost

One field, and more readings of the clocks while servers come and go, within the same 200 calls a second.
