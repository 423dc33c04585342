# B203: A table was acknowledged with no saved copy of the records

## How it showed

An independent test of the known suspects stopped the three nodes that save the records, of seven. A table was made and written, and was gone after the loss of the masters.

## Cause

`files.Client.AwaitSaved` dropped its error, so that the three could not stop the cluster.

## Fix

A change, and a server's first log segment, need copies in two failure domains, or fail. Any storage node saves a copy when it is asked, so the three still cannot stop the cluster. Holding the change alone would have stopped a large cluster for good once all three were lost. Deletes accept a stand-in only for a lost node, since no vote shows their stamp.

## Test

`sim.TestBugATableIsAcknowledgedWithNoSavedCopy`, with savers that are down, lost, failing and hanging. `accidents.TestBugAcceptLossWithNoCopySinceTheCatalogWasFlushed` needed changes to go on with no copy, and now requires that they do not. Four tests that hide the copies from a recovery now let the nodes save again once the vote has ended.

## Cost

With fewer than two failure domains able to save, no table changes and no server starts a log. With three nodes, a change waits for the second quickest, where it used to give up after half a second.
