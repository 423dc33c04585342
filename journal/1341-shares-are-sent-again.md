# Shares are sent again, and writers keep to their relays

## Problem

A writer learnt what became of a share in four ways: from the owner, through a deputy, through a deputy that had first examined the relay, or through any relay of a large cluster.
A refused share went direct to learn why. Since all writers do those things at once ([943](943-two-thousand-writers-and-one-slow-machine.md)), there were other rules from 30 servers on, and again from 70.
Those took the number of servers for the number of writers. So a lone writer waited 10 s for an owner that only the relays missed ([B541](bugs/2541-b541-a-wait-for-an-owner-that-relays-miss.md)).
And each writer learnt of each move by a refusal, and a call to the old owner.

## Options

| question | option | why not |
| --- | --- | --- |
| What follows silence? | A question without rows | A second kind of request at the writer, the relay and the owner. A share is under 4 KiB. |
| | Break the call off, and then send a copy | Each writer would connect anew to the machine that is slow. |
| | **A whole copy through the next relay, while the first call goes on** | |
| What if no relay reaches the owner, and a copy is unanswered? | `wire.Inquire` | A second path in the client. |
| | **The same call, to the owner as its own relay** | |
| Where do shares wait for an owner that is away? | At the relay, for their terms, again and again | Every stuck batch is sent twice a second. With a zone down, that is millions of shares a second. |
| | At the writer, which polls | Either thousands of calls a second at each relay, or a second added to each stall. |
| | **At the writer, with one call for readings that the relay holds** | |
| Who may go direct? | Those to whom the relay gives a token | No relay is left to give one when all are silent. |
| | **Each client, after a time that grows with its relays' connections** | |
| How are moves learnt? | A number in each answer, and a call to fetch the rest, as in [1181](1181-one-design-of-the-write-path.md) | One more method, and a round trip for each writer and move. |
| | From the old owner | A dead one says nothing. Nor does it know the epoch that terms for the new owner need. |
| | **The new owner tells its relay, which adds what the writer has missed to its answer** | |

## Choice

A share is a named attempt in the owner's one memory (`once.Memory`), and the writer counts its copies with `once.Copies`. Every share that reaches its owner's handler gets an outcome for good.
A refusal is an ordinary error, which the write treats as it does a direct one's. One of a final kind means that only a direct write will do: for an invalid entry, a row's lock or place, or a throttle.
Those concern one row or tablet, and so are no crowd.

A call leaves its relay's window with its first message, so a slow owner's shares hold no credit. An owner's time to come back pauses only the shares for that owner.
Relays' intake and deliveries pass the process's gate, and a background writer's shares have deliveries of their own.

Two waits replace the rules by size. Each has 10 ms for every connection that a relay has.

- A client turns to one owner that two relays miss in each **gap**, of 1 to 6 s. So a cluster's owners get at most about 330 such connections a second from 2,000 writers, however many are slow.
- It turns to all after its **patience**: 5 s and twice that allowance, up to 45 s.

With ten moves a second, 30 servers and 64 writers, on 4 shared cores. One run each:

| | look-ups in 11 s | a batch's p99, ms |
| --- | --- | --- |
| before | 1,642 | 65 |
| answers by owner ([1340](1340-relays-answer-by-owner.md)) | 1,826 | 83 |
| and this | 12 | 35 |

[1342](1342-record-of-the-new-relays-on-32-cores.md) has 126 servers and 2,000 writers behind a slow machine.

### What is worse

- A write for 10 to 29 servers used to go direct after 200 ms without a relay. It now waits 5 s, as wider ones did. So does the first of a client that is over 300 ms away.
- A few writers connect to an owner that is silent for over a second. With 70 servers they used to wait for 10.
- An owner admits deliveries by table. It does not see the writers' tokens, which only the relay's gate and quotas tell apart.
- A recovery of over about 500 tablets in one group is announced only in part.

## Wrong guesses

- That a relay which has failed a call may be asked for readings at once. It gave them, was taken back, and got the copy that was to avoid it.
- That any failed reading is a reason to list the groups again. Any node answers that, so with all servers slow each writer connected to six. The last relay that answered is now asked.
- That a held call of a second is enough. A crowd looks for a way only every 1.5 s, and so missed its owner's return for long enough to go direct.
- That a share which is given up needs both a timer and `Outlast`. A planted bug in the second went unnoticed, since the first hid it. One is left.

## Tests that went or changed

| test | now |
| --- | --- |
| `relay.TestACrowdsQuestionsCostASlowOwnerFewConnections` | There are no questions. Copies share the owner's one delivery. |
| `client/pace_test.go`, with `TestOneSlowOwnerCostsAnOldWriteNoLongPause` | The pause is gone. `sim.TestASlowOwnerHoldsUpNoOtherOwnersShares` has a slow owner. `sim.TestACrowdKeepsToTheRelaysThroughASlowSpell` and `…ThroughTheLossOfAZone` are unchanged. |
| `client.TestARelayThatRefusesATokenOverItsLimitHasNotFailed` | The caller gets the refusal, and nothing goes direct. |
| `sim.TestALostRelaysSharesAreAskedAboutThroughItsDeputy` | `TestALostRelaysSharesAreSentAgainThroughTheNext` |
| `sim.TestInALargeClusterWritersDoNotTurnToOwnersThatAreBrieflySilent` | `TestACrowdsWritersDoNotTurnToOwnersThatAreBrieflySilent`, with 2,000 connections and 3 s. The old one had one writer and 5 s, and forbade what B541 asks for. |
| `sim.TestInALargeClusterWritersKeepARelayThatIsOnlyBusy`, `TestInALargeClusterWritersKeepARelayWhoseMachineIsSlow` | `TestWritersLeaveASlowRelayButKeepItsConnection` |
| `sim.TestInALargeClusterASlowRelayMayStillAnswerWhatItsDeputyCannot` | `TestASlowRelayMayStillAnswerWhatNoOtherCan` |
| `sim.TestARelayedWriteCannotLandOnceItsCallHasReturned` | It loses copies in place of questions. The next write may be relayed if readings have come since. |
| `sim.TestARelayedWriteOfAGatewayNeedsItsCallerAndItsLease` | The refused write may be relayed more than once. |
| `sim.TestARelayedWriteThatIsRefusedNeverLands` | It gives up at the first retry, which is no longer a direct one. `TestALateCopyOfAShareDoesNothing` has the copy that comes within its terms. |
| three planted bugs in the receiver's own memory | Those in `once.Memory`, and two new ones: every copy is applied, and one copy's refusal is believed. |
