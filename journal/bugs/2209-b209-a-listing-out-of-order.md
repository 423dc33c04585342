# B209: a bucket that lists out of order restored an older point

## How it showed

An independent test of backups put a mock in front of the bucket that listed in a fixed, wrong order. `--from` restored 10 of 12 confirmed rows.

## Cause

The newest point was the first name of a listing of one, and nothing checked the order.

## Fix

Every listing must ascend from where it was asked to start. The trial of a bucket lists eight new objects, and the search for the newest point lists sixteen names, so that disorder shows. A point counts only once it is listed as the newest.

## Test

`s3.TestBugOnlyAWholeOrderedListingOfTheFolderIsBelieved`, `s3.TestBugATrialRefusesAStoreThatListsOutOfOrder`.

## Cost

Eight more small uploads when a bucket is first named.
