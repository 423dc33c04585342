# B372: A node's restart undid forget-disk

## How it showed

An independent test of the masters' records gave waiting masters `forget-disk`, and restarted that node. They waited for it again.

## Cause

The order is a field of the node's vote, which the node overwrote at each start.

## Fix

A vote that replaces another from the same folder keeps the order.

## Test

`registry.TestBugANodesRestartUndoesForgetDisk`.

## Cost

Four more calls to etcd when a node votes a second time.
