# B1017: a replica applied a large write in parts

## How it showed

The manual said that a batch of the log with over 100,000 changes to one row is applied in parts. [The check of the second site](../1545-the-check-of-the-second-site.md) asked whether a reader could then see a row that never was.
It could: the follower cut the net effect at the 100,000th mutation, in the middle of a write. One write of 50,001 additions was enough, since each total is deleted and added. A promotion at that moment kept the half for good.
The two writes were seen in a unit test. A reader that polled real processes did not hit the moment between them.

## Cause

A follower was held to the limit that Bigtable sets its users, though it must write at once what the source took in several writes.

## Fix

A follower's request with a single entry may have any number of mutations. The limit of 256 MiB still bounds it, and a row that gets more than that from one batch is still applied in parts. Since [entry 1570](../1570-a-replica-with-gaps-refuses-reads.md) nobody can read it meanwhile.

## Test

`replica.TestBugALargeWriteToOneRowStaysOneWrite`, and `sim.TestARowWithMoreChangesThanOneWriteTakesIsFollowed`.

## Cost

None.

## The rest: copies of such a row

A backup that had already begun, an off-site point, and a replica of the replica could each take half of the row.

| option | |
| --- | --- |
| Write the row at once. | No frame or log record can hold it. |
| Leave the table out of the point. | A site that is founded from that point would lack a table that earlier points had. |
| Give the point the table as the last point had it. | It is the cure for B513 too, and a redesign of points. |
| Give the copy up (chosen). | The table's record has the last version at which it was partial. A backup or a round that began before that fails, and says why. |

So if a follower dies within such a window, all points of that site wait until it is back or the table is promoted. A follower now refuses a source that is itself a replica, which no page had offered.

`sim.TestBugNoBackupAndNoPointHasARowThatIsWrittenInParts` shows that both copies succeeded during the gap, and now fail. It does not catch the half itself, since the follower sends both parts in one call. `TestBugAReplicaCannotBeFollowed` has the third case.
