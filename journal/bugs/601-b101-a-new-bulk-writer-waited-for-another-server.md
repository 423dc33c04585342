# B101: a new bulk writer's rows waited for another server

## How it showed

A new client's bulk writer wrote the same two rows again and again. While one row's server stood still for 10 s, the other's got 1 of its 100 writes.

## Cause

Rows whose server was not yet known shared one batch, and each later write to such a row waited until the whole of that batch was done.

## Fix

A write whose server is not known, and each later write to its row, waits in one list (`unplaced`). One goroutine looks their servers up, and moves each write to its server's batch, in order.
Rows that it cannot find stay, and fail when a write would have given up. `Add` itself never waits for the catalog.

A first fix had `Add` look the server up, for at most 0.5 s. Beyond that, rows of unknown servers still shared a batch.

## Test

`TestBugColdBulkWriterWaitsForAnotherServer` and `TestBugColdBulkWriterWaitsForAnotherServerIfTheCatalogIsSlow`. The second counted calls, and now counts the writes that have been applied: those that wait for the catalog share a call.
`TestRowsThatWaitForTheCatalogKeepTheirOrder` adds writes while the first are being placed.

## Cost

Such a write is copied once more, and again in each round in which it is not found. While some rows have no server, a row whose tablet is merely unknown may wait for the next round, up to 0.5 s,
or for a look-up that times out. Speed: not measured.

## Second review

`TestABulkWriterThatFindsNoServerReportsEachWriteOnce` tries the way out, with a full writer: a catalog that is dead or hangs, a tablet with no owner, and a context that ends. Each write was applied or reported as refused, once,
and nothing hung. The changed test is as strict: it still needs all 100 writes within the 10 s, and they must now have been applied and not only sent.
