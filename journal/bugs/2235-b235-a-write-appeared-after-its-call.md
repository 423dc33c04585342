# B235: a write appeared after its call had returned

## How it showed

An independent test of the clients paused the storage nodes, and cancelled a write. Another client read the old value for 3.8 s after the call had returned, and then the new one.

## Cause

A cancellation bars only an attempt that has no place in the log. One that has is invisible until it is durable.

## Fix

A server keeps its clients' writes that are under way (`tabletgroup/inflight.go`). A read waits for those of them that touch its rows, are in the log, and whose terms have ended, which is the only way for a call to return without an outcome. Relayed shares and transactions count too.

Two simpler ways were rejected. If every read waited for all that is queued, each scan would take a sync longer. If the cancellation waited, a call could outlast its deadline without bound.

## Test

`TestARowDoesNotChangeAfterItsWriteHasReturned`: puts, deletes and appends, cancelled and timed out, read by a get and a count.

`TestNoVersionComesBackWhenADeleteOutlivesItsCaller` needed a read of such a row to be answered before the disks came back, which is this bug. A first replacement let the read wait. A second reader showed that it no longer failed without the guard that it tests. It now sends its delete without terms, and is otherwise as it was.

## Cost

While a log cannot be synced, reads of the rows of given-up writes wait with it (B353). Other rows are read as before. Each write takes a lock twice more, and each read looks through the writes that are under way.
