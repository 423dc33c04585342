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
