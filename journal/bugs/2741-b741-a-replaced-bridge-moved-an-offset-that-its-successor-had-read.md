# B741: a replaced bridge moved an offset that its successor had read

## How it showed

By reading, and then in a test that holds the first bridge. A copy could take the later offset while the successor wrote an earlier draft over its correction.

## Cause

The fence began with the successor's first write, which came after its read.

## Fix

The successor first deletes a column that the offset's row never has. That is a write to the row, so the predecessor's commit is refused from then on.

## Test

`ingest.TestBugAReplacedBridgeMovesNoOffsetThatItsSuccessorHasRead`.

## Cost

One write in each rebalance.
