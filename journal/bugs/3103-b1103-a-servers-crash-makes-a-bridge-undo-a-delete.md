# B1103: a table server's crash makes a running bridge undo deletes and corrections

## How it showed

An independent test of the clients killed servers under a bridge, while a user changed every new row. 21 kills undid 28 changes.
An independent test of the imports saw a running import undo a delete in the same way, since both use `BulkOptions.AtLeastOnce`.

## Cause

A server dies with a write in its log, and unanswered. The tablet is recovered, a user reads the row and changes it, and the bridge sends the write again.
[Named attempts](../1310-a-name-is-applied-once.md) do not help, since a server's memory of names dies with it.

## Fix

Open. The rows that go again are now only those of unknown outcome, and the later ones of their keys. A cure needs tablets that remember how far a source has come, or when they last had a delete.

## Test

`sim.TestBugABridgeSendsAWriteOfUnknownOutcomeOverADelete` is expected to fail.

## Cost

None.
