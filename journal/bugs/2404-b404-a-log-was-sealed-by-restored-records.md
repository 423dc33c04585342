# B404: a log was recovered by the records of a restored etcd

## How it showed

It was K10, known from reading. In a simulation, a restore lost a log's roll, and the server restarted before the storage nodes had looked at the records. Its tablet came back without an acknowledged write.

## Cause

A seal took the last segment in the records for the log's last. The storage nodes knew better, but objected only once they reached etcd.

## Fix

A node answers a fence with its last stamp, and the answer counts only if the records have that. A writer that moves to other nodes also hands the roll's stamp to the former ones, which are those that such a seal asks.

It does not wait for them. So they can still lack the stamp if they miss both the writer and etcd from the roll until the seal. To look for later segments on all nodes, as after an accepted loss, would make every recovery wait for each silent node.

## Test

`sim.TestBugNoLogIsRecoveredByRestoredRecords`, `sim.TestBugNoLogIsRecoveredByRestoredRecordsAmongManyNodes`.

## Cost

An optional field, a read of etcd for each answer to a fence, and up to three more calls in the background of a roll.
