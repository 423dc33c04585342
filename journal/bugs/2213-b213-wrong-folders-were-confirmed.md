# B213: with replaceable disks, a rollout to wrong folders lost rows

## How it showed

An independent test of suspected losses restarted three nodes in turn with another `--dir`, wrote rows, put all three back, and threw the wrong folders away. No row could be read.

## Cause

A refill alone confirmed a folder. That the earlier one was not in sight was taken for its being gone.

## Fix

A node asks for a confirmation only if its new folder has taken the place of the confirmed one. Its record has each one's real path, mount point and type of file system, and they must be equal.
The confirmed folder must also not lie beside the new one under another name. Any other folder is treated as without the flag.

A limit of one confirmation in a long period was suggested. It would not do: the first wrong folder, once confirmed, acknowledges writes together with the second.

At first a place that 0.1.0 had never recorded counted as another. That stopped a cluster that was upgraded by replacing its machines. In that one rollout, only the search beside the folder guards.

**What is left.** A wrong disk that is mounted in the very place of the right one, or a folder that is moved far away, looks just like a replacement. So does a container's scratch volume in place of a persistent one of the same type.
To refuse those would be to refuse every replacement, which is what leaving the flag off does.

## Test

`accidents.TestBugReplaceableDisksConfirmWrongFolders`, `datadir.TestAFolderIsElsewhereWhileItsDiskIsNotMounted`.

## Cost

A new disk at another path, or with another type of file system, needs `tern forget-disk`.
