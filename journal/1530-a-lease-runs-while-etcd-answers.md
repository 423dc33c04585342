# A lease runs only while etcd answers

## Problem

The judge of [1350](1350-one-judge-of-failures.md) evicted no healthy server, but leases still ran out ([1410](1410-the-check-of-the-detector-and-the-relays.md)). Three timers counted time in which nobody could have been heard:

- etcd's own, while its leader was frozen, starved or waiting for its disk. It renews no lease that has run out by its clock, and only a new leader starts them afresh.
- The node's, which called a renewal off after a second, and waited another second after each answer. A starved process needs a turn on a core for each of those steps.
- The log's, which gives up after 15 s without storage nodes. A server was fenced for that after all nodes had had a thousandth of a core for 40 s.

## Options

| option | why not |
| --- | --- |
| The leading master renews for the servers that it hears. | Its renewals wait for the same disk. A server that is cut off from etcd would keep a lease that it cannot use. |
| Long leases, which only the judge ends | It leaves every doubtful case to the lease, and would need a rule for each. Storage nodes have no judge. |
| A server takes a new lease for the same incarnation. | That was built and undone ([B82](bugs/582-b82-recoveries-that-can-pass-a-minute.md)). |
| A lone leader elects itself again, by an empty entry. | It rests on etcd's insides, and would race with the revocations, as [305](305-most-masters-wake-together.md) did. |
| **etcd is told that each lease lasts a year longer, and its leader revokes those that are overdue.** | |

## Choice

The last. The leader reads through Raft four times a second, which waits for all that a renewal does. A lease of 5 s ends when it is that old and 19 reads have been answered since its renewal.
To all but the member a lease is what it was: it ends once, and for good. Only etcd's API is used, so the hook in its log ([242](242-a-leader-that-wakes.md)) and the race to hand over on waking (305) are gone.
A leader whose disk hangs still hands over, since every call waits for it.

A node now sends a renewal every second, whatever has become of the last. The log counts no wait from which its process woke 250 ms late.

Fences of four idle servers, with real processes that were stopped by signals. Each figure is of one run, with old and new side by side:

| who stands still | old | the leader's count alone, with no renewal called off | with renewals by the clock too |
| --- | --- | --- | --- |
| a lone master, for 10 s | 4 | 0 | |
| a lone master, for 1.5 s at a time with 1 ms between, for 25 s | 4 | 0 | |
| all three masters, for 10 s | 0 | 0 | |
| all servers, for 1.5 s at a time | 3, 2 | 4 | 0 |
| the same for 2.5 s at a time | 7 | | 2 |

## Tests

`embedded.TestAMemberInDoubtThatItLeadsRevokesNoLease` and `embedded.TestALeaderThatHasStoodStillHandsOver` went with what they tested. [B988](bugs/2988-b988-starved-nodes-lost-their-leases.md) names those that replace them.
The two tests of a lease's checksum look for the longer length.

## Wrong guess

- That it was enough to call no renewal off: see the table's middle column.
- That starving all nodes alike would show the fault. Twelve of them had the lowest priority on one core, beside 3 and beside 12 busy loops, in a surge. The old program fenced nobody, probably since etcd kept electing.

## Part of it was taken back

Counting slow renewals brought B468 back: a server whose link delayed it by 1.2 s stayed a member, and held up expiry. `TestBugAServerWithASlowLinkStopsExpiry` failed with each of eight seeds.
So an answer that takes over a fifth of the lease does not count at the node, as before, though the attempt is still not called off. `TestALeaseIsNotHeldIfEveryRenewalIsSlow` replaces `TestALeaseLastsThoughEveryRenewalIsSlow`, and asserts its opposite.
The figures above for servers that pause are from before this change. The better cure is for the cluster's time to do without such a server.
