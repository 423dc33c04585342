# Tokens are judged from memory, once for each call

## Problem

A token has to be checked five thousand times a second without a master or etcd, and yet stop working soon after it is revoked. And new
calls and pages keep coming, any of which could forget to ask.

## Options

Only the last of each list was built.

*Where the truth is.* Signed tokens need no look-up, but revoking one needs a list on every node anyway, and then the list may as well be
of the good ones. A watch of that list is quick, but can fall behind by any amount without saying so, which leaves no time to promise. Or
each node reads one small key every second, and the whole list when that has changed. At 1,000 nodes that is 1,000 reads a second of etcd,
which cost about two thirds of a core (218).

*Where the token travels.* In every call's frame, or once for each connection. The second leaves the frames alone, and turns a stranger away
before any is read. The hash is still looked up for each call, which took 0.4% of a server's time in a profile; the whole check, 0.8%.

*Where rights are declared.* By each handler, or in one switch whose default is the cluster's admin.

## Choice

The poll, the greeting and the switch. In the test, all six nodes refused a token 0.75 to 0.95 s after it was revoked; two seconds are promised.
A token that a node does not know makes it ask at once, so a new one needs no wait. Those questions are shared and spaced, or guessing
tokens would be a way to load etcd.

Data calls name a table by its ID and tokens by its name. An ID's name never changes, so that copy may come from a watch: if it lags, the
client is told to look again, as after a move.

The walking test asks each node what it answers. When the console and the copying of backups arrived, it went from 98 calls and pages to 110
without an edit, and all were closed. It was tried on six planted bugs and caught each: a gateway that used its certificate, calls between nodes left
open, increments without the right to read, pages open to any token, a storage node that took tokens, and a revoked token on an old connection.

Guarding look-ups does not hide all of other tables' catalog rows. The directory, which every client needs, lists where the catalog is cut, and those
places are row keys of whichever table they fall in. Each caller now gets the cuts in others' tables moved back to the table's start.

## Wrong guesses

At first, callers with unknown tokens could wait for etcd's answer in any number. One gRPC connection carries a thousand calls, so now only 256 may.

## Later details, as of cluster version 7

A token is 130 random bits, and is shown once: etcd has only its SHA-256. It does not expire. Every node holds all the hashes, so
**no read or write waits for a master or for etcd,** and tokens go on working for rows while those are down.

A node that has lost etcd may have missed a revocation, so it asks etcd before it shows a token its metrics, its profiles or an admin's page. A master that gets no answer asks the leading master about an admin's token.
If that fails too, a token gets only the metric `tern_healthy`, which `/healthz` tells anybody. A machine's certificate still gets everything.

**A token stops working when `tern token revoke` returns,** on open connections too. The leading master tells every server and master, and waits until each has heard, or
has lost its lease and, if it is a server, been fenced. Each node also asks etcd once a second, and looks the token up for every call.
A read, conditional write, profile or call to the master that is still running is ended within two seconds.
A plain write that had begun may finish, and so may the sending of what a read has already found.
