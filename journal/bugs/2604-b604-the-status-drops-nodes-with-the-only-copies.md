# B604: the status drops nodes that have the only copies

## How it showed

It is what [B602](2602-b602-an-outage-in-a-drain-hid-sound-copies.md) left. While all the old nodes of a drain are off, they leave the status, and nothing says to start them.
By the code, two collections later it asks for a person, since needed files have no sound copy, but names no node.

## Cause

The status leaves out a lost node that no volume names. A volume forgets its former member once that is gone and the running nodes have nothing more to copy.

## Fix

`Volume.Former` is a list, and a node that could not be listed stays in it: see [1152](../1152-a-list-of-former-members.md).

## Test

`sim.TestBugTheStatusDropsDrainingNodesThatHaveTheOnlyCopies`, which was the expected failure, and `sim.TestADestroyedNodeLeavesTheStatusWithoutAPerson`.

## Cost

A destroyed node stays in the status until the next collection.
