# B517: a busy server refused writes that conflicted with nothing

## How it showed

A review of the write path suspected it. In a test, a write that had waited a second, while a million other rows were written, was refused.

## Cause

The history of writes had four generations, however fast they filled. An attempt that is older than all of them must be refused.

## Fix

None that stands. Keeping each generation for 5 s, up to 16 of them, passed the test. But the history then took up to 24 MiB, not 6, which no budget counts,
and `e2e.TestAServersLiveHeapIsWhatItAccountsFor` rightly failed on a quiet machine. So that was undone. It could return if the history were charged to the server's buffer.

## Test

`late.TestBugABusyServerRefusesWritesThatConflictWithNothing`, which is expected to fail.

## Cost

None.
