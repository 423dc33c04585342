# B277: a server that could not reach the bucket kept its tablets

## How it showed

An independent test of the core cut one of four servers off from the bucket. Every scan failed until that server was killed, and the status named no need.

## Cause

The leader's rounds knew only of servers and storage nodes.

## Fix

A server reports whether its last read and its last write of the bucket failed. The leader then has up to four others try, and the server once more. One that fails where most succeed is fenced after five rounds, and shunned, as one that misses a volume is. Wrong or expired keys fare the same. If the bucket fails for all, nobody is fenced.

An independent test of the first fix found that a probe of one byte passed a link that loses large packets, and that servers with the same fault were asked as witnesses. The probe now has 9,500 bytes, its failure is remembered, and such servers are not asked. That caused two more faults. The suspect's probe had only the time that the witnesses left, so a slow bucket got a healthy server fenced. And a bucket that took no writes left no witness for reads. Now all probe at once, the suspect has half as long again, and a witness need only lack less than it does.

## Test

`accidents.TestBugAServerThatMissesTheBucketKeepsItsTablets`, and the two beside it. The slow bucket, and three servers of six, were shown only by the scripts of independent tests.

## Cost

While a bucket is away, each server that needs it causes up to five small reads and writes in each round.
