# B1252: the record of drops left out off-site folders

## How it showed

An independent test of erasure. A cluster that was founded by `init --from` called a drop erased, with no off-site copy, while it still pinned the folder. After a move of the copy only the new folder was named. A cluster that was founded from the old one served the erased row.

## Cause

The record asked only for the copy's present URL.

## Fix

The masters keep the URLs that the copy has left. The record names those, and every folder that the cluster has restored from. A folder that was left before cluster version 8 is not known.

## Test

`sim.TestBugTheRecordNamesFoldersThatWereLeftAndLettersOfAnyName`.

## Cost

Such a folder is named for good, even once it has been deleted.
