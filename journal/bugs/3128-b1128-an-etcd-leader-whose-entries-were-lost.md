# B1128: an etcd leader whose entries were lost kept the lead

## How it showed

An independent test of the core had the link of etcd's leader lose packets of over 1,500 bytes. etcd committed nothing more, nobody took over, and a killed server was not recovered in 90 s.

## Cause

etcd sends entries and heartbeats on separate connections. The first stood still behind a large packet, and the second kept the followers from an election. Leases are renewed without Raft, so none ended.

## Fix

A leader that has synced an entry, and has committed nothing for 5 s, sends and takes no message of Raft for 3 s. The others then elect one of themselves. It does so only if the voters that answer its heartbeats are a majority without it.

`MoveLeader`, which a leader with a slow disk uses, cannot help: Raft hands over only to a follower that has every entry. To restart the member would take longer, and end its clients' watches. `PauseSending` is meant for etcd's tests, so it stands in `internals.go`.

## Test

`embedded.TestBugALeaderWhoseEntriesAreLostKeepsTheLead`, with three real members, and `TestALeaderFallsSilentOnlyIfTheOthersCouldGoOn`. With the real fault, a server was killed 5 s after the first large entry. Its tablets served 11, 20, 22 and 33 s later, in four runs on crowded cores.

The first form of the former test passed without the fix, after 50 s: a stream that times out is replaced, and entries meanwhile go another way. It now keeps the stream alive.

## Cost

An entry that takes over 5 s to reach any follower is given up, with an election. At etcd's limit of 1.5 MB that is a link below 2.4 Mbit/s. With an outside etcd nothing changes.

## What is left

The recovery is within its 60 s, but can be slower than the 35 s in which a server with such a link loses its tablets. Where the time goes was not traced. The struck master also led the cluster in the runs that were looked at, and makes way only after five reads of etcd have been slow.
To make way after two reads that hang gave 10, 15 and 42 s, which is no better, so that was not kept.
