# B1330: Storage nodes that missed a vote competed for the ballot

## How it showed

A cold start of 203 processes on five cores, in which 54 of 80 storage nodes came up after the vote's 3 s. They made 328 writes of the ballot, and the last entered the timeline 9 s after the vote.
Nothing was lost or wrong. By reading, 397 nodes have a ballot of about 90 KB, and the tries grow with the square of those that are late.

## Cause

A late node added its vote to the one key that has the ballot, if that was unchanged. Of all that tried together one succeeded, and a node cannot enter the timeline before it has.

## Fix

A late vote has a key of its own, under `votes/`. The node then counts the ballot and those keys together, so the last to vote counts all.

## Test

`continuity.TestBugStorageNodesThatMissAVoteCompeteForTheBallot`: thirty nodes that vote together all enter at their first check, and settle the timeline only if they ran on.

## Cost

One more listing for each late node. A storage node of 0.2.0 still writes to the ballot, and does not count the new keys. If such a node votes last, the timeline may stay unsettled, which only keeps more in doubt.
