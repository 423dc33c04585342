# B172: clients stayed out though the late storage nodes agreed

## How it showed

[An earlier entry](672-b172-lost-revisions-shut-out-clients.md) has that. Two of five failure domains missed the vote on records that had lost their last revisions. They returned with no objection, and clients and servers stayed out for good.

## Cause

Only the vote itself could settle a timeline.

## Fix

A vote that late consent could settle is kept as a ballot. A storage node adds its vote before it enters the timeline, and the same rule is applied again. The result has a key of its own, since stamps are conditional on the history's.

**Given up:** if most storage nodes have restarted too, a client sees just what it would see of images of all disks, whose original may have gone on with its writes. It must refuse both. `sim.TestBugAClientStaysOutIfAllStorageNodesHaveRestartedToo` is the expected failure.
A second reader tried the nodes' addresses and the client's own last write as evidence. Images can start at the same addresses, and can lack another client's write that this one has read.

## Test

`sim.TestBugAClientStaysOutThoughTheLateStorageNodesAgree`, which was the expected failure, and `timeline.TestBugOnlySoundLateVotesSettleATimeline`.

## Cost

Two keys, a read by each storage node for each timeline, and one for each client that is refused. A ballot of over 384 KiB is not kept.
