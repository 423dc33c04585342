# B279: a storage node at a new address exited

## How it showed

Independent tests of storage and of the operator's tools started nodes with no `--domain` on their own folders, at new addresses. Each exited, since it belonged to another failure domain.

## Cause

The default domain was worked out from the address at every start. So was the default name, from the name of the host.

## Fix

With no `--domain`, a known node keeps its recorded one. With no `--name`, a node takes the one in the label of its `--dir`.
That alone could put two domains on one machine. So a node that moves beside a running node of another domain is refused, and a new node joins the domain of one that has moved there, unless either has `--domain`.

## Test

`accidents.TestBugANodeWithDefaultFlagsRefusesANewHost`.

## Cost

A start with no `--domain` lists the storage nodes. The node's record has one more field.
