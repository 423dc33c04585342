# B602: an outage during a drain hid sound copies

## How it showed

An independent test of the operator's tools drained three old storage nodes onto new ones, and turned the old ones off for 25 s. With every node back, scans failed with "has no copy" until the copying had ended.
So they did if two old nodes were restarted in turn, and the third then died. No row was lost. 0.1.0 has the bug too.

## Cause

A draining node that stops is replaced at once, even while the volume's last new member is still empty. A volume's record has room for one former member, and readers ask nobody else.
That one is cleared too if it is gone and no listed node has a file that the members lack. Repairs went on, since they copy from any node that has a file. `--lost-after` can lead to the same without a drain.

## Fix

Each round, a node that has left a volume becomes its former member again if it has a file that no member has (`replication/former.go`). It displaces only one that is gone, or that has no such file which it lacks, so nothing readable becomes unreadable.
That is done also while the volume's repairs are under way, which can be for hours. Nothing changes in what is copied or deleted.

The other way was to replace no second member until the first is filled. But the record does not say which members are new, so that would also leave a volume's last copy without repair.

If such files are spread over several nodes that have left, and none has them all, readers turn to one at a time, and the other files wait for their repair. [B604](2604-b604-the-status-drops-nodes-with-the-only-copies.md) is open.

## Test

`sim.TestBugAnOutageOfDrainingNodesHidesTheirCopies`. Three of its four cases fail without the fix. The tester's three scripts now read all rows.

## Cost

A volume that is being repaired is listed once a round while a node outside it has some of its files.
