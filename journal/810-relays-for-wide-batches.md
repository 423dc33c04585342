# Relays for wide batches

## Problem

At 600 servers, a batch of 1,000 unsorted readings has about two rows for each of 490 servers. Each pair was a call, a log record and a share of a sync on three nodes.
That was modelled at 225 cores for 2 million readings a second. A tenth of that cluster, with 256 writing clients, carried under 95,000 of its 200,000 a second ([785](785-a-benchmark-with-many-writers.md)).

## Options

A bare prototype compared the designs at 30 servers, 20 storage nodes, 100,000 readings a second and 512 writers, with folders in memory. Multiply by 20 for the customer.

| | calls and appends a second | writers' cores | nodes' cores | p99, ms |
| --- | --- | --- | --- | --- |
| direct, 16 writers | not carried | | 6.5 | 1,700 |
| direct, 16 writers that gather for 20 ms | 31,300 | 1.0 | 3.7 | 35 |
| direct, commits 20 ms apart | 53,200 | 1.5 | 4.4 | 116 |
| a relay, with a beat of 10 ms | 13,400 | 0.31 | 1.95 | 16 |
| **a relay, 20 ms** | 7,900 | 0.25 | 1.19 | 26 |
| the relay also carries the owners' log records | 3,800 | 0.30 | 0.60 | 26 |
| the relay logs first | 2,600 | 0.32 | 0.37 | 12 |
| each batch sorted to one server | 400 | 0.13 | 0.22 | 4 |

Logging first acknowledges a write before its owner has judged it. With carrying, an owner learns that a record is durable after its writer does, so reads must wait.
Sorting is the customer's to do, and the manual says so. Multiplexing the transport won only with many calls to one peer (7 µs against 23), and lost with one (166 against 130), which is what a beat leaves.

Within a relay's design:

- **Whose terms.** The relay could check the writer's terms and make its own for the owner. But a writer that asks an owner about a lost share must know which process it was bound to, and until when.
  So the writer makes the terms for the owner, from readings that the relay brings it. That costs 45 bytes a share, and every argument in `late` holds unchanged.
- **Who makes the groups.** The leader could cut them by load. A hash of the names needs no master and no stored record, and a death moves nobody. Groups then have 15 to 45 members, and know nothing of load:
  with all 2 million readings on 60 servers, two relays take a million each.
- **What a relay answers.** Errors row by row would need every refusal's meaning, places and pushback to pass through it. A share is instead applied whole or refused whole, and a refused one goes direct.
  That is one call either way. It also keeps a row's order when only its first entry fails.
- **After a lost relay.** Calling its writes unknown would fail a twentieth of all rows in flight although their owners are well. Sending them again could undo another writer.
  So an owner keeps the IDs of 10 s of shares, 8 bytes each, and a question first calls the share off.
- **A sender for each share.** That was the plan, since a row's history ignores a sender's own writes. But a client that wrote a row twice within a few milliseconds was then refused by its own write,
  and `sim.TestSharesOfWideBatchesShareSyncsAndLoneWritersDoNotWait` failed. A share now has the sender that a direct write would. It is safe for the same reason: once a client has given up an attempt,
  its next write to that server goes direct and calls it off. Each caller of a gateway is still a sender of its own.
- **Puts with the server's time, and deletes.** They go direct, so the width of a write still lengthens their send delay. Relaying them looks safe: a lost relay leaves nothing unknown, and two senders' shares
  with one row never share a record, and so a timestamp. One client's two shares could, so that would need a check. It is the way to delete the width from `SendDelay`.

## Choice

[The design page](../docs/design/relays.md) describes it.

All runs are of `tern bench scale --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31`, on 32 cores of a shared EPYC host. Row A is
`--servers 60 --stores 40 --tablets 120000 --rate 200000 --batch 100 --writer-clients 256`. B doubles all but the clients. C has A's cluster, `--rate 2000000`, batches of 1,000 and one client.
Cores are those of servers and storage nodes. The aims are 6, 12 and 14 cores, and 10 for A through the Bigtable API, with a p99 of 50 ms for batches and 10 for scans.

