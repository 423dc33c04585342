# B509: --timestamp replaced a file's times

## How it showed

An independent test of clients gave `--key '{device}' --timestamp T` for a line with an empty time. Every line got that time, so an old reading replaced a newer one.

## Cause

The flag implied `--time none`, though its help speaks of cells that have none.

## Fix

Either may be meant, so a file with a field for the time is refused, and the message names `--time none`.

## Test

`ingest.TestBugTimestampReplacesNoTimeOfAFileUnasked`.

## Cost

One more flag for those who mean it.
