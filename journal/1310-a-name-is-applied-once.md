# A name is applied once, and a lost answer is asked for

This builds section 4 of [1181](1181-one-design-of-the-write-path.md), and replaces the part of [289](289-a-call-that-stands-still.md) that learnt outcomes.

## Problem

A reset connection made a write's outcome unknown, although its owner lived and knew it. With one in seven sends followed by a reset, 72 or 73 of 400 increments failed, each after a second's wait.
A lost answer was learnt in one way for direct writes (a trace, only between hosts and only while the connection stood) and in three for relayed ones.

## Options

| question | option | why not |
| --- | --- | --- |
| Where is a name claimed? | In `commit.Pipeline`, under the commit lock, as designed | Voiding must then race each of an attempt's records, and a refusal before the claim is only "declined". |
| | **Round the whole handler** | The first copy runs, and whatever it ends with is the outcome. Nothing is added to the commit lock, and an attempt of many records is no special case. |
| What keeps a forgotten name from being applied? | Its terms, as designed | Confirmations and renewals revive terms, so each needs an argument. |
| | **The memory's own horizon** | It forgets by pages of `Until`, and claims no name of a forgotten page. At most once then rests on no clock and no terms. |
| What binds a name? | Its token and table, as designed | A relay delivers as a node, so a copy's token depends on its route. |
| | A hash of 64 bits, for a smaller table | Reckoned at one false "applied" in four years of 600 busy servers. |
| | **Nothing: the whole name is the key, and a secret** | As for cancellations. Tokens only share out the room. |
| What does a direct writer send again? | Whole copies, as designed | They cost the upload twice, queue in admission, and have half-spent terms. |
| | **The name without its rows** | After a break it voids: the answer is the outcome, or a refusal, and then the rows go under fresh terms. That is one more round trip, and only if the request itself was lost. |
| And on silence? | A question every 0.2 s | A slow server would get a new connection from each writer. |
| | **One each second, one at a time for each address** | It is answered at once, and voids nothing whose terms still hold. |

## Choice

The options in bold. An owner takes whole copies too, by any route. Only the direct writer has no use for them.

### The trace stays, for less

The design deletes `rpc/trace.go`. But it is also what keeps a scan under a second when one connection stands still, and a scan has no name.

| in its place | why not |
| --- | --- |
| Send a silent read again | It doubles the slow reads of a server that is overloaded. |
| A pulse every 0.1 s from every handler | Pulses are late just when the cores are full, and then all reads are repeated. |
| Names for reads | The trace again, a layer higher, with a lock for each read. |

So a trace now only finds that a connection stands still, and breaks it. It no longer voids calls or remembers answers, and what follows is as after any break.
That also removed a trap: it answered "busy" for a stream whose last frame was stuck, which would have been a false refusal of a relay's streamed write.
An administrative change is no longer traced, since it would become unknown. It waits the stall out.

## Numbers

"Without" is the same commit with the memory and the questions compiled out. Three runs each.

| | without | with |
| --- | --- | --- |
| 400 increments through resets of real sockets: failed | 73, 72, 73 | 0 in each of 20 runs |
| and seconds taken | 16, 12, 14 | 0.06 to 0.14 |
| claiming and settling a plain write: ns; heap bytes | | 307, 302, 323; 33, 51, 34 |
| the same for an increment | | 422, 427, 414; 197, 146, 140 |
| `bench fleet --unbatched --writes-only --rate 40000`, 3 cores: the nodes' CPU s per million | 29.3, 32.1, 31.2 | 32.7, 30.0, 27.8 |
| there, the client's | 44.8, 47.0, 42.7 | 44.2, 32.7, 45.9 |
| there, the nodes' peak GiB | 0.57, 0.59, 0.57 | 0.56, 0.59, 0.58 |

The cost is below that benchmark's noise. At 100,000 calls a second the memory is reckoned to take 3% of a core, and 6 MB. It is swept only when a name comes, so an idle server keeps the last second's.
A plain outcome is a position in a map without pointers. The names of one page, 134 ms of `Until`, are dropped together.

## Tests

`once.TestANameIsAppliedAtMostOnceAndItsSenderIsToldTheTruth` drives the real guard, terms, memory and `Copies` with a sender that does at random all that `Copies` allows. Each of these wrong rules, planted by hand, failed it:

- Only the last copy's answer counts. A copy that is declined speaks for one that is unanswered.
- Another process's answer is a refusal. A forgotten name can be claimed.
- A question says "refused" and does not remember it. A full memory, or a copy that tires of waiting, says "refused".
- A question voids a name whose terms hold.

Six more are in `test/sim/mutants`. `sim.TestCountsAreExactThoughAnswersAreLostAndConnectionsReset` allows no unknown outcome, and passed 200 seeds.

Four tests need a write whose outcome is unknown, which a lost answer no longer gives. They keep their timing and their assertions, and now lose the questions too (`stage.unasked`):
`TestAChangeThatHasEndedAsUnknownUndoesNobodysNext`, `TestAnIncrementWhoseAnswerIsLostCountsOnceThoughItsTabletMoves`, `TestARunningServerIsNotKeptWaitingByASilentCatalog` and `TestBugACancelledWriteWaitsLongerWhileAttemptsRunOut`.
`rpc.TestACallerLearnsWhatBecameOfACallThatStandsStill` is now `TestACallThatStandsStillIsBrokenOff`. `rpc.TestEveryTracedCallIsDoneOnceOrRefused` is replaced by the model.

## Wrong guesses

- That a reset leaves the owner's work alone. An update is supervised, so the hang-up ended its wait for the log, and "unknown" would have been remembered. That wait now outlasts the connection.
  And a refusal for good that follows a hang-up is remembered as "busy", since the hang-up may be its cause.
- That one failed probe shows an owner to be deaf. What resets one connection resets the idle ones too. With a tablet that had just moved, 9 of 12 writers were told "unknown" by a live owner.
  Waiting 0.25 s did not cure it, nor did eight probes, each of which took the next dead connection. The idle ones are now closed, and the probe is made again.
- That much of `late` would go. Terms, cancellations and lapses keep a write from landing after its call has returned, which names do not. Only its branches for nodes without a guard went.
- That B537 would fall out. The server that never accepted the connection is gone by the time it is asked. B517 is about the history of rows, and is untouched.

## Later details, as of cluster version 7

**How long an attempt lasts.** Our clients keep a reading for 30 s. An attempt lasts until its deadline, but at most a second, plus one for each 16 MiB.
Each time that proves too little, the change gets more: 0.75 s more at first, then up to 7 s, and then up to three times as much. It gets that at once if its deadline is too near for these steps.
Other changes to that node get over 0.75 s more only if they have over 64 KiB or the reading took over 0.5 s, and only until some attempt is answered within 0.5 s.

An attempt of over 1.875 s also *lapses* after 1.75 s, unless the client extends it with `confirm-terms`, as it does four times a second while its caller waits.
On a slow link, the 1.75 s become twice the shorter of the last two small calls, plus 0.5 s. If small calls take over a second, every attempt is as long as its lapse.
A node keeps 4,096 confirmations whose requests have yet to come. A request that comes with under 0.5 s left waits up to a second for one.
