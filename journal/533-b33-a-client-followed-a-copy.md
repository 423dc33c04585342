# B33: A running client followed a copy of the cluster at the same addresses

## How it showed

A cluster was copied, and went on for 5 s. It then stopped, and the copy ran at its addresses. A client that had run all along read acknowledged rows as absent, and the copy acknowledged 610 of its writes.

## Cause

The client compared timelines, and no revision. To it, the copy was the cluster after a restart of the masters.

## Fix

The directory has a revision, and a client that is in use asks one node for a later one each second (`history`). Before it moves to another timeline, it asks whether its own ended before that revision.
If so it waits for the original, with an error that says why. After `tern recover-master` it follows as before, since a person has decided.

Two cases are left. A new client has seen nothing, and cannot tell a copy from a restore. And a copy that was made within about 2 s of a client's last request has all the revisions that it has seen.
A revision in every answer would not close that gap: a write to an open log segment changes no record of the masters.

## Test

`accidents.TestBugClientFollowsACopyAtTheSameAddresses`. `TestBugClientFollowsAFreshCopyAtTheSameAddresses` is an expected failure.

## Cost

One small call a second for each client that is in use, and a read of etcd each second, instead of every five, by a server that gets such calls. One more call after a restart of the masters. Speed was not measured.
Running clients must connect again after the whole cluster has been restored from snapshots.

## Second review

The first test is as strict as the original. By reading, the gap of 2 s is not beyond a fix: an answer to a write could carry its position in the log, and the masters could keep where each log was sealed.
That changes the protocol of writes, and was not tried.
