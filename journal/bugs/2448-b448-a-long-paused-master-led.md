# B448: a master of version 3 that nobody had seen led after the upgrade

## How it showed

The fix of [B363](2363-b363-old-master-led-after-the-upgrade.md) left it. A test with an outside etcd paused one of three masters before the others were upgraded. It woke in cluster version 6, and took the lead. A first test with two masters showed nothing, since the lone master's restart began a timeline, at which version 3 does look at the cluster's version.

## Cause

Nothing records a master that has no lease, so the version cannot wait for it.

## Fix

Such a master stands only if no key begins with `elected`. The write that raises a cluster from version 3 adds `elected-later` for good, and this program looks at the one key alone.

## Test

`accidents.TestBugALongPausedMasterOfVersion3LeadsAfterTheUpgrade`.

## Cost

One key. Until that master is upgraded, it tells clients that nobody leads, and they ask another node.
