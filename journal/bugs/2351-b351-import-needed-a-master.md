# B351: An import failed while no master led

## How it showed

A review of the fixes to imports found it. 0.1.0 needed no master for an import.

## Cause

The fixes of B229 and B322 each added a call to the leader.

## Fix

The server of the catalog's first tablet answers both. All clients agree on it, and look-ups need the catalog anyway.

## Test

`transfer.TestBugAnImportNeedsNoMaster`.

## Cost

Both safeguards begin once that server is upgraded.
