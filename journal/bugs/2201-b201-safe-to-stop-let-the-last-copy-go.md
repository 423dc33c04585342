# B201: safe-to-stop let the node with a file's only copy go

## How it showed

An independent test of storage replaced two of four disks, each after `--lost-after`, with slow repairs. `tern safe-to-stop` then passed for the third holder, and reads failed.

## Cause

The command looked only at the states of nodes. And a node whose volumes had gone to others stood in nowhere, so its empty folder was confirmed at once.

## Fix

The command names the node in its call for the status. The master then lists that node's volumes, and counts the files and segments with fewer than two sound copies elsewhere.
The count of repairs would not do: it is a round old, and takes in moves that risk nothing.

A folder is confirmed unattended only when no volume that is moving has a file short of three copies.

A drain had the same mistake: it called a node empty that had a `.kept` log, or one that had yet to be looked at. It now waits, and names the file.

## Test

`sim.TestBugANodeThatHasLeftItsVolumesCountsAsRefilled`, `sim.TestADrainWaitsForALogThatWasKept`, `cli.TestANodeIsSafeToStopOnlyIfTheOthersCanDoWithoutIt`.

## Cost

The command lists volumes, and can take a few seconds. A leader of 0.1.0 ignores the name, and answers as it always did.
