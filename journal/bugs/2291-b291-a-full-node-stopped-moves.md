# B291: a full node that lacked files stopped moves and drains

## How it showed

An independent test of storage added nodes to a full cluster, as the status advised. They stayed empty, and two drains waited for each other.

## Cause

A move ended only once every member had every file, and a volume has one move at a time.

## Fix

A move also ends if two members on confirmed folders have each file, and the third is full, lost, or keeps refusing it. The former member's copy is still deleted only once there are three others.
A volume with no former member can now lack copies after a move, so `--replaceable-disks` waits for every volume that is being rebuilt.

## Test

`sim.TestBugAFullNodeThatLacksFilesStopsDrains`.

## Cost

While a node is down or lacks copies, no other node's new folder is confirmed by itself.
