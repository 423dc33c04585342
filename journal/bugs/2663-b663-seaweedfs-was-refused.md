# B663: every request to SeaweedFS was refused

## How it showed

A cluster that had kept its files in SeaweedFS 4.18 started after an upgrade, and could not read them. `offsite start` and `backup copy-out` failed too.

## Cause

SeaweedFS names a bucket's region in a `CreateBucketConfiguration`. The check against proxies' pages allowed only the root `LocationConstraint`, and only one store had ever been tried.

## Fix

Either root is taken for that one request. Listings and objects are checked as before. CI now runs a second store.

## Test

`s3.TestBugARegionInABucketsConfigurationIsTaken` needs no SeaweedFS. `s3.TestSeaweedFSDoesAllThatABucketMust` and `e2e.TestSeaweedFSHoldsFilesABackupAndAnOffsiteCopy` run the real one.
`s3.TestVersitygwDoesAllThatABucketMust` has the same checks. They include what were `TestUploadsOfEverySizeReadBack`, `TestTheStoreRefusesWhatWasDamagedOnTheWay` and `TestAMissingBucketIsNotAMissingObject`.

The random listings found one more difference: asked to list after `logs`, SeaweedFS silently passes over `logs/`. Tern starts a listing only at a folder's start, after an object, after a volume's number in a flat folder, or after a name with `0` added, so it never asks that. `Page` now says so.

The first writes to a new SeaweedFS hung for 15 s. Fewer volumes did not help: its master refuses to place data while it warms up. The tests wait for that.

## Cost

SeaweedFS comes from conda-forge, and a module proxy refused its source. So on a machine without micromamba the two tests are skipped, and the run's summary says so.
