# B279: a storage node at a new address exited

## How it showed

Independent tests of storage and of the operator's tools started nodes with no `--domain` on their own folders, at new addresses. Each exited, since it belonged to another failure domain.

## Cause

The default domain was worked out from the address at every start. So was the default name, from the name of the host.

## Fix

With no `--domain`, a known node keeps its recorded one. That alone could put two domains on one machine. So a node is refused on a host that the record of another default domain names,
and a new node joins the domain of one that has moved there.

A second test broke two parts of the first fix.

- It counted only a neighbour that answered, so two nodes that booted together both ran. It now goes by the records, before and after it registers.
- It took a default name from the folder's label. After a host was renamed, an empty folder then joined as a new, confirmed node, and a write was lost. That was undone.

So nodes that swap hosts still need `--domain`, and a renamed host needs `--name`.

A node whose record already named its host as its domain at first skipped the check. A further independent test showed that a refused node has just such a record, and so ran at its next start. The exception is gone (`TestANodeThatWasRefusedItsHostIsRefusedAgain`).

## Test

`accidents.TestBugANodeWithDefaultFlagsRefusesANewHost`.

## Cost

A start with no `--domain` lists the storage nodes. The node's record has one more field.
