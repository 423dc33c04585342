# B76: A client that could not reach one server never reached its rows

## How it showed

In the simulation and in the check of the promises, clients were cut off from one server that all nodes could reach. Its rows were not served to them for as long as the cut lasted.

## Cause

A client only ever called a tablet's owner. No node was at fault, so nothing moved the tablets. Nor should a client's word do that: one with a bad link could then have every server fenced.

## Fix

Once its dials to an address have failed for 2 s, a client asks one other node each second to relay it: a few servers first, then the addresses that it was given, and the leader. That runs in the background,
so calls to a dead server fail as quickly as before. The relay connects only to a server that holds its lease, and copies bytes. TLS and the token go from end to end, so the relay lends no authority.
A relayed connection is used for 30 s, and as often the client tries the direct way again.

## Test

`sim.TestBugAClientThatMissesOneServerNeverReachesItsRows`, `sim.TestAClientGoesThroughAMasterAndReturnsToTheDirectWay` and `secure.TestARelayLendsNoAuthorityAndLeadsOnlyWhereItMay`.

## Cost

The protocol has one more call. A node relays at most 512 connections, with 32 KiB each, and any token can use those up. A relayed call takes one more hop, and ends as unknown if its relay dies.
A firewall between clients and one server no longer keeps them from it. While a server is dead, each client that still calls it makes one more connection a second. Speed: not measured.

## Second review

The first test fails on the code before the fix. `sim.TestABusyClientFindsAnotherRelay` drops a server's packets to a client that has eight connections and short deadlines, and then kills its relay or cuts that off on either side.
The client was served again each time, and no increment counted twice. By reading only: a relay dials nothing but the exact address of a server that holds a lease, and presents no credentials. The server sees the relay's host,
which frees a caller from the limit on handshakes, but any good token does that for its own host too.
