# B162: free space was 256 times too large on some file systems

## How it showed

On a file system that gives 4 KiB for `f_frsize` and 1 MiB for `f_bsize`, as the shared folders of Docker Desktop and Lima are reported to, disks of 200 MiB showed 50 GiB. They were filled to the last byte, and no table could be dropped.

## Cause

Linux counts blocks in `f_frsize`. Storage nodes and masters both multiplied by `f_bsize`.

## Fix

Both call `freespace.Of`.

## Test

`freespace.TestFreeBlocksAreNotCountedInTheSizeOfATransfer`. Docker Desktop and Lima themselves were not tried.

## Cost

None.
