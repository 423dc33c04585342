# B499: relayed writes were never bulk work

## How it showed

A review of the design found it by reading. On a saturated machine, deliveries to a flooded table never waited.

## Cause

`WriteShares` always counted as interactive.

## Fix

It calls `scheduleWrite`, as `Write` does, but waits 100 ms at most, so that the relay still hears from it. That wait would have held up all tables' writers, so a relay now answers each table's writers by themselves.

## Test

`tabletgroup.TestRelayedWritesToAFloodedTableAreBulkWork`, `sim.TestOneTablesDeliveriesHoldUpNoOtherTablesWriters`.

## Cost

On full cores, wide batches to a flooded table are slower while other tables are read. That was not measured.
