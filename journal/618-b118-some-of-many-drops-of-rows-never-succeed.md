# B118: Some of many drops of rows never succeed

## How it showed

In run 75002 of the [promise check](../e2e/promises/runs.md), three long faults in a row left 118 drops of rows waiting at the master. Between the faults one to three a second succeeded,
and their number did not fall. Two callers, who repeated their drops with deadlines of at most 10 s, failed for three minutes. No row was lost, and no answer was wrong.

## Cause

A tablet takes one drop at a time, and then rests for nine times as long as it stood still, up to a second. So it takes only one to three a second on a busy machine. The drops that wait are in no order:
each asks again after a delay, and the first to arrive after the rest wins. A caller can lose every time. [The known issues](../README.md#known-issues) have a like case as B83.

The check begins up to 2.7 drops a second in one table, repeats each until it succeeds, and lets up to 200 wait. That is about as many as succeeded, which would explain why the backlog stayed.

The waiting calls need not have been abandoned ones. A master ends a call when its deadline passes or its caller hangs up, and in the simulation it gave no order from a second after the callers had gone.

The simulation shows no regression. It had 40 callers of one tablet, for a minute, and was run three times at each commit:

| | drops that succeeded | callers with no success | orders to the server |
| --- | --- | --- | --- |
| 7b6468c | 73 to 75 | 5 to 8 | 93,000 to 96,000 |
| with the fixes of B2, B40, B74 and B111 | 74 to 75 | 6 to 7 | 92,000 to 95,000 |

The two commits were not compared on real processes under the same faults.

## Fix

None was tried. A queue at the master would make the drops fair, but callers with short deadlines would still fail, and a drop that waits for a dead server must not hold up those of other tablets.
To clear a backlog, a tablet would have to commit all its waiting drops at once, which changes how tickets and epochs void a late drop.

To avoid it, send a table one drop at a time, with a long deadline. For many small ranges, delete the rows by writes.

## Test

`sim.TestBugSomeOfManyDropsOfRowsNeverSucceed`, an expected failure.

## Cost

None, since nothing was changed.
