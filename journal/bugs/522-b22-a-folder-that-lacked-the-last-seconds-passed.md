# B22: A master's folder that lacked the last seconds passed for the newest

## How it showed

After a power cut the masters started from folders that lacked 0.1 s, in which a log had gone on in a new segment. The storage nodes agreed, and the segment's acknowledged writes were gone.
If the storage nodes had missed etcd meanwhile, any length of time passed.

## Cause

A storage node knew only what it had read in etcd itself, once a second. It acknowledged writes that depended on later records.

## Fix

The node that makes a change tells the storage nodes. It writes the key `cluster/stamp`, on the condition that its timeline lasts, and sends the revision with `store.remember`.
The storage node answers when that is in the name of its `seen` file, and needs no call to etcd for it. The vote is as before.

- A roll keeps writing to both segments until two nodes of the new one have the stamp, so no write waits for it.
- A change to a table, a backup or a token, and a change to the catalog's own tablets, waits for nodes in half of the failure domains. Any majority that votes then has one that objects.

The stamp is a write of its own, since the change itself may land just after its timeline has ended. A node that remembered that revision would object to sound records.

## Test

`sim.TestBugFolderThatLacksTheLastSecondPasses` and `sim.TestBugFolderThatLacksSecondsPassesIfStoresMissedThem`.

## Cost

One more read and write of etcd, and a sync of the folder on three nodes, for each roll. The same on up to 18 nodes for each of the other changes. Every node reads one more key at each check of the masters. Speed was not measured.
A folder that lacks only the last moment now needs `recover-master --accept-loss`. Nodes of earlier versions neither send nor keep stamps, and work as before.

## Second review

One storage node was frozen, off or cut from the servers during the roll, and none reached etcd. The masters then booted from the old folder with that node, while one of the two that had the stamp stayed off.
In none of the nine simulations was the acknowledged write denied.
