# B590: a drop's lost ticket failed its client's later writes

## How it showed

A review of B566 suspected it. In a simulation a drop ended as unknown, and the masters lost the revisions in which its ticket was issued. The client's next write of those rows failed with "ticket 569 has not been issued".

## Cause

The client must cancel the drop first. The leader refused any ticket above the latest, until others had taken enough of them.

## Fix

The leader takes tickets until it has caught up with one that is at most 2^20 ahead. That is a state which other callers could have brought about, so nothing else changes.
To cancel with a lower ticket would not keep out the drop itself. To record the high one at once would hold up every later drop.

## Test

`sim.TestBugALostTicketFailsItsClientsLaterWrites`. `clustertest.TestADropWithATicketThatWasNeverIssuedIsRefused` still holds.

## Cost

One write to etcd for each revision that is still missing, once.
