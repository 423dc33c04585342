# The check of the leases

Somebody who wrote neither read [1530](1530-a-lease-runs-while-etcd-answers.md) and the commit that took part of it back, 94f104d3, and struck real processes.
The load did not wait for answers. Every scan, and at the end every row, was checked against what had been acknowledged. **No answer was wrong in any run.** The machine was crowded throughout.

## The soak

Three masters, four servers and three storage nodes shared three cores with other work, at a load average of 98 to 333 on 32 cores. Each round offered 1.5 million readings a second for 25 s, where at most about half were taken.
A third of the rounds killed a server meanwhile, and a third froze one for 15 s.

| program | minutes | surges | servers struck | fences | **of healthy servers** | rows checked |
| --- | --- | --- | --- | --- | --- | --- |
| 94f104d3 | 31 | 42 | 28 | 28 | **0** | 106 million |
| with B1085's fix and [1621](1621-a-recovery-on-full-cores.md) | 17 | 25 | 17 | 17 | **0** | 46 million |

In the first the leader resigned twice, "since etcd answers another master much sooner". Once nobody led for 3.5 s.

## Standing still

Four servers took 10,000 readings a second. Each figure is one run.

| who stands still | fences | readings acknowledged meanwhile |
| --- | --- | --- |
| all three masters, or all nodes, for 12 s in every 15 | 0, 0 | 60%, 39% |
| one master of one, or all three, for 1.5 s at a time | 0, 0 | **9%, 13%** |
| all nodes, for 1.5 s at a time | 0 | none |
| each sync of three masters takes 0.45, 0.7, 1.0 and 1.3 s | 0, 0, 0, 0 | 100%, 94%, **6%, 8%** |

| all servers stand still | fences at 94f104d3 | with the fix of [B1085](bugs/3085-b1085-a-pause-made-a-renewal-late.md) |
| --- | --- | --- |
| for 1.5 s, with 20 ms between | 7, 0 | 1, 0 |
| for 2.5 s, with 20 ms between | 5, 4 | 7, 1 |
| for 1.5 and 2.5 s, with 200 ms between | 0, 0 | 0, 0 |

The first of each pair ran at a load average of over 150, where a process may get no core in 20 ms. So the runs show the fault, and only the test shows that it is gone.

**A slow etcd stops the service, though it ends no lease.** A server refuses requests while it has no prompt renewal. That is as at 5206ee07, and the manual now says so.

**A failed server's lease does stretch.** With the masters standing still for 1.5 s at a time, a frozen server was not fenced in 70 s, with one master and with three. The others acknowledged 3 to 5% of the readings meanwhile, so a fence would have gained little.

## By reading

`embedded.revokeExpired` is sound if its process freezes between any two lines: an age can only come out too small, and the reads that it counts must follow the renewal. A renewal that comes between the look and the revocation succeeds, and its server is fenced a moment later.

## The test that was reversed

`TestALeaseIsNotHeldIfEveryRenewalIsSlow` was not strict enough. It would pass if no renewal ever counted, and it did not ask that the lease end, which is what B468 needs. It never reached the read in `hearsEtcd`.
`registry.TestASlowLinkEndsALeaseAndTheHoldersOwnPausesDoNot` replaces it. It has its case, a link on each side of the limit, and the server's membership. Nobody else has read it.

Without the limit, the simulation of B468 fails as that commit says. The slow server is evicted at once and joins again. It is then a member for over 20 s without serving.
