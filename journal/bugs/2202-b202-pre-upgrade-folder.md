# B202: A recovery from a folder of before an upgrade ignored the saved copies

## How it showed

An independent test of the operator's tools recovered from a folder of cluster version 2. Later tables and rows were gone, and the status said that no copy was later.

## Cause

The recovery raises the folder's cluster version. `snapshot.endOf` took that write for the folder's last change, which lay beyond the end of its timeline. So no copy seemed to continue it.

## Fix

That key does not count. Since a copy may now lack a rise that the folder has, the restored records get the higher of the two versions.

## Test

`accidents.TestBugARecoveryFromAFolderOfBeforeTheUpgradeIgnoresTheCopies`.

## Cost

None.
