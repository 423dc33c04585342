# The intake learns from failures, and tells late callers from a slow cluster

This changes the limit of [1331](1331-the-gateway-keeps-its-callers-line.md). The code is `gateway/intake/line.go`.

## Problem

Under five times its capacity a gateway could answer nothing, and go on so after the surge ([B1080](bugs/3080-b1080-a-gateway-that-fell-behind-let-every-call-in.md)).
A trace of one intake, every half second, with all nodes on one core of a busy machine:

| s | succeeded | failed | refused | under way |
| --- | --- | --- | --- | --- |
| 9.5 | 84 | 0 | 438 | 66 |
| 10.0 | 3 | 10 | 3,582 | 92 |
| 10.6 | 0 | 92 | 2,554 | 604 |
| 11.6 | 0 | 121 | 0 | 2,170 |
| 14.6 | 0 | 3,603 | 0 | 1,841 |

A second after the last success the limit lapsed, as it should for a stuck owner. Each call then got a goroutine in place of a cheap refusal, the readers fell further behind, and the answers to pings with them.

Two more faults showed by the fake clock, with an owner that takes 100 writes a second, and 500 offered. When a limited flow stopped being slow, its whole line came in at once. And a late ping counted as a slow cluster.

## Options

| option | outcome |
| --- | --- |
| Time every failure | Not built. A stuck owner's calls would fill the limit, and hold up those for other owners. |
| Time failures that waited for room | Not built, for the same reason: stuck calls hold that room. |
| **Time failures that waited for their caller's word.** A flow is slow while a quarter of its calls fail so. | After a stall of 4 s in a surge, the model answers over 90% of its capacity, and 0% without this. |
| **Lift a limit by doubling it in each horizon** | With prompt pings, 100% in place of 82%. It starts from what was under way, and ends when answers cease for 100 ms, so stuck calls cannot stop it. |
| **Measure the wait for pings apart, and add it to the horizon** | See below. With pings 100 ms late and the old lifting, 82% without it and over 90% with it. |
| Add one and a half times that wait | 78% at 300 ms, and 28% at 500. |
| **Shorten the line by half of that wait** | 54% and 42% at 500 ms, in place of 36%. |
| **Count only a call's first ping** | 73% and 74% at 500 ms. A distant caller's write to a stuck owner spends much of its time on later ones. |

Single runs of 8 s, in per cent of the capacity. Each ping is late by a half to one and a half of the figure, a call may wait for two, and deadlines are 2 s.

| pings late by, ms | 0 | 100 | 200 | 300 | 500 |
| --- | --- | --- | --- | --- | --- |
| before | 82 | 75 | 77 | 68 | 49 |
| after | 100 | 99 | 88 | 83, 86 | 73, 74 |

One run of the new at 400 ms gave only 32%. Its writes ran out of time in the gateway's client, probably behind calls that held their room while they pinged again.

## Choice

The options in bold. On the one core at five times, the old program answered 0% of its capacity in small writes, twice, and 23% in single ones. Each run ended with seconds of nothing.
A build with the first three answered 13% and 55%, with no such second.
The host took a third to a half of that core, and the capacities varied twofold, so only the zeros mean much.

It does not make refusals cheaper, nor order small calls at the gateway's cores. So the goals for small writers and for other tables' p99 are likely as far off as they were. No quiet machine has timed it.
Single writes that are merged still pass the intake by, until the room for 2,048 calls is full.

## What stays

[1181](1181-one-design-of-the-write-path.md) wanted these deleted once there was one admission. It shares out time among calls that have come, and does none of their jobs.

| mechanism | why |
| --- | --- |
| The eviction of slow writes, and `slowServers` | The intake leaves a stuck owner's calls alone, and they hold memory. In `TestWritesThatWaitKeepNoOtherServersOut`, a write to a healthy server took 30 s without evictions, and 5 to 6 s without `slowServers`. |
| The dating of pauses | It keeps a write that was given up from undoing a later one. That is a promise of order, and no matter of load. |
| The gateway's budgets | They bound memory over all flows and strangers. The intake has a line for each flow, and no limit for a calm one. |
| The queue in `base/budget` | A holder is evicted only while somebody waits, and that takes 250 ms. Without it a stalled caller would have honest writes refused, which some stock clients never repeat. |
| `rpc/trace.go` | Names replaced it for writes, which ask their owner while they are silent. Nothing else finds a read's connection that [stands still](289-a-call-that-stands-still.md). |

Only the first row was tried. The others are from reading.

## Wrong guesses

- That it takes late clients. The gateway's own backlog is enough, since the answer to a ping lies behind it. The generator was 54 ms late in one of the runs that answered nothing.
- That it would do to time the failures that had waited long for a ping. A call that is read after its deadline fails at once, and must count too.
- That a limit could always be lifted by steps. Beside a frozen owner, a write to a healthy one was then refused in 12 runs of 50, and in 2 of 50 with steps only after a quick answer.
  The cause is older: such a write waits for room until a stuck one is evicted, and so made its flow slow for a second.
  That wait no longer counts if the rest of the call takes under 50 ms.
