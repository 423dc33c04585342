# B734: a value that only InfluxDB's `#default` had was dropped in silence

## How it showed

A file had `#default,_result,,,0,,,eu`, and a line that left its value and its region to that. The import stored neither, and exited with 0.

## Cause

The fix of B662 passed over the line.

## Fix

A line that leaves a field to the latest `#default` is bad. `result` is exempt: it names the query, and InfluxDB leaves it empty in every line.

To fill the values in would be better, but chunks are parsed side by side, and a chunk does not know its table's annotations. To refuse the `#default` line itself would refuse the empty tables of real exports, which have their tags there and no lines.

## Test

`transfer.TestBugAValueThatOnlyInfluxDBsDefaultsHaveIsNotDroppedInSilence`, three of whose four files were stored without the fix.

## Cost

None for an export that has its values in its lines.
