# The relay carries its owners' log records

## Problem

With [relays](810-relays-for-wide-batches.md) and journals, a tenth of the customer (row A there) took 6.8 to 7.1 cores, and the aim is 6. A fifth (B) took 14.1, and the aim is 12.

`perf` on half of A, which is one group, at 8f239e57:

| | cores | of which |
| --- | --- | --- |
| 29 owners | 1.53 | sleeping and waking 0.39; applying rows 0.33; the log's streams 0.20; scans 0.06; `control.reach` 0.005 |
| the relay | 0.50 | writers' calls 0.23; deliveries 0.11; sleeping and waking 0.11 |
| 20 storage nodes | 0.86 | sleeping and waking 0.21; taking appends 0.16; syncs 0.12; answering them 0.12 |

Rows, scans and syncs are 0.5 of the 2.9, which is the floor. Nearly all the rest is messages: each beat had 60 between the relay and the owners, and 180 between those and the storage nodes.

## Options

| | messages in a beat of 30 owners | |
| --- | --- | --- |
| Each owner appends for itself | 240 | |
| The relay carries the records, and answers the writers itself | 66 | Not built. An owner would learn that a record is durable after its writer does. So every read would first have to ask the storage nodes, and the relay would need the log's rules on witnesses. |
| **The relay carries the records, and brings each owner the nodes' answers** | 126 | An owner's four messages are in one goroutine, so none wakes another thread. The owner decides as before, so no promise needs a new argument. |

Runs of 10 s on 32 quiet cores and one disk, one each, with nothing but carrying added to 32639353:

| | cores | commits a second | batch p99, ms |
| --- | --- | --- | --- |
| A, before ([912](912-record-of-speed-with-relays-and-journals.md), 20 s) | 6.8 to 7.1 | 850 to 1,026 | 37 |
| A, with both groups' beats together | 5.4 | 458 | 46 |
| B, before (810, 20 s) | 14.1 | 1,728 | 143 |
| B | 10.9 | 874 | 120 |

The earlier runs were on other hosts. In turn on one, with 15 servers and folders in memory, 1.38 cores became 1.20, and 1,377 commits 332.
In A, a median beat takes 2.4 ms to gather the records, 2.8 to sync them and 1.2 to tell the owners. By the profile, the second option would save about 0.5 cores more there.

## Choice

The third: see [the design](../docs/design/relays.md#carrying-the-logs). It costs a batch one more round trip, and each record crosses the relay's network four more times.

A storage node takes a record from whoever brings it first, since an offset has only one content. So the owner can always send it too, and needs to know nothing about what became of the relay.

## Wrong guesses

- That an owner should stop using a relay which has not had its record acknowledged. Under load, shipments overtake each other, and the nodes decline the early one. Only silence counts now.
- That a copy which has owed an answer for 20 ms should be written directly. When all three were slow, that brought back the 180 messages just when there was no time for them: see [936](936-what-a-wide-batch-waits-for.md).
- That idle calls such as `control.reach` were worth removing.

## Tests

Four more planted bugs are about carrying. Two helpers of `test/sim/relays_test.go` assumed that a delivery has two messages. The tally now counts calls, with the same bounds.
`holdReceipts` cuts the link at the owner's second message, which is still its receipt. `TestAnOwnerSendsTheRecordThatAFrozenRelayHas` and `TestAFaultAtEachMessageOfACarriedWriteCostsLessThanASecond` cover the first.
