# B101: a new bulk writer's rows waited for another server

## How it showed

A new client's bulk writer wrote the same two rows again and again. While one row's server stood still for 10 s, the other's got 1 of its 100 writes.

## Cause

Rows whose server was not yet known shared one batch, and each later write to such a row waited until the whole of that batch was done.

## Fix

`Add` looks an unknown server up before it chooses the batch. One look-up brings many tablets. So that a slow catalog or an unserved tablet does not stop the caller, look-ups get at most 0.5 s on end and a twentieth of the time.
Beyond that, as in the first seconds on a table of a million tablets, rows of unknown servers still share a batch.

## Test

`TestBugColdBulkWriterWaitsForAnotherServer`. `TestBugColdBulkWriterWaitsForAnotherServerIfTheCatalogIsSlow` shows the part that is left, as an expected failure.

## Cost

`Add` can wait for up to 0.5 s for the catalog, and loses up to a twentieth of its time while tablets are unknown or unserved (not measured).

## Second review

The change was read for waits without end, and its test was run under the race detector. Nothing was found.
