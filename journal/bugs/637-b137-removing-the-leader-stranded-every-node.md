# B137: removing the leading master stranded every node

## How it showed

A second master joined a lone one, and `tern remove-master` was given for the first at once. It took 0.1 s. The server and all storage nodes then knew only the address of the master that was gone, and nothing was served until they were restarted with another.
The test of [B83](583-b83-lesser-stops.md)'s stranded node had met this too, and had put it down to its one frozen server.

## Cause

The removal of a master that runs waits 6 s, so that every node has heard of the others. But a leader first resigns, and for a second it then has no lease. Its successor took it to be down, and did not wait.

## Fix

A leader removes no master in the first 6 s of its term.

## Test

`accidents.TestBugRemovingTheLeaderAtOnceStrandsEveryNode` failed 2 of 2 times before.

## Cost

Just after an election, the removal of a master that is down takes up to 6 s longer.
