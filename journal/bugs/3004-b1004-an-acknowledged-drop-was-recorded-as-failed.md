# B1004: an acknowledged drop was recorded as failed

## How it showed

Schedule 20 of `TestErasureSchedules` failed in the control of the mutants. `tern table drops` said for good that a drop had failed which its caller was told had succeeded. The rows were gone.

The same run found that seeds no longer repeated: the collector kept its purges in a `sync.Map` whose keys were pointers, so their order followed their addresses.
Twelve runs of one schedule gave three traces. With a slice, eight gave one.

## Cause

The master saves a drop's record before it drops the rows, and again when it has. It ignored a failure of the second save, since it would try again later.
If it lost its lease first, the next leader read the first record.

## Fix

Such a drop ends as unknown, and says that it should be repeated.

## Test

`TestBugADropIsAcknowledgedOnlyOnceItsRecordIsComplete`.

## Cost

A drop whose master loses etcd halfway has to be sent again, although its rows are gone.
