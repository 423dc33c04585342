# B27: a batch's writes to one row were applied out of order while the time was in doubt

## How it showed

While the cluster did not know the time, a batch put a row with the server's time and then deleted it. Both were acknowledged, and the row was there.

## Cause

The server refused the put as busy, and applied the delete. The client sent the put again, so it landed last. Every other retryable refusal is for a whole tablet, and so for all of a row's entries.

## Fix

Once an entry is put off for the time, the later entries of that row in the call are refused with it.

## Test

`sim.TestBugRowOrderInTimeDoubt`.

## Cost

Those later entries wait too. Nothing else changes unless the time is in doubt; not measured.

## Second review

In the simulation, a put with the server's time and a later delete of its row were sent while the time was in doubt: 40 MiB apart in one batch, behind an addition that locks the row, beside
other callers' writes, and with 120,000 such puts. The row was gone each time.
