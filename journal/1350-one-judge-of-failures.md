# One judge of failures, which does not wait for leases

[detection.md](../docs/design/detection.md) has the design.

## Problem

A frozen server cost its tablets 6 s, and a zone with the leader 11 to 13. Most of that was waiting for leases, on which no promise rests: 5 s for the server's, and for a zone
the leader's too, which etcd's election renews. Clients then found the new owners by timeouts of 1 and 2 s. At least 21 mechanisms judged peers, and four meters noticed a process's own pauses.

## The prototype

It polled with a timeout of 500 ms, asked two servers, and let one standby depose the leader. On 36 servers:

| seconds | before: fenced | tablets back | prototype: fenced | tablets back |
| --- | --- | --- | --- | --- |
| a silent server | 4.9, 4.6 | 6.1, 5.5 | 1.0, 0.8 | 2.3, 2.4 |
| a zone, killed | 6.9, 6.3 | 9.7, 9.6 | 1.2, 1.0, 1.6 | 5.4, 4.4, 5.1 |
| a zone, silent | 6.7, 7.3 | 10.1, 12.8 | 2.6, 2.6, 1.7 | 6.8, 6.3, 7.6 |

In one of six runs with a zone it fenced a healthy server during the replay. One cut link between two masters would have deposed every leader. And with 600 servers a poll is held for 1.8 s, so it could not have been quick there.

## Options

| question | option | why not |
| --- | --- | --- |
| What is the sign of life? | The answer to a poll | An overloaded Go process reads a new request only after thousands of runnable goroutines. Reports are also too dear to have four a second from 600 servers. |
| | The lease, made shorter | Each renewal goes through etcd's leader, so one slow disk there ends them all. |
| | **A few bytes that a timer sends down an open stream** | A timer's goroutine runs next on its core. |
| How long is too long? | A fixed second | See the prototype. |
| | A percentile of the gaps, as in an accrual detector | It learns slowly, a new leader has no history, and one overload hits all peers at once. |
| | **Ten times the worst recent delay of anybody, and at least a second** | One late beat is warning enough. Each beat carries its sender's own worst pause, so a new leader knows at once. |
| Who must agree? | Two servers | They would take over from the vote, which knows which side of a cut to blame. Two servers have no such witnesses. |
| | **Servers and storage nodes, all of whom miss it** | Only total silence is judged quickly. No test of a partial cut changed. |
| What shows that many share a cause? | A new flag for a server's zone | Nobody would set it. |
| | That they fell silent together | So do servers that one surge hits. |
| | **The same machine, or the silence of a domain's storage nodes** | A rack of servers alone waits for its leases, if it is over a tenth of the cluster. |
| How do callers hear? | Shorter timeouts in each caller | Reads, writes, look-ups, relays, replays and the catalog each have their own, and a busy server would be given up too. |
| | A call that waits for news | It is itself a silent call. Eight cheap questions a second cost no time, since a recovery takes longer. |
| | **The pool asks, and breaks off every kind of call** | |
| What is a slow link? | A mean round trip above the peers' | That describes a busy server, whose tablets would slow the next. |
| | **No quick answer at all for 30 s, from a prompt process** | |

## Choice

The options in bold.

A server used to tell of its stalls in etcd, since it might miss every poll. Heartbeats get through whenever it runs, so those records are gone.

A `--lease` over the default is waited out, since its help promised that.

## Results

Seconds until every tablet has answered a read. The slice has 12 servers, 12,000 tablets and 20,000 readings a second on four cores, with old and new in turn. The new program also had that day's other changes.
The full size is 60 servers, 120,000 tablets and 200,000 a second on 20 cores, with phases of 10 s. The host was contended in its first two runs, and a dash is a run that was cut off after 68 s.

