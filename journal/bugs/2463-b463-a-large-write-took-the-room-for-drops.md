# B463: a large write took the room for a rewrite

## How it showed

An independent test of B292's fix wrote a row of 29 MiB to nodes of 256 MiB that were nearly full, and had a file of 94 MiB. A drop of rows then freed nothing.

## Cause

Only the test for being full kept room to rewrite the largest file. The size of write that a node offers did not.

## Fix

That size leaves the same room.

## Test

`store.TestBugALargeWriteTakesTheRoomForARewrite`.

## Cost

A small node with a large file refuses large writes sooner.
