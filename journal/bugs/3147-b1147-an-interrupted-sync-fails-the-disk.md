# B1147: an interrupted sync is taken for a failing disk

## How it showed

An independent reading of the system's manual found that `fdatasync` may fail with `EINTR`. When strace made it do so, `tern status` advised replacing the disks.

## Cause

The call was made once. The folder's other calls had the loop.

## Fix

They share it now, with `sync_file_range`. No other error is retried. The remaining calls to a disk go through Go's `os`, which has the loop, or fall back on one that does.

## Test

`disk.TestBugAnInterruptedCallIsTakenForAFailure` tests the loop. Only the case that found it interrupts a real sync.

## Cost

None.
