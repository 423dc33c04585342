# B1117: tablets were called served before they were counted

## How it showed

An independent test that followed the manual restarted a cluster with 5,000 tablets. The status said "0 tablets, all served", and a moment later that 5,000 were not. `tern up` had announced that it serves, and `tern safe-to-stop` reads the same figure.

## Cause

The status adds up what the last search of the catalog found and what the servers have reported. Where either was missing, it added zero.

## Fix

At least one tablet counts as unserved, with a note that the number is not known, in four cases:

- before a leader's first search;
- while a part of the catalog is damaged;
- while a server that ran before the term has given no report, and answers nobody;
- from when such a server leaves until the next search.

A new field for "unknown" would have been more exact. But programs are told that all is well if `needs` is empty and `unserved_tablets` is 0, and would not read it.

In the first 2 s of a term a status waits for the count, so that a change of leader in a sound cluster raises no alarm.

## Test

`sim.TestBugANewLeaderCallsTabletsServedThatItHasNotCounted` and `sim.TestANewLeaderOfASoundClusterCallsNoTabletUnserved`.

## Cost

A status can take 2 s just after an election. If the first search takes longer, the status says that not all is served though it may be.
