# B419: One compressed Kafka batch took a bridge past its memory

## How it showed

The fix of B267 recorded it as left.

## Cause

A batch could swell to 2 GiB, and each of its records takes a struct.

## Fix

A batch may take 128 MiB, and its records' structs as much again. At a larger one the bridge exits and names its offset. The client cannot take a batch in pieces, so `--max-batch-mib` lets it through.

## Test

`ingest.TestBugABatchThatWouldSwellPastTheBridgesMemoryIsRefusedAndStays` and `kafka.TestBugABatchOfCountlessEmptyRecordsIsRefused`.

## Cost

Such a batch needs a person.
