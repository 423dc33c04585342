# B252: A running client followed an older image of the cluster

## How it showed

An independent test of the known suspects put all disks of a cluster with an outside etcd back by 0.7 s. A client that had read a new value read the old one.

## Cause

Not, as first thought, that the client looks only once a second: it has a mark for each log that it has read. A node skipped the check of those marks if it had followed the client's timeline itself. The image's servers do that until its master starts.

## Fix

A node skips the check only if a master of that timeline has published the time since the node joined it. Two more gaps are closed: a log whose server joined after the image counts as lacking, and a dead server's log is waited for however long its seal takes.

## Test

`continuity.TestBugANodeOfAnImageVouchesForWritesThatItLacks`. `TestALogThatStaysOpenHidesNoShortOne` now also requires the wait for a dead server's log.

## Cost

After a restart of the masters, a running client that has used a log which cannot be sealed waits for all its rows, where it gave up the check after 20 s.
