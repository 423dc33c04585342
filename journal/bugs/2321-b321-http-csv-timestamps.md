# B321: Some of HTTP's CSV could not be imported

## How it showed

An independent test of clients and connectors found it. Lines whose timestamps look like milliseconds or dates were refused.

## Cause

Only an export gave such a number its unit.

## Fix

Both use `rowtext.AppendTimestamp`.

## Test

`transfer.TestBugHTTPsCSVIsReadBackWithAnyTimestamp`.

## Cost

In HTTP's CSV, a timestamp outside 1973 to 2286 may end in `us`.
