# B60: a recovery never ended while the bucket crawled or answered 404

## How it showed

A server died while the bucket took 64 KiB a second, or while a proxy answered 404 for it. Its tablets were not served for as long as that lasted, though none of their data was in the bucket.

## Cause

A recovery used the storage nodes only while the bucket counted as away. A crawling bucket passed its one-byte probes, and a 404 counted as a success.

## Fix

A recovery writes to the storage nodes. It tries the bucket only after they have failed, and then each in turn. The compaction of a very deep tablet, which may read from the bucket, is given up after 10 s,
and the tablet serves as it is. A 404 in answer to a write is a failure, so flushes stop and `tern status` has the reason.

## Test

`TestBugBucketThatAnswers404StopsRecovery` and `TestBugBucketThatCrawlsStopsRecovery`.

## Cost

In a cluster with a bucket, what a recovery replays stays on the storage nodes, in three copies, until it is next compacted.

## Second review

The limit of 10 s was for each deep tablet, and they wait in turn. With 35 of them, and a bucket that took 2 s for each request, some took no write for over a minute: `e2e.TestBugDeepTabletsWaitForASlowBucketInTurn`.
The tablets that a server inherits together now share one limit. So with many deep tablets, some serve uncompacted though the bucket is sound.

## Third review

After one failed save on the storage nodes, the bucket's turn had no limit but that of each request, which allows 256 KiB a second.
With 25 MB in one tablet, no row could be read a minute after the nodes were sound again (`e2e.TestBugARecoveryThatFailedOnceWaitsForABucketThatCrawls`).
The limit that deep tablets share was only read.

**Fix.** From 10 s into the bucket's turn, the storage nodes are tried again every 10 s while the upload goes on. The file that is finished first goes into the catalog, and the collector deletes the other.
A limit on the bucket's turn would not do: if the nodes never mend, a slow upload is the only way to recover. `TestARecoveryEndsInASlowBucketIfTheStorageNodesNeverMend` shows that it still ends.

**Cost.** Meanwhile a save has two files open, and encodes its cells twice.

**Second review.** Nothing was found. Without the fix, the first test fails after its minute. Both tests passed once with the race detector in every process, which reported nothing.
By reading: the two attempts share only the replayed blocks, which neither changes, and only one of them is ever committed.
