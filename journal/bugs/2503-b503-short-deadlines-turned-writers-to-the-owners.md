# B503: short deadlines turned a large cluster's writers to the owners

## How it showed

A review of the design suspected it. A simulation has 72 servers and 12 writers, each with a batch a second for all servers. Some servers' packets are 400 ms late for 3 s, as in [943](../943-two-thousand-writers-and-one-slow-machine.md).
Simulated machines cannot collapse, so it counts the cause of that collapse: how many of the 60 plain owners each writer calls, and the calls for a batch.

| slow | deadline | before, one run | after, four runs |
| --- | --- | --- | --- |
| all servers | 60 s | 0 owners | 0.1 to 0.8 |
| 14 with a relay | 4 s | 9.5 | 0.3 to 1.6 |
| 14 owners | 0.9 s | 14.3 | 0.8 to 2.5 |
| all servers | 0.9 s | **60,** and 58 calls | 0.2 to 1.8, and 9 calls |

## Cause

Every guard against crowds was switched off near a deadline: the relay's 2 s and the questions through a relay within 5 s, and the wait for a relay within 1 s.
The limit on direct shares belonged to the write, so each new write had a fresh one, and it ended after 45 s. A write that began while no group had a relay did not count as one of a large cluster at all.

## Fix

No choice of a way looks at the deadline. The scouts are gone: `detours` is one token bucket for the whole client, with no end.

The first attempt still had 12 to 14 owners a writer. A share that runs out of time is abandoned, and the next write went direct to cancel it.
To use the relay's late answer for that helped little, since the outcome was mostly unknown. A reading now says what the relay has `Seen` of the owner's clock, which settles the attempts that end before it.
To take a second off `Elapsed` would have been wrong: relays of cluster version 3 hand out readings for 30 s.

The review proposed that relays name the delay, and that one rule serves all sizes. That was not built. A relay on a full link cannot answer at all, and only a run with thousands of writers could show that the waits of 943 may go.

## Test

`sim.TestACrowdKeepsToTheRelaysThroughASlowSpell`, `late.TestOnlyWhatARelayHasSeenSettlesAnAbandonedAttempt`. **No run had thousands of writers,** so K39 stays open.

## Cost

A write for 30 servers or more fails at its deadline, where it went direct in its last second. In the spells above, up to 4 of 96 batches with 4 s failed where none had. A reading has one more field.
