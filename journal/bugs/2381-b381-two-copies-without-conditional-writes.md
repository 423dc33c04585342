# B381: without conditional writes, two `copy-out`s to one place both succeeded

## How it showed

The fix of [B218](2218-b218-two-copies-in-one-place.md) left it. A test ran one copy just before another wrote its manifest, to a place that ignores `If-None-Match`. Both succeeded.

## Cause

The writer trusted a condition that the store might ignore, and reading back cannot show a write that comes later.

## Fix

The writer first writes an index again, on the condition that it is new. Only a refusal shows that the store has conditions. Otherwise, and in a `Place` without `PutNew`, it must pass a conflict detector that needs only reads and writes: 20 marks, taken in an order that depends on the backup.

Lamport's two registers would be fewer, but a loser that runs the command again could then win too.

## Test

`cli.TestBugAtMostOneBackupGetsABucketWithoutConditionalWrites`.

## Cost

Two more requests. Without conditions 20 small files more, and two copies that end together may both be refused.
