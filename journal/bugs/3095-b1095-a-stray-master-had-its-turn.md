# B1095: a stray master had its turn among the others

## How it showed

`TestBugInitThatWaitsOnAStrayMasterStopsNobody` failed once on crowded cores: the cluster did not serve within its 60 s. It then passed 16 times of 16, but took 49 to 82 s,
of which about 15 are setup. The spread of a test that passes showed more than its failure did.

## Cause

A node's client of etcd gives each address that it was given a turn, and one of the three was a master with an empty folder and no `--peers`. A start needs many calls in a row.
The cure of [B34](534-b34-init-on-a-stray-master.md) was to start again after 4 s, which only throws the dice again.

## Fix

If two reads in a row are answered by different etcd clusters, the client calls the roll. That leaves out members whose cluster has never had a log, if another, with a quorum, has.

The first version looked only at answers, and its test failed four times in six. A read that finds nothing is confirmed by a second at the same revision. With two addresses that always went to the stray,
whose refusal names no cluster. A refusal of a revision as being in the future now calls the roll too.

Choosing the cluster of most addresses would have been simpler, and wrong: after `tern recover-master`, the right master is alone, and two old ones may come back.

## Test

`etcd.TestBugAStrayMasterHasItsTurnAmongTheOthers`. The accident above now takes 20 to 38 s, and `TestBugInitOnAStrayMasterWhileStoresAreOff` 17 to 28 in place of 36 to 59. Each ran 16 times, on eight cores.

## Cost

While a stray runs, each node calls the roll every 3.5 s. Otherwise a read swaps one word.
