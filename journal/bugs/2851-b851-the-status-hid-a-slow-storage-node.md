# B851: the status hid a slow storage node

## How it showed

With syncs of 2 s every server avoided one node, so new data had two copies, and the status said that nothing needed a person. With syncs of 20 s the node went from failing to "the disk works again" and back, while nothing changed.

## Cause

Only each server knew whom it avoided. And a node ended the failure of a hung disk as soon as the sync returned, however late.

## Fix

A server's report names the nodes that it has suspected for 10 s, and the status names those that two servers do. A node ends a failure only after a sync of under a second.

The first fix failed its test on 21 seeds of 80, for two reasons. A slow disk passes a probe now and then, and no log came back to find it slow again: servers now go on probing until ten seconds have had no failure.
And servers left out a node that called its own disk failing, so nothing named it between that note's end and their next report: the master now leaves it out. Then 60 of 60 seeds passed.

## Test

`sim.TestTheStatusNamesAStorageNodeForAsLongAsItIsSlow`, with syncs of 2.5, 7 and 20 s.

## Cost

A disk that has once hung, and whose syncs then take over a second, stays failing, and is in time replaced. A node with syncs of under 2 s is not avoided, and so not named: `TernDiskSlow` is for that.
