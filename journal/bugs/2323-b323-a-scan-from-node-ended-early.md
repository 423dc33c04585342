# B323: a scan by Google's Node client ended early with no error

## How it showed

An independent test of the connectors scanned with a timeout that ran out. 8 to 14 of 60 scans ended after a part of the rows, as if that were all.

## Cause

If the deadline passed within a response, the gateway reset the stream with `CANCEL`. That client takes the code for the scan's end.

## Fix

A torn stream is reset with `INTERNAL_ERROR`.

## Test

`TestACallThatEndsWithinAMessageIsNotCalledCancelled`.

## Cost

A caller whose own timer is late sees `INTERNAL` in place of `CANCELLED`.
