# B67: Masters refused the --peers that remove-master asked for

## How it showed

`tern remove-master` says to take the master out of `--peers`. The other two then exited at their next start, since two is an even number.

## Cause

The number was checked at every start.

## Fix

It is checked only for a master that has no data yet.

## Test

`accidents.TestBugMastersRefuseThePeersThatRemoveMasterAsksFor`.

## Cost

None.

## Second review

It was read, and its accident passed again. Nothing was found.

With five masters, of which one was removed, another that then lost its disk exited because `--peers` lists four: `accidents.TestBugMasterOnANewDiskRefusesFourPeers`.

A master with no data now accepts an even number if one of its peers is listening, and that test passes. The masters of a new cluster all exit before they listen.

Two, and four, masters of a new cluster were started together eight times each. All exited every time, so none took another for a running cluster. Anything that accepts connections at a peer's address lets an even number through.
