# B316: a binary header with joined values was refused

## How it showed

An independent test of limits and rights found it. A call with `x-trace-bin: YWJj,ZGVm` ended with `INTERNAL`.

## Cause

The whole value was decoded as base64, though a proxy may join values with commas.

## Fix

Each value is checked by itself.

## Test

`TestABinaryHeaderMayHaveSeveralValues`.

## Cost

None.
