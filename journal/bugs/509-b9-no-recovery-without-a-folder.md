# B9: A lone master's dead disk lost the cluster

## How it showed

The only master's disk was destroyed. Three storage nodes had a copy of all its records, but `tern recover-master --accept-loss` said that the folder had no data of etcd.

## Cause

A copy could only be restored over a folder's own records.

## Fix

With `--accept-loss`, a folder without data gets a new member of etcd, which has only the cluster's ID and the proposal. The ID comes from the label or from
`--cluster-id`, and storage nodes log it. Nothing else starts such a recovery. The timeline is confirmed only with a copy, and only when most failure domains
that the copy knows of have voted. If the order lapses, it is never confirmed. A mistyped ID is corrected by giving the command again.
Run as root, the command gives what it has made to the folder's owner.

## Test

`accidents.TestBugNoRecoveryWithoutAnyMasterFolder`, `TestBugNoRecoveryOnANewDisk` and `TestAMasterWithoutRecordsWaitsForACopy`.

## Cost

Two flags.

## Second review

It held with three masters that had all lost their data (`accidents.TestThreeMastersComeBackFromTheSavedRecords`). `folder.TestRootGivesItsFilesToTheFoldersOwner` now covers the run as root, and a link that leads out of the folder.
