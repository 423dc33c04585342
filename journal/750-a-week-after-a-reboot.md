# A bucket's older files stay for a week after a reboot

## Problem

[B11](bugs/511-b11-a-copy-deleted-the-originals-files.md) was left with one case: an exact clone of the machines, beside a silent original, deleted the original's files within a minute.
Its entry argues that no rule ends that. But the usual clone is made of disks, has to boot, and is tried for hours while the original is off.

## Options

| option | |
| --- | --- |
| Warn unless the bucket keeps deleted versions | The loss stays the default. |
| Keep older files after a reboot until a person claims them | Deleted rows would stay for ever after every power cut. |
| Keep them for a time, by the wall clock or the store's | A clone's clock is as likely as any to be wrong. |
| Keep them for seven days of running | Chosen. |

## Choice

The key `boots` lists the boot IDs that are known to be no clone's. A master in a known boot vouches for the others, once a second. A leader that nobody has vouched for within 3 s
records a hold before it deletes anything in the bucket: the last incarnation from before the boot, and seven days. Files of those incarnations stay. Those of later ones are collected as ever,
so the cost is at most what the bucket held at the boot. The leader takes a minute off the hold for each minute that it has slept, if the hold is still what it last saw. It reads no clock.

With embedded etcd, the boundary is the start of the timeline. With an outside one, it is the last write of `boots`, so a server that started before the masters counts as old.
Earlier versions recorded no boots here, and an upgrade is often tried on a clone, so the upgrade begins a hold too.

The status shows the held bytes among its totals. As a note, it would have stopped for a week those who wait until nothing is under way.

**The limit.** Take a cluster that reboots, runs for seven days and deletes a file; and the same cluster cloned while it was off, of which only the clone runs. Or take a cluster that goes on, and a clone of its memory.
In each pair the one that runs has the same memory, disks, boot ID and answers from the bucket, so it deletes in both or in neither. That argument was reviewed in B11's entry.

One narrower gap is not covered. An original that starts a server after it was cloned, and falls silent before its next mark, has files of an incarnation that the clone takes for one of its own.

`accidents.TestBugAnExactCloneDeletesTheOriginalsFilesFromTheBucket`, an expected failure, is now two tests with the same steps. `TestACloneThatBootsKeepsTheOriginalsFiles` gives the nodes a new boot ID, and requires every file.
`TestAnExactCloneThatNeedsNoBootDeletesTheFilesOfASilentOriginal` asserts the limit. `clustertest.TestAHoldOnTheBucketCountsOnlyWhileAMasterLeads` has the end of a hold, and `TestMastersThatRebootInTurnHoldNothing` the false alarm.

## Wrong guess

That the cost is one week's garbage. Each whole reboot holds all older files anew, so a single master that reboots every few days keeps, until a claim, all files that outlived one of its boots.
To tell which of them were garbage before the boot would take a record for each file.

## Later details, as of cluster version 7

- **It is a fact of the cluster.** The first master with the flag tries each kind of request, and then records the URL in
  etcd, where servers find it. It cannot be changed or taken back, so use a host name that you control. A master that
  names another URL refuses to start; one that names none goes by the record.
  A bucket is refused if it does not list objects in the order of their names, or refuses a request of 8 MiB.
- **A running cluster can go over.** Give its servers the keys first. Old files stay on the storage nodes until they are
  merged, which `tern compact` hastens.
- **Keys** come from those variables (with `AWS_SESSION_TOKEN`), from `~/.aws/credentials` or the file that
  `AWS_SHARED_CREDENTIALS_FILE` names, and for `s3://` from the machine's role. They are never in etcd, a flag or a log.
  They need to get, put, delete and list objects, and to list and abort multipart uploads. Storage nodes need none.
  `SSL_CERT_FILE` adds an authority for `https`.
- **Clusters can share a URL.** Each keeps to a folder named by its ID, which `tern status` shows.
- **A copy of a cluster's folders deletes nothing there.** It has the same ID, and would take the other's files for garbage. So each master records its
  machine and its folder. A cluster whose masters are all in new places serves, but only leaves a notice in the bucket, which stops the original's deletes there too.
  `tern status` says so in both. Stop one for good, and run `tern confirm-recovery --claim-bucket` in the other. That is also needed once after you have moved or restored every
  master's folder, or have upgraded from a version that recorded no places and no server kept its lease meanwhile.
  After `tern recover-master`, first confirm the records without that flag, which never claims the bucket. If the cluster may be a copy, `tern status` then says so.
- **The owner leaves a new mark in the bucket** at each start and each collection. A master that finds a mark which its cluster never made refuses to start, or
  else deletes nothing there and says so. Only this protects you from a clone of whole machines that keeps their IDs, paths and network cards' addresses.
  It also leaves an objection, which stops the other's deletes until `tern confirm-recovery --claim-bucket`. The leading master looks at the mark once in each `--collect-every`, and garbage stays for three of those,
  so a cluster that is running objects in time. One that is stopped objects when it starts.
- **After every master has rebooted, the bucket's older files stay for seven days of running,** even as garbage, since the cluster may be such a clone. That is the time that the original has to start and object.
  It is counted while a master leads, and by no clock. What the cluster has written since is collected as ever, unless its server stopped before the present master led.
  Each such reboot begins the seven days again for the files that are in use. Garbage still goes within 14 days of running, however often that happens.
  An upgrade from cluster version 1 or 2 counts as such a reboot. Masters that reboot in turn hold nothing. `tern status` shows how much is held, and `tern confirm-recovery --claim-bucket` ends the wait.
  If the original comes back and refuses to start, stop the clone, delete the object `mark`, and start the original again.
  **The limit:** a clone deletes the files of an original that stays silent for those seven days, or at once if it needs no boot, as a clone of a machine's memory or a container on the same kernel. So give a clone no access to the bucket.
- **A bucket that takes no writes is not collected,** since neither a mark nor an objection would arrive. `tern status` says so. Give it room, or run `tern confirm-recovery --claim-bucket`
  if no other cluster needs its files. That lets garbage go until the next mark arrives or another master leads, so you may have to repeat it.
- **The store must show a write to the next read,** and must not lose objects: a file there has no other copy. Let no
  rule expire the folder's current objects. The files are of no use without the cluster, so copy backups out too.
- **With versioning,** a delete only hides a file, which keeps its room and can be read. Add a lifecycle rule that expires noncurrent versions and their delete markers, say after seven days,
  and add those days to the bounds on deletion. `tern status` asks for that until it sees one, so let the masters' keys read the bucket's versioning and lifecycle.
