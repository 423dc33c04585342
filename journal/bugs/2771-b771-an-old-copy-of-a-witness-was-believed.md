# B771: an old copy of a witness's folder was believed

## How it showed

[The check of the witnesses](../1225-the-check-of-witnesses-and-former-members.md) found it. One holder undid a write, the other stayed away, and the witness started on a copy of its folder from five seconds before. The old value was served.

## Cause

A folder's count rose only with appends and files. So a node that had only kept notes since the copy passed for intact, however old the copy was.

## Fix

A note raises the count too.

## Test

`sim.TestAWitnessIsBelievedOnlyOnTheFolderThatWasNamed`, with an old copy.

## Cost

A witness that is in use and has no other writes tells etcd its count once a second at most. A copy that lacks only the last second's notes still passes, as a holder's does: that is a disk that undoes its syncs.
