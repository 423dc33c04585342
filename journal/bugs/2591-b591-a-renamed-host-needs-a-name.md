# B591: a storage node on a renamed host needs `--name`

## How it showed

It is what [B279](2279-b279-a-store-refused-a-new-address.md) left.

## Cause

The default name comes from the host's at every start, and a folder is refused under another name.

## Fix

**It is open.** B279's first fix took the name from the folder. An empty folder on the renamed host then joined as a new, confirmed node, and a write was lost, so it was undone.
A node with an empty folder has nothing but its host's name to tell that it is not new. The refusal is what makes a person give it one that lasts.

The refusal used to advise only another `--dir`, which makes just such a node. It now names `--name` first.
Without `--dir` there is no refusal at all: the default folder is named after the node, so a renamed host starts a new node beside the old folder. 0.1.0 does both alike.

## Test

`accidents.TestBugAStorageNodeOnARenamedHostNeedsItsName` is the expected failure. It leaves out `--name` instead of renaming the host.

## Cost

None.
