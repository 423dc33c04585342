# B176: the wait for a leader counted as part of a power cut

## How it showed

[An earlier entry](676-b176-late-expiry-in-large-clusters.md) left it open: cells were 3.6 s later than the outage was long.

## Cause

The run count stood still until a master led, and so through the storage nodes' vote and the election.

## Fix

A master reads the record of the time as soon as etcd answers. If no server has vouched to a leader since, the time from then on is counted. That rests on its own process alone, so a machine that has taken over an address cannot mislead it.
A first try read the record just before the election, and gained nothing: the seconds went on the vote. With them counted, the last cells were still as late, since a dead server might have written meanwhile. A storage node now counts its wait for the vote as a time in which no record came.

## Test

`sim.TestBugTheLastCellsBeforeAPowerCutAreLaterThanItsLength`, which was the expected failure.

## Cost

One read for each vote, and one for each candidacy. An outage still lasts until etcd has a quorum.