Relays by themselves, before the storage nodes had journals (2e4d9d84, one run of 12 s each, while the host kept one to three cores waiting):

| | readings a second | cores | clients' cores | batch p99, ms | scan p99, ms |
| --- | --- | --- | --- | --- | --- |
| A, on disk | 187,000 | 16.0 | 2.0 | 876 | 24 |
| A, in memory | 199,000 | 10.4 | 2.3 | 94 | 27 |
| A through the Bigtable API, in memory | 199,000 | 13.3 | 2.2 | 44 | 16 |
| C, in memory | 1,490,000 | 15.3 | 7.9 | 3,129 | 20 |

C's 16 writers have 64 batches in flight, and so need answers within 32 ms. When owners took over 20 ms for a beat, every batch took two.
So a beat with 320 cells for each owner goes after 12 ms, and a client waits at most 1 ms to merge its calls to a relay.

With the journals, and the servers' cheaper reviews of their tablets (6ef0cd2e, **on disk,** one run of 20 s each; every reading was relayed and none lost):

| | readings a second | cores (aim) | clients' cores | syncs a second | batch p99, ms | scan p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A | 199,000 | 7.6 (6); 6.5 to 7.0 in three calm halves | 2.0 | 954 | 44 | 6.1 |
| A through the Bigtable API | 198,000 | 9.3 (10) | 2.0 | 795 | 35 | 7.1 |
| B | 399,000 | 14.1 (12) | 3.4 | 1,728 | 143 | 15 |
| C | 1,543,000 | 15.5 (14) | 7.7 | 965 | 4,526 | 26 |
| A, `--disturb hiccups`, 8 s | 199,000 | 7.3 | 2.1 | 1,025 | 43 | 8.0 |
| A, `--domains 3 --disturb zone-down`, the 10 s after the recovery | 199,000 | 7.3 | 3.6 | 438 | 345 | 191 |

In the last, the report's own window of 9 s had 37 and 4.6 ms. The phase had 36,400 look-ups, which probably explain the rest.

With `--disturb kill-relay`, the second half had a batch p99 of 418 ms, and a worst of 2,041 with the victim's own rows counted. **That run then failed** for want of open files, so its rows were not checked:
each of 256 clients in one process asks 30 owners and writes to them, and keeps those connections.

What is left:

- **C is not carried, and the shorter beat did not cure it.** Its 64 batches in flight took 41 ms each. A slice of 24 servers on eight cores carried its share in one run of two.
  A third of an owner's CPU there is applying rows, nearly each to another tablet. A guess: all owners of a group do that at the same moment on shared cores, and a batch waits for the last.
- **A's servers,** on a slice: sleeping and waking 21%, applying rows 20%, the log's calls 11%. The relay's process is a sixth of all. Carrying the log's records would save the log's calls and many wake-ups, and was not tried.
- **B's tail** was not examined.

## Tests

Fourteen planted bugs in `test/sim/mutants` are about relays. The word was in use for a TCP tunnel through a node, so four tests were renamed and otherwise left alone:

| was | is |
| --- | --- |
| `TestARelayLendsNoAuthorityAndLeadsOnlyWhereItMay` | `TestATunnelLendsNoAuthorityAndLeadsOnlyWhereItMay` |
| `TestOnlyNodesAreRelayedToAStorageNode` | `TestOnlyNodesAreTunnelledToAStorageNode` |
| `TestABusyClientFindsAnotherRelay` | `TestABusyClientFindsAnotherTunnel` |
| `TestTheDeathOfARelayFencesNoServer` | `TestTheDeathOfATunnelFencesNoServer` |

`TestACallSaysWhetherItMayWaitForASync` no longer looks at `Unhurried`, which is gone.

## Wrong guesses

- A write with one share made the call in its own goroutine, as a direct one does, and so overran its deadline by the relay's patience.
- A fixed beat would hold a program that sends one batch after another to 50 a second. Exempting one writer was not enough, since an import has four.
  A relay now sends at once if nothing came during its last beat, and as many writes as that had are back within 5 ms.
- The calls were not all that was slow with many writers: see [811](811-look-ups-in-bulk.md).
