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
