# B912: the reader of a dropped table was not told of its loss

## How it showed

The manual says to go on from the last bookmark unless the error is `ErrChangesLost`, and that dropping the table loses changes. The error was only `ErrNotFound`, so such a program would try for ever.

## Cause

Only a failed precondition was taken for the end of a stream.

## Fix

With a bookmark, the error is both.

## Test

`sim.TestABookmarkFitsOnlyItsOwnStream`.

## Cost

None.
