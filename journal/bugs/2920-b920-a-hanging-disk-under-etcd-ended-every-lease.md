# B920: a disk that hung under etcd ended every lease

## How it showed

Three clusters shared a disk that hung for about a minute. Then each had all or most of its servers fenced: "it was still answering, but gave up its lease or could not renew it".
With the three masters' folders on a file system that was frozen for 6 s, and again for 10, all 12 servers were fenced each time. 4.5 s did no harm.

## Cause

etcd's leader renews no lease while its Raft waits for a sync, nor one that a follower passes on while its database does. The leases run out meanwhile.
If the others' disks hang too, or only its database, nobody is elected in its place, and it revokes them when the disk is back. It handed over only after its process had stood still.

## Fix

The leader reads through Raft twice a second. If a read takes 2.5 s it hands over, at once and again when the read ends. Raft drops its proposals meanwhile, and a new leader starts the leases afresh.
After the same freezes no server was fenced, also with one of the three masters down. A lone master has nobody to hand over to.

## Test

`embedded.TestALeaderWhoseDiskHangsHandsOver`, which fails after a minute without the fix.

## Cost

Two reads a second, and an election after each hang.
