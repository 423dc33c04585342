# B585: a server that started on an old outside etcd hangs after it is put right

## How it showed

An independent test of the operator's tools started a server while an outside etcd had old data, and then put the newest data back. The server said nothing and did not serve until it was restarted (P46).

## Cause

Not found. It waits in `anchorRoll`, for `AwaitSaved`. The test did not raise etcd's revision.

## Fix

None has been tried.

## Test

None yet.

## Cost

None.
