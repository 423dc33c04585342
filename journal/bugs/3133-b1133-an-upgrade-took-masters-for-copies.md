# B1133: an upgrade took masters for copies

## How it showed

An independent test of the operator's tools stopped a cluster of 5206ee07, moved the folders of two of its three storage nodes with `cp -a`, and started the next version. After 70 s nothing was served: "a master is not on its own folder". Nobody had touched the masters' folders.

## Cause

A label notes its own file's birth, by which a copy is told from it. `Folder.Upgrade` wrote a new file with no such note, just before the master asked.

## Fix

A label that was the owner's own gets a new note. That of a copy still gets none.

## Test

`datadir.TestBugAnUpgradeChangesNeitherAnOwnFolderNorACopy`.

## Cost

None.
