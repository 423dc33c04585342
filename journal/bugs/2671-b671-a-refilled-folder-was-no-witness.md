# B671: a refilled folder was no witness

## How it showed

By reading, and then in the simulation. Of four storage nodes one had a new, unconfirmed disk. A later crash that cost another disk waited for a person.

## Cause

No log named a witness on an unconfirmed folder, and no seal believed one. So the segments beside it might lack a witness, and their seals waited for the lost disk.

## Fix

A segment records each witness's disk and run, and a seal believes that folder: see [1151](../1151-witnesses-repair-their-notes.md).

## Test

`sim.TestBugAnEarlierFaultOfAWitnessStopsTheNextRecovery`.

## Cost

A seal that needs such a witness waits if the node has just gone back to its earlier disk.
