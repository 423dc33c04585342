# B332: a founding from an off-site copy denied its tables

## How it showed

An independent test of the operator's tools called a cluster while `init --from` waited for its bucket. It had "no tables", and a setting that it acknowledged was then undone.

## Cause

Only making and dropping a table waited for the restore.

## Fix

Listings, settings and revocations wait too, and so does every look-up of a table that is not there yet. `tern check` reports the restore as a problem.

## Test

`sim.TestBugAFoundingDeniesNoTableAndUndoesNoSetting`.

## Cost

A look-up of a missing table reads one more key in etcd.
