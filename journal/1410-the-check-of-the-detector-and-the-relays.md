# The check of the detector and the relays

A reader who wrote neither checked [1350](1350-one-judge-of-failures.md), [1340](1340-relays-answer-by-owner.md) and [1341](1341-shares-are-sent-again.md).
The machine's load average was 90 to 590 throughout. So the runs show what is applied and who is evicted, and no times.

## Method

Twelve servers and three masters ran as processes. Writes came at a fixed rate, each from one of several clients, and overwrote 48 rows at one timestamp. One that failed or was slow was followed at once by another.
The table's change stream then showed every application. An acknowledged write had to be there once, a refused one never, and none after a later write of its row. A last scan had to agree.

## What held

No write was lost, applied twice, applied though refused, or applied late, in over 4 million changes.

| faults | result |
| --- | --- |
| Relays killed, relays and owners paused for 0.3 to 2 s, moves, and short deadlines | Only the killed were fenced, but for B920. |
| Every node paused for 1, 1.4, 2 and 3 s. Then eight leaders paused or killed in turn. | No server was fenced, and no write failed. |
| A zone with the leader frozen, with the nodes on two full cores | The judge evicted only that zone, in both runs. |
| The only server, and the only master, paused for 3 s | Nobody was fenced, and no write failed. |
| With TLS, a server paused for 4 s; and the leader, without load | Both were replaced within 2 s, and the server came back. |
| A token of 2,400 rows a second, offered twice that | 1,900 to 2,600 were acknowledged each second. |

The judge evicted no healthy server in any run.

## What did not

- [B920](bugs/2920-b920-a-hanging-disk-under-etcd-ended-every-lease.md): a disk that hangs under etcd ended every lease. It gives the words that 1350 saw for its one healthy server, whose log is lost.
- **Leases also run out on starved cores.** With a small share of full cores, healthy servers were fenced in the same words, with no disk involved. That is not mended. The judge hears such a server, but cannot prolong a lease.
- [B921](bugs/2921-b921-questions-about-the-departed-cost-connections.md) and [B922](bugs/2922-b922-a-servers-address-went-to-another-kind-of-node.md).
- **A graceful restart can make a relayed write unknown** if the cluster is slow just then: 52 rows in one run of ten restarts, and 2 in one of two. That is not mended.
  Those two ended with "connection refused". Probably the relay gave up a delivery after 500 ms, and the owner had exited before a copy came. An owner could stay until its unanswered names have been asked about.
- By reading: a master or storage node at the address of a server that left within a minute counts as departed. Calls to it are then broken off after a second's silence.

**Not shown.** The runs with packet loss, and several with TLS or restarts, were starved, and many writes missed their 20 s. Those that reached their check had no wrong answer.
A wide surge and the draining of slow servers were not run.

## The changed tests

| test | finding |
| --- | --- |
| The four with a lease of 5 s and 1 ns | They keep their assertions, but nothing tried those cases with the default. `sim/replaced_test.go` now does, and "etcd elects" has the default again. |
| `embedded.TestALeaderThatHasStoodStillHandsOver`, and `wiretest`'s frozen node | The first no longer shows that the meter is wired to the handover. The second is stricter. |
| `sim.TestARelayedWriteCannotLandOnceItsCallHasReturned` | Any reading excused the next write. Now only the case that asks for readings has that excuse. |
| The tests of a slow relay | The cases of a slow machine, and of a relay that owns a row, had gone. `TestASlowRelayThatOwnsARowCausesNoDirectWrite` has both. |
| `TestACrowdsWritersDoNotTurnToOwnersThatAreBrieflySilent` | Weaker, 3 s for 5, as the design is. |
| The stream model's stamps | It let any changes share one. Now only drops may, or writes that were under way at once. |
