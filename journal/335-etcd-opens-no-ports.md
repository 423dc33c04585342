# etcd opens no ports

## Problem

A web page could crash the master of a default `tern up`. The page points its own DNS name at loopback, and the browser then treats the
master as the page's own site. etcd's peer port answered any `Host`, so the page could read the IDs at `/members` and post one Raft heartbeat
with a large commit index. Raft panics at that: `tocommit(1099511627776) is out of range`.

We had tested only the ports that we serve ourselves. `e2e/webpages_linux_test.go` now reads every node's listening sockets from `/proc`,
and sends 63 requests that a page could make to each, with and without TLS. Before the fix it reported 166 answers that should have been
refusals, and the panic:

| port | what a page got |
| --- | --- |
| etcd's peer port | `/members`, `/version`, and the heartbeat was accepted |
| etcd's client port | `Access-Control-Allow-Origin: *` on everything, and `/debug/vars`, which has the command line |
| every node's HTTP port | `/metrics`, `/pages` and `/witness` under a rebound name, since only the console checked the name; any page could be loaded blindly |
| the native port, the gateway | nothing |

With TLS nothing was answered, but a master listened on two ports that no flag named.

## Options

Only the last was built, because each of the others leaves a hole that the test would find.

- **etcd's settings.** `HostWhitelist` and `CORS` cover only the client port. The peer port has no such setting.
- **The relay of [220](220-a-door-before-etcd.md), without TLS too.** etcd would still listen in plain text on loopback, and a page can scan ports.
- **A relay to Unix sockets.** A browser cannot reach those. But their paths are limited to about 100 bytes, a killed master leaves them behind,
  and etcd drops its read and write timeouts on them.
- **Give etcd no address, and serve its handlers ourselves.** `embed` accepts empty lists of addresses, and both
  `etcdhttp.NewPeerHandler` and `v3rpc.Server` are exported.

## Choice

The last, in `internal/kv/etcd/ports.go`. It replaces the relay, so with TLS a node's connection costs the master one file where it cost three,
and is encrypted once. The limits on handshakes are the same code as before, and their tests are unchanged.

- Without TLS the client port speaks only unencrypted HTTP/2, which no browser does. etcd's HTTP pages there are gone; its metrics
  were already at the master's `/metrics`. With TLS, a holder of a node's certificate still gets `/version` and `/health`.
- The peer port refuses any request with `Origin`, `Sec-Fetch-Site` or `Accept-Language`. Browsers send `Origin` with every POST, so that alone stops the
  heartbeat. We did not ask peers for a header of our own, because masters of the last version must work with new ones during an upgrade.
- Every HTTP port on loopback checks `Host`. Beyond loopback we do not, since a machine may have names that the node does not know.

The price is that we repeat three things which `embed` did: the timeouts on peers' connections, gRPC's keepalive policy, and taking no
clients before the member is ready. A new version of etcd should be read for more.

## Wrong guesses

- That etcd "cannot be given a listener" (220) meant that it needed a relay. It can do without listeners.
- The first forged heartbeat in the test did no harm even to the old code: it lacked etcd's two version headers. The test now first sends
  a harmless copy as a node, and requires that it is accepted.
- That `Sec-Fetch-Site` marks every request from another site. It cannot be relied on for WebSockets or plain HTTP, so `Origin` is checked too.

## Later details, as of cluster version 7

Tern keeps little in etcd. Each master drops the history after five minutes or 128 MiB, defragments a database of over 512 MiB that is mostly free, and
disarms etcd's `NOSPACE` alarm. If it cannot, its log says why: to defragment, its disk needs room for a copy of the live data. Otherwise look for a node that
restarts all the time, or for logs that are not being trimmed. An outside etcd is yours to compact, defragment and disarm.
Nodes use an address that it advertises only if that leads to the same etcd cluster, with this cluster's records.
