# B347: `{device}-{time}` refused `truck-7`

## How it showed

An independent test of the fixes to imports found it. The advised `{device:text}` gave padded names other keys. A running bridge would have set all its messages aside, and another each binary key with the separator's byte.

## Cause

The fix of B242 checked every separator and every value.

## Fix

Before fields of fixed width, where no two records can share a key, it checks neither binary values nor the signs that ordinary names have.

## Test

`mapping.TestBugOrdinaryNamesAndBinaryKeysMayContainTheSeparatorBeforeATime`. A row of `mapping.TestBugNoNameRunsIntoAnothersPrefix` has a bar in place of its hyphen.

## Cost

With such a separator, the prefix `truck-` has the rows of `truck-7`, as in 0.1.0.
