# B594: a bridge's warning printed Go structs

## How it showed

A check of the manual saw it with a table of letters that 0.1.0 had made.

## Cause

The rules were logged as values.

## Fix

The warning gives the two age limits, which are what differs.

## Test

`bridge.TestBugTheWarningOfRulesPrintsStructs`.

## Cost

None.
