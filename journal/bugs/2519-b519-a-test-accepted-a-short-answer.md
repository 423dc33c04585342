# B519: the tablet's test against its model accepted a short answer

## How it showed

A reading of the tests listed it in K84.

## Cause

An answer may end early after a second. On a busy machine the test then left the other rows unchecked.

## Fix

It asks for the rest, as a client does, and compares the whole with the model.

## Test

`tablet.TestStoredBlocksAreSentDespiteLateRowsButNeverWithADeadCell`, and the other tests against the model. With every answer cut short, it caught a planted bug that skips a row at the cut.

## Cost

None.
