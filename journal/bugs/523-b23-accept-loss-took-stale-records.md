# B23: An accepted loss did not wait for the nodes with the latest records

## How it showed

The cluster had grown since the folder, and newer storage nodes saved the records. They voted two seconds after the others. The master had by then taken a former member's stale copy, and a table was gone.

## Cause

The vote ended as soon as the nodes that the folder knew had voted.

## Fix

It now lasts until no vote has come for 3 s. The records that the master is about to take then name their own voters: most of their failure domains must
have voted, and two of the three nodes that save the records. A stale copy names the successors of its node, so the master waits for those. `tern forget-store` ends that wait.

## Test

`accidents.TestBugAcceptLossDoesNotWaitForNewerStores` and `registry.TestARecoveryWaitsForTheNodesThatTheCopyNames`.

## Cost

Every accepted loss takes 3 s, and one that lacks two of those three nodes waits for them or for a person.

## Second review

Its accident passed again. The timeline test that now waits `minorityWait` checks what it did before, and a new case checks the wait. Two stale copies that vote are believed: see [B107](607-b107-a-recovery-revived-revoked-tokens.md).

On real processes, the saved records moved twice after the folder was copied, from three nodes to three others and to a third three. The groups then started 10 s apart, the oldest first.
The master named the missing nodes each time, waited for them, and lost no row.
