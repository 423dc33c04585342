# B394: a wrong disk in the place of the right one was confirmed

## How it showed

The review of [B213's fix](2213-b213-wrong-folders-were-confirmed.md) noted it. With `--replaceable-disks`, a wrong disk or a scratch volume at the same path passed for a replacement.

## Cause

Only the path, the mount point and the type of file system were compared.

## Fix

A node records its file system's UUID, and no new folder is taken for a replacement while that is still attached to the machine, mounted or not.
A folder of a file system, as a container's scratch volume is, does not replace a whole one.

**Given up:** an empty disk in the same place, while the right one is detached or out of a container's sight. A real replacement shows the node just the same, and the flag is the operator's word that it is one.

## Test

`store.TestBugAWrongDiskReplacesOneThatIsStillAttached`, `datadir.TestAScratchVolumeIsNotWhereAWholeDiskWas`. It was not tried with real devices.

## Cost

A new disk beside the old one needs `tern forget-disk`.
