# B236: A refused forget-store acted all the same

## How it showed

An independent test of disks gave `forget-store` for a running node to masters that waited. It failed, but ended the wait, and old rows were read.

## Cause

The waiting master cast the node's consent unchecked, and left the judgement to the next leader. A command that did not end the wait timed out, and counted too.

## Fix

The waiting master judges the order, writes it as the node's vote, and answers. The write that confirms the timeline also declares the node lost.

## Test

`accidents.TestBugWaitingMastersActOnARefusedOrderAndRefuseTheRightOne` and `accidents.TestBugAnOrderThatLeavesTheMastersWaitingFailsButCounts`.

## Cost

A vote has the node's address. Masters that restart before the vote ends ask for the order again.
