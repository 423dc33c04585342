# B257: a look-up of a negative number of tablets ended the server

## How it showed

An independent test of limits and rights sent `locate` with a stretch and `Ahead: -2`, with a token that may only read. The catalog's server panicked.

## Cause

`Ahead` sized a slice unchecked. The fuzzers flipped single bits of a sample that had no stretch, so they never came there.

## Fix

`locate` refuses it.

## Test

`TestALookUpOfANegativeNumberOfTabletsIsRefused`. For the whole kind, `TestNoExtremeRequestEndsANode` gives extreme values to every field of the clients' requests, by reflection, so a new field joins by itself. It does not reach the masters' handlers.

## Cost

None.
