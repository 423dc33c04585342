# B121: a server that missed most storage nodes kept a catalog that it could not change

## How it showed

In the schedules with lasting faults, the catalog's server reached two of five storage nodes. A drop of a table never returned, and when such a server was the catalog's heir, nothing could be looked up.

## Cause

Two nodes are enough for a log, so the server did not give up. But a change to a tablet of the catalog waits until nodes in half of the failure domains have its stamp.

## Fix

After such a wait has failed, the server reports the running nodes that it misses, for as long as the others are too few. It is then judged as for [B58](558-b58-a-server-missed-its-files.md).

## Test

`sim.TestBugAServerThatMissesMostStorageNodesKeepsTheCatalog`.

## Cost

That part of the catalog takes no writes for about 35 s before the server is fenced.

## Second review

Its test fails without the fix. It met the schedules with lasting faults, and the slow nodes of [B58](558-b58-a-server-missed-its-files.md), and was not broken.
