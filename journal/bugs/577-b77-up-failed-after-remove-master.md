# B77: `tern up` never started after `remove-master`

## How it showed

After `tern remove-master master-3` on a cluster of `tern up --masters 3`, every later `tern up` in that folder failed.

## Cause

It starts every master that the folder ever had. The removed one exits, and the start failed when any process ended.

## Fix

A master that ends saying that it may have been removed no longer fails the start by itself. Once the cluster serves, its status decides: a master that is no member is left out of `cluster.json`, and any other is a failure.
Nothing is noted in the folder, so a master that a person adds again is used again. A folder that has a cluster is no longer asked to found one, which took an answer from every master.

## Test

`up-after-remove-master.sh`, and `TestUpComesBackWithItsLastMaster`.

## Cost

None.

## Second review

The first master was removed, and not the last. `tern up` came back twice, with its row.

The change was read, and `up-after-remove-master.sh` was run again. Nothing was found.
