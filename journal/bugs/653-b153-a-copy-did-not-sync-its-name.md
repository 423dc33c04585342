# B153: `backup copy-out` did not sync its new folder's name

## How it showed

`strace` showed no sync of the folder that holds the name of a new copy. No loss was shown. Where the sync of a folder gives `EINVAL`, as on some shared file systems, the command failed.

## Cause

It synced folders in its own way, from each file up to the copy, and not beyond.

## Fix

It uses `atomicfile.MkdirAll`, which syncs the parent of each folder that it makes and allows for `EINVAL`. The loop is gone.

## Test

`cli.TestACopyOpensTheFolderThatHoldsItsNewName`.

## Cost

None: there are fewer syncs.
