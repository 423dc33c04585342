# B253: samples counted a slow server's rows as none

## How it showed

An independent test of suspected faults paused a server for 3 s. `SampleRowKeys` gave its table 0 bytes, with no error.

## Cause

A failed call counted as no bytes. So did a tablet with no owner, one that was being recovered, a new process at a dead owner's address, and a flush between the two questions.

## Fix

The call is retried like a read until every tablet's own owner has answered, and the files are looked up afterwards.

## Test

`TestSizesCountTheRowsOfAServerThatIsSlowOrDies`.

## Cost

It waits while a tablet is not served, and lists the tablets twice. Rows that are flushed meanwhile may count twice in the estimate.
