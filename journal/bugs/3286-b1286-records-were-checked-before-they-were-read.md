# B1286: a table was denied by records that were restored during the call

## How it showed

By reading, in a search for what is left of K10, and then in the simulation: a description, a flush and a list each denied an acknowledged table. It was not tried on real processes.

## Cause

A node had the storage nodes vouch for its records, and read them afterwards (B451). A read can wait while etcd is away, and be answered by the restored one.

## Fix

`Describe` checks after its read. The leader checks once more before it says "not found", or lists tables, backups or tokens.

## Test

`sim.TestBugNoTableIsDeniedByRecordsThatAreRestoredDuringTheCall`.

## Cost

One more round to the storage nodes and etcd for each such answer of the leader.
