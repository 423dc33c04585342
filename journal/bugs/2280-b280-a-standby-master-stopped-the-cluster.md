# B280: a standby master that started stopped the cluster

## How it showed

An independent test of the operator's tools restarted a standby with an outside etcd, while one storage node was down and another unconfirmed. Nothing served until the first returned.

## Cause

Every master that started with an outside etcd ended the timeline, in case etcd had been restored. The vote then lacked a majority.

## Fix

It ends none if it sees another master lead in those very records: the count that only a leader raises must rise while it looks. The leader's key would not do, since a snapshot has it too.

## Test

`accidents.TestBugAStandbyMasterThatStartsStopsTheCluster`.

## Cost

A master that finds a dead leader's key starts 2 s later.
