# A master that was replaced, and wakes

## Problem

A lone master hangs. A copy of its disk starts elsewhere, the storage nodes confirm the copy's timeline, and a table is created. The first master
wakes, with a quorum of one, and leads for ever. It told new clients that there is no such table, and listed its old tables and backups
([341](341-the-check-of-new-accidents.md)). Two masters of three that were only cut off during a `tern recover-master` would do the same.

## Options

They were judged by the accidents that they fail. Only the last was built.

- **Answer while most storage nodes hold leases in the master's own etcd.** It needs no call. But the leases outlive the freeze, by up to 5 s if the
  machine's clock stood still, and calls that waited at the port are answered first. Rule 2 forbids resting a promise on that.
- **Stop for good when a storage node names a later timeline.** The nodes may have new addresses, or be cut off from the old master. And a stray
  node of a copy could stop the real cluster.
- **Ask one storage node.** The machine that hung often has a storage node and a server too, and those wake in the old timeline.
- **Ask storage nodes in half of the failure domains, after the request has arrived.** A new timeline needs most domains, so the two sets meet.
  A read asks two nodes about the fence in the same way.

## Choice

`files.Client.CheckTimeline` runs before a server or a master describes a table from etcd, and before every call to the leader except those that examine or
repair the cluster. Callers that arrive together share one round of calls, to at most 18 nodes. So the check is exact for up to nine domains, and beyond
that needs five. Reads, writes and look-ups do not wait for it, and neither does opening a table that the node knows.

The price: while most failure domains are down, `tern table list` and the commands for tokens and settings wait too.

Nodes that have been declared lost still count, since a master that was replaced soon declares them all lost.

## Wrong guess

Refusing the questions seemed enough. But a client that knows both masters takes its timeline from whichever answers first, and keeps to it while
any node is in it. So each master also checks once a second, and while that fails its directory has only the leader's address. We first left the catalog's
servers in it. A client with no timeline then followed their addresses, and a copy of the cluster at one of those would have taken its writes.

## What is left

Records with no volume yet have nobody to ask. A master that hung before the first three storage nodes had joined still says that there are no tables.

## Later details, as of cluster version 7

A master may hang, be replaced by a copy of its disk or by a recovery, and then wake. The nodes that have moved on do not obey it, and it must not answer clients from its old records.
So before a master or a server answers from the records, it asks the storage nodes whether they are still in its timeline. Nodes in half of the failure
domains must say so, and five domains are always enough. Otherwise the client gets a retryable error that says `must vouch`.

The same error appears while most storage nodes are down. These commands then still work: `tern status`, which says that it may be out of date, `check`, `drain`,
`forget-store`, `forget-disk`, `accept-loss`, `remove-master` of a master that is down, `confirm-recovery` and `confirm-time`.

A node on a copy of its folder neither vouches nor serves, and its `/healthz` fails, until it has caught up: others have vouched for the masters, or it has seen a timeline confirmed,
or for 15 s a node has run in every domain that has not been given up. A new folder that has not caught up itself does not count.

If it is one of several masters, the others refuse it once they have met its copy.
Stop such a master when you find it. **A storage node that hung with it goes on following it,** and has then seen records that the real masters lack. It stays out
of their cluster, and they delete nothing meanwhile. If it has seen a stamp that they lack, and has not reached them before they next restart, it refuses that restart. Stop that node, move its folder aside, and start it again. Do not use `--accept-loss` for this.
