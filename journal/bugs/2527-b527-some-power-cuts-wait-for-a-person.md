# B527: some power cuts wait for a person

## How it showed

It was K46 and the cost of B330, and the fix of B460 adds a case. [The promises](../../docs/developing/promises.md#power-cuts-that-wait) list them.

## Cause

In each, a disk that is out of sight may be the only one that knows of an acknowledged write, if another has undone its last syncs.

## Fix

**It is open.** Each wait ended a loss that a test had shown (B8, B330, B460), and the disks in sight are the same with that write and without it. A time limit would bring the loss back for a disk that is mounted late.
To rule the write out, a cluster of three would have to acknowledge nothing on two copies, and so stop with any one machine.

A fourth failure domain, or two storage nodes in each of three, avoids the wait after one destroyed disk.

## Test

`sim.TestBugAPowerCutThatDestroysADiskNeedsAPerson` is expected to fail.

## Cost

None.
