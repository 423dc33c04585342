# B70: A kill during an upgrade left a vote that nobody counted

## How it showed

Halfway through an upgrade from 54a231f, the one new master proposed a timeline and was killed. Every node then ran, and none of the new ones served.

## Cause

The two old masters had a quorum, and count no votes. The new one waited for the timeline to be confirmed before it caught up, and counted only after that.

## Fix

A master that waits to catch up counts the votes through the others' etcd, by the same rule (`registry.VoteCounter`). It does so only for a plain restart of its own cluster, whose records hold all that it has seen.

## Test

`accidents.TestBugVoteThatOnlyOldMastersCouldCount`.

## Cost

Four more reads of etcd in each of its attempts, while a vote is open.

## Second review

With real processes, the cluster served again when the storage nodes started 8 s after that master, when one of them stayed off, and when that master was killed six more times, 0.1 to 0.85 s after each start.
It did not when that master came back on a new disk, since an empty folder names no cluster: `accidents.TestBugVoteThatAMasterOnANewDiskDoesNotCount`.
Such a master has seen nothing that the others could lack, and now counts too.
Another reviewer read that change and found no fault. Its test fails without it. The accidents with wiped, empty and old masters, and with another cluster's folder, passed.
