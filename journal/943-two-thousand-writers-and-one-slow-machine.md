# Two thousand writers and one slow machine

## Problem

Three runs of 1,000 nodes ([942](942-record-of-a-thousand-nodes-with-relays.md)) collapsed within seconds when 2,000 writers began, and did not recover. One to a few machines' links were full, while most machines were nearly idle.
The clients made 30,000 to 120,000 connections a second.

Every fallback was cheap for one client, and all took it at once. A share that a relay could not answer for meant a question to its owner, and a refused one a direct write. Each needed a new connection and three calls of greeting.
An unanswered dial was repeated every 200 ms. For one machine of 14 servers that is 28,000 connections, which kept it too slow for the relays.

## Options

A smaller cluster showed the same: 126 servers on nine machines, 2,000 writers and 420,000 readings a second. One machine's packets were delayed by 400 ms for 2 s. Then a machine lost power, and then a zone.
Each row adds to those above, and was run once. Figures are the worst batch, and in brackets when the tablets were back.

| | the slow machine | a machine lost | a zone lost | at full size |
| --- | --- | --- | --- | --- |
| 8f239e57 | | | | collapsed (run 2) |
| very wide writes wait 5 s for a relay, and pause after many dead servers | collapsed | | | collapsed (run 3) |
| they wait 15 s, and ask about shares through a relay; readings once a second; dials repeat less and less often | 4.5 s | 15 s (10) | collapsed | |
| they wait 45 s, pause for a third of their age, give a relay 2 s, and send two shares direct at a time | 7.3 s | 17 s (6.1) | 38 s (14) | |
| no pause after an owner's new tablets; servers that leave the groups are looked up at once | 7.9 s | 16 s (7.1) | not run | |
| groups are renewed during a pause | | | | recovered from the start in 33 s, and collapsed in the next phase (run 5) |
| relays and deputies are on different machines | | | | the worst batch of the start took 0.8 s; 16 s (5.2); 44 s (23) (run 6) |

In runs 3 and 5 the same machine was the worst. The hash of the names had given it two relays, and its tunnel was full from the first seconds.
Run 6 was also on calmer hosts than run 5, so the last row's gain is not that change's alone.

Reasoned, and not built:

- **A limit on each client's dials to one machine.** It does nothing where each server has its own, and 2,000 clients with one dial each are still too many.
- **A relay that waits seconds for an owner.** That holds the answers for the rest of its group.
- **Starting the benchmark's writers gradually.** A lost machine makes the same crowd.

## Choice

All of the table, in `client/crowd.go`, `client/redial.go`, `rpc.hedged` and `relaygroup.spread`. The long waits apply only from 70 servers on.

**A client cannot tell how many others there are, so sixteen pay as 2,000 do.** Their worst batch after a machine's loss had ended with the recovery, and now ended 8 s after it. A frozen relay holds a write for 2 s, where it was half of one.
And 44 s is close to the 45 after which writes go direct again. Relays know how many writers they have, and could tell them how long to back off.

Sixty random schedules passed with the threshold set to one server. `sim.TestInALargeClusterWritersDoNotTurnToOwnersThatAreBrieflySilent` fails without the change.

## Wrong guesses

- That the generators were short of memory in run 2. They were busy dialling.
- That only the fallbacks were at fault. They made the collapse last, but two relays on one machine began it. Run 3's counters already showed those.
- That a cut between an owner and its relays tests only the relays. The owner was fenced in 2 runs of 60, which rightly left a write unknown.
  The first two tests in `crowded_relays_test.go` now delay just the deliveries. The first had also passed without the change, until its silence lasted 5 s.
