# B422: a master whose `etcd` folder was a mount point could not rejoin

## How it showed

A review of the recovery found it. In a test, putting the data aside failed with "device or resource busy". A link was moved instead, so the new data would have left its disk.

## Cause

The folder was renamed. So it was when a founding or a rejoin had been cut short.

## Fix

A mount point or a link stays. Its data is copied aside, and it is then emptied.

## Test

`embedded.TestBugDataIsPutAsideFromAFolderThatCannotMove`.

## Cost

The master's own folder needs room for the copy.
