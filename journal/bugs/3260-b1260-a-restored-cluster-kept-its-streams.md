# B1260: a restored cluster kept its streams

## How it showed

An independent test of the second site put the folders of the source's masters and storage nodes back from a snapshot, and ran `tern confirm-recovery`. The stream went on, and so did a bookmark and the follower. The replica had a row that the source never had, and lacked one that it had. A planned failover called it whole.

## Cause

Only an accepted loss ended streams. A copy that a person confirms has gone back just as well.

## Fix

The history already marks a timeline that copies of the folders have ended. A stream or a replica from before such a mark is broken, by the rule that judges an accepted loss.
Images that are put back in place leave no such mark (B33), so their streams still go on.

## Test

`accidents.TestBugAClusterThatStartsFromACopyEndsItsStreams`. The replica's side shares the rule, and has no test of its own.

## Cost

A cluster that is only moved, by copying all its folders, cannot be told from a restored one. Its streams end too, and its replicas must be copied again.
