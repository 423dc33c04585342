# B384: a clone deleted a file of its original whose number was near its own

## How it showed

It was K17, known from [a review](../791-the-check-of-imports-and-clones.md). A test put a file into the bucket, with the ID of a clone's server and a Seq 1,000 below that server's. The clone deleted it during the hold.

## Cause

Any Seq within 2^28 of a server's next passed for one of its own.

## Fix

A server also tells its first Seq, and only the names from that to its next are exempt from the hold. Two servers can still draw the same names, with a chance of their files' count in 2^48.

## Test

`clustertest.TestACloneKeepsTheFilesOfServersThatItsOriginalStartedLater`, which now has that file too.

## Cost

An optional field. Garbage of a 0.1.0 server, and what a server wrote in the last round of its life, waits for the end of the hold.
