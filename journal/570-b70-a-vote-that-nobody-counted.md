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

It was read, and nothing was found. It was not attacked with a new test.
