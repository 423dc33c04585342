# B349: A limit on versions wiped history beyond its sample

## How it showed

An independent test of the fixes to imports suspected it from the code. Behind 100,000 single cells, a column lost its versions without `--force`.

## Cause

The fix of B228 took the end of its sample for the end of the table.

## Fix

A sample that settles nothing refuses the rule.

## Test

`e2e.TestBugAVersionLimitNeedsForceIfItsSampleSettlesNothing`.

## Cost

In a larger family every stricter limit on versions needs `--force`.
