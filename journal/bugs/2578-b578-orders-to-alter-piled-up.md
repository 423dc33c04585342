# B578: orders to alter a busy tablet piled up

## How it showed

In an independent test of the core, tablets were unserved for 110 s, and four servers each had 1,000 to 1,700 orders to alter queued.

## Cause

Each search of the assigner sent another order to the tablets that were behind their table's definition.

That was the first guess for the whole queue, but the master's stacks had only seven such orders outstanding, and 34 descriptions of the table were waiting for theirs. So nearly all had lost their callers, which is B556: the run's programs lacked its fix. What kept the tablets locked was [B581](2581-b581-a-queued-split-of-the-catalog.md).

## Fix

The assigner has at most one order outstanding for each table and server. A description still sends its own, which ends with its call.

## Test

`sim.TestBugEverySearchOrdersABusyTabletToAlterAgain`.

## Cost

None.
