# B557: a storage node was declared lost while it handed in notes

## How it showed

In an independent test of the core, that step of a start took 43 s.

## Cause

The node's log shows a call to etcd timing out in that step, on a busy machine. The test's default for `--lost-after` is 20 s, and the product's 5 minutes.
A node that cannot use etcd has no lease, whether it is starting or running. No stacks were taken, so it is not proven that etcd took all of the 43 s.

## Fix

None.

## Test

`sim.TestAStorageNodeThatIsDeclaredLostWhileItStartsRejoins` passes without any change.

## Cost

None.