| | slice: old | new | full size: new | of which until the fences | goal |
| --- | --- | --- | --- | --- | --- |
| a silent server | 7.4, 6.3, 6.2 | 1.8, 2.0, 2.0 | 3.1, 2.6, 2.1 | 1.5, 1.4, 1.2 | 2 |
| the leader's zone, killed | 8.4, 8.3, 8.1 | 2.5, 2.5, 1.8 | -, 10.1, 7.0 | 1.8, 1.6, 1.1 | 4 |
| the same, silent | 10.9, 8.2, 9.0 | 3.7, 3.9, 3.9 | -, 7.0, 7.7 | 2.9, 2.7, 2.5 | 5 |

**The full size misses its goals.** After the fences, a zone takes about 1.2 s until the data's tablets are dealt, and 3 to 4 s to open 40,000 of them on full cores. Those runs came before B850's fix and the restart of the search below.
A killed server of `tern bench fleet` is dealt out 53 ms after its death is seen, as before. The rest of its time is replay.

**Healthy servers.** 27 runs, 33 minutes in all, had surges of four times the capacity, or overload with a server or a zone lost. Their nodes had two cores of a machine whose load average was about 100, and six runs were cut off after 150 s.
The judge evicted no healthy server, and deposed no healthy leader. **One healthy server was fenced,** 37 s after a zone was lost: it "gave up its lease or could not renew it". Its log was not kept. The two ways to that, the lease and the log's `cutOffAfter`, are unchanged.

**Cost.** Following 600 servers and weighing them took 0.08 cores, in one run on that machine.

## Wrong guess

- In the model, of several servers that became slow together the first was taken to be alone, since it crossed the 30 s first. The count now goes by 15 s.
- [B850](bugs/2850-b850-a-busy-pool-never-asked-who-had-departed.md).
- A server that was late and then prompt again raised the news that starts a search of the whole catalog. Only the end of a cut does now.
- The search for orphans that a new leader began before the seals waited for the catalog, read every row, and found none. A seal now ends it. That gain was not measured by itself.

## What was not merged

The estimate was that 900 lines and 30 durations would go. **The product grew by about 1,200 lines and four durations.** The estimate took the mechanisms for copies of one, and most are not.

| gone | left, and why |
| --- | --- |
| Stalls in etcd, and the master's rules for them | The vote on cuts is in the judge, but still has its own calls: a server that the leader misses votes through another. |
| The loop that took pulses | The reading of clocks. Its rules need one round, with bounded round trips, of masters and storage nodes too. |
| The meters of the server and of etcd's member | The gateway's meter, which dates requests to 25 ms for a promise. |
| The client's count of answers, and its list of distant nodes | `files.Node` and the log's `stallAfter` judge a disk, and a node whose disk hangs still answers. etcd's steering speaks gRPC. |

So the leader calls a server in three loops, where it had four, and follows one stream.

## Tests

| gone or changed | now |
| --- | --- |
| `servermgr.TestStallsOfManyServersHaveASharedCause`, `TestStallsThatAreOverShieldNoOtherServer` | `judge.TestWhichStallingServersAreEvicted` |
| `servermgr.TestASettlingServerKeepsItsTabletsOrStaysEmpty`; the tests of `partition` and of the server's meter | the same names, in `judge` and `health` |
| `sim.TestBugASlowServerKeepsItsTablets` | `sim.TestASlowServerGivesUpItsTabletsAndIsNotFenced` |
| `embedded.TestALeaderThatHasStoodStillHandsOver` slowed the member's own loop | It tells the members of a stall. |
| `wiretest`'s frozen node said that it lacked a method | It says nothing. |

Four fault tests have as their case a node that pauses for 1.5 to 3 s and keeps its post. It is now evicted, and a change that was under way ends as unknown, which they did not allow.
They run with a lease of 5 s and 1 ns, which is waited out, and are otherwise unchanged: `sim.TestNoStoppedTabletWaitsForAMasterOrEtcd`, `TestADropOfAFamilyWaitsForAFrozenServer`,
`TestOnePauseOfAServerDoesNotMakeCancelledWritesWaitLonger` and `TestBugACancelledWriteWaitsLongerAfterAttemptsHaveRunOut`.

## Cost

A pause of 1 to 5 s used to be waited out, and the calls that it held then succeeded. Now it costs a recovery, and the writes that were under way end as unknown. So does an administrative change whose leader pauses for that long.
