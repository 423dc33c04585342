# B432: storage nodes that swapped hosts refused each other

## How it showed

The review of [B279's fix](2279-b279-a-store-refused-a-new-address.md) noted it. With no `--domain`, neither started.

## Cause

Each node's record named its old host until it had registered on the new one, and the other's record forbade that.

## Fix

A node that is refused on a new host, on its own folder, records that it has left the old one, once its old lease has ended. It waits 15 s for the other to do so.
A renamed host still needs `--name`, for the reason that B279 gives.

## Test

`store.TestBugNodesThatSwapHostsRefuseEachOther`.

## Cost

Such a refusal comes after 15 s. If the second node starts later than that, the first must be started again.
