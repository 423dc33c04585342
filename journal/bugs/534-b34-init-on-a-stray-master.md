# B34: `tern init` on a stray master made clients hear "no table"

## How it showed

After a power cut, one master of three booted with an empty folder and no `--peers`, and `tern init` was run on it while the storage nodes were off. Clients heard "no table".
The two real masters exited at every start, and they and the storage nodes advised starting with an empty folder.

## Cause

The new cluster had no storage node to ask, and took that for consent, as in [B35](535-b35-a-master-without-storage-nodes-denied-tables.md). A master believed any one peer's list of members, so the lone stray passed for a quorum.
A server stayed for good with the first cluster that answered.

## Fix

- The fix of B35: the stray answers "not serving", and gives clients no timeline.
- A master that finds another cluster among its peers surveys them again without any cluster that has no more than half as many members as `--peers`. It then starts as if the stray were off.
- A server whose masters have never had a storage node asks all of `--etcd` again after 2 s.
- A storage node that meets another cluster, which has never had a log, goes on to its other addresses instead of exiting. A vote that reached the stray is cast again.
- No message about another cluster advises an empty folder.

`tern init` still succeeded there, since a new cluster whose storage nodes have yet to start looks the same. So it now waits until three with empty folders have voted, which any cluster needs.
One is not enough: a machine that boots without its disk has an empty master and an empty storage node. `--without-stores` founds as before, and so does `tern up`, which looks at the folders itself.
The real masters pass over a stray whose founding still waits, as they do over one that has finished.
The test of that found that a storage node could send every vote to the stray: calls go to three masters in turn, and a check makes three. A vote is now tried three times in a row.
It also found that a server could stay with such a stray for good. A node that starts now dials all its masters again after 4 s with a founding that was refused, and a server also with one that waits.

## Test

`accidents.TestBugInitOnAStrayMasterWhileStoresAreOff`, `TestBugInitSucceedsOnAStrayMaster`, `TestBugInitThatWaitsOnAStrayMasterStopsNobody` and `TestInitCanBeRepeatedWithoutStores`.
Tests that found a cluster before its storage nodes start now give the flag.

## Cost

A server with several addresses in `--etcd` starts again within its process every 2 s until the first storage node has joined.
A script that runs `tern init` before it starts the storage nodes needs the flag. The history and the call have a new field, which earlier versions ignore.

## Second review

The time to serve varies because a server takes whichever master answers first, and tries again 2 s after each time that this is the stray. In one run it met the stray three times more after the real masters led.
In six runs on a busy machine the cluster served 6 to 15 s after the real masters had started.

The steps of docs/operations.md were followed with TLS on nine processes, without systemd. With two storage nodes `tern init` gave up with its reason, also after all masters were killed. With the third it succeeded, and a token was made at once.
The other scripts that call it were read, and start three storage nodes first. The tests that were given `--without-stores` found a cluster before any storage node by design, and check what they did before.
The wait for `server2` in `TestUpgradeWhileAnOldServerIsPaused` only makes sure of its premise.

`TestBugInitThatWaitsOnAStrayMasterStopsNobody` once failed on an overloaded machine, when `tern table create` timed out in etcd. Its only such command is in the setup that most accidents share, before any fault.
It passed 40 runs of 40, eight at a time on three cores, where CI gives each slow test three. The setup was left as it is.
