# B231: a resumed `copy-in` counted rows that had been dropped

## How it showed

An independent test of deletions dropped the rows of a half-loaded draft. The same command then reported 1,000 cells, and the table had 500.

## Cause

The ledger said which pieces had been written, and that was taken for their being there.

## Fix

The ledger has a digest of each piece's cells. The draft's backup is read through before it is restored, and if the digests differ the job begins again.
A record of drops was rejected, since it would miss deletes, overwrites and accepted losses. The check replaces that of the draft's ID.

## Test

`archive.TestBugAResumedCopyInMendsItsDraft`.

## Cost

`copy-in` reads the table once, and after a kill does that from the start. A job that an earlier version began is loaded again.
