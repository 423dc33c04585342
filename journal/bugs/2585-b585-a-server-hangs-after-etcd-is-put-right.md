# B585: a server that started on an old outside etcd hangs after it is put right

## How it showed

An independent test of the operator's tools started a server while an outside etcd had old data, and then put the newest data back. The server said nothing and did not serve until it was restarted (P46).

## Cause

The server's watches began at revisions of the old records, in which the storage nodes' leases then ran out. The client of etcd resumed them in the newest records, where nothing had happened to those leases.
So the server's mirror had no running storage node, and `anchorRoll` waited for two of them for ever.

## Fix

A node that has seen its masters' records refused ends its watches when it follows a timeline again. Every mirror is then read afresh, as after a compaction of etcd. An ordinary restart of the masters ends no watch.

That needs a refusal. If no node objects to the old records before the newest are back, a mirror can still keep what it read from them. That was reasoned, and not tried.

## Test

`continuity.TestBugAMirrorOutlivesTheRefusedRecordsThatItWasReadFrom`. With real processes and etcd 3.4.23, the server served within 7 s in four runs of four.

## Cost

A goroutine for each watch, and one reading of every mirror after a refusal.
