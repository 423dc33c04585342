# B139: writes after a slow boot were lost, depending on which machines were heard first

## How it showed

`sim.TestBugALongBootHidesAClockThatStartedFromASavedTime` failed now and then on many machines: "row a has 1 of its 46 acknowledged versions". At a1a94e4 it failed once in about 150 runs.
The writes had expired a day early, as in [B25](525-b25-a-clock-that-boots-behind.md).

## Cause

Only the last leader's machine could show that the clocks had booted slow, and only in the first votes of a majority. In the run that failed, the other master led before the last leader had registered again.

Two more losses were found beside it. Servers stamp cells before the votes are in, but `Time.Resumed` began only with those votes, so the earlier cells expired when the clocks were set.
And a leader that never heard a majority recorded nothing at all.

## Fix

- Any witness that was running at the last publication can show a slow boot, also if it answers later in the term. In a gap the record keeps old witnesses too, so `Time.Heard` then lists those that were running.
- `Time.Resumed` begins with the term, and is published before the votes are in.
- Until they are, the record says `Slow` or `Unset` by the clocks that have been heard. The votes overrule that, if the same leader counts them.

## Test

These failed every time before: `sim.TestBugASlowBootGoesUnnoticedWithoutTheLastLeader`, `sim.TestBugWritesBeforeTheVotesAreLostWhenSlowClocksAreSet` and `clustertime.TestBugAMachineThatAnswersLateShowsNoSlowBoot`.
The opposite cases are `sim.TestAMachineThatTheLastLeaderNeverHeardShowsNoSlowBoot` and `sim.TestOneSlowClockBeforeTheVotesDelaysNoExpiry`. The test that first showed it is unchanged, and passed 500 times. No real machine was rebooted.

## Cost

More clusters pay B25's cost, that cells expire late by the next outage: one whose leader has a slow clock and is replaced before it has heard most machines,
and one in which a witness's address moves, in an outage, to a machine that booted under 5 minutes before it. The record has a new field, which older masters drop.

## Review

**How it showed.** Writes from before the votes were still all lost in four ways: the clocks were set before the votes came, or between two leaders;
the next leader counted the votes, after an outage of over 2.5 minutes; or a witness answered late, and proved a far later time.

**Cause.** The record did not say what time those writes were stamped with. So a step of the clocks passed for a part of the outage, and the votes replaced the provisional `Resumed`.
A leader that restarted on the same boot did not know that the votes were still to be counted.

**Fix.** `Time.Uncounted` has the first of those timestamps and their least lead over the proven time, until some leader has counted the votes. `Resumed` then begins no later,
and any clock or witness that is far ahead of them begins a `Suspicion`.

**Test.** Three new cases of `sim.TestBugWritesBeforeTheVotesAreLostWhenSlowClocksAreSet` and `clustertime.TestBugAWitnessThatAnswersLateExpiresWritesBeforeTheVotes` failed before.
`clustertime.TestBugALeaderThatRestartsForgetsTheWritesBeforeTheVotes` has the restart on the same boot. The opposite case is `sim.TestALeaderThatDiesBeforeTheVotesDelaysNoExpiry`. No real process was run.

**Cost.** If the first leader's clock is slow, or another long outage comes before the votes, the cells since the boot may expire late by that outage.
The record has a second new field. An older master drops it, and loses such writes as it did before.

## Only the servers' clocks are slow

**How it showed.** After a day's outage the leader's clock was right, and the servers' had stood still. Their writes from before the votes were lost: "row a has 0 of its 19 acknowledged versions".

**Cause.** `Time.Uncounted` assumes that servers follow the leader's suggestion. One whose own clock disagrees goes by the lower bound, and no suspicion covered those timestamps.

**Fix.** To a server that has never known the time, and that ignores a suggestion which is a large leap ahead, the time is unknown.

**Test.** `sim.TestBugWritesOfSlowServersBeforeTheVotesAreLost` failed before. No real process was run.

**Cost.** On such a server, writes with its time to a family with an age limit wait until the leader has heard a second machine, also if it is the leader's clock that is wrong. Servers of earlier versions do not wait.

## Servers that were only paused

**How it showed.** In the simulation, the servers' clocks and uptimes stood still for a day, while the masters and storage nodes were off. Their writes from before the votes were lost: "row a has 0 of its 19 acknowledged versions".
With no message lost, the first write still was.

**Cause.** Such a server has known the time, so the last fix does not make it wait. The leader still assumes that it follows the suggestion, and begins no suspicion.

The first writes come before any poll. A server whose clock and uptime have both stood still cannot know that it should wait, so no rule on the server saves those.

**Fix.** A new leader looks back (`judge.suspectPaused`). If a server's machine has gone on from the last publication with no reboot, and is over 2.5 minutes behind some clock, the timestamps from a minute before that publication are suspected.
The minute is for a server that was paused before the masters stopped, and still has its lease. If an uptime proves the outage in the first votes, the leap is recorded at once, before the watermark is published.
A server that is not among the eight witnesses counts if its own clock says that it booted before that publication. And every server that ignores a far later suggestion now waits, so that fewer writes depend on its being heard.

**Test.** `sim.TestBugWritesOfPausedServersBeforeTheVotesAreLost` has lost its mark. It failed 5 times in 5 without the fix, and so did `sim.TestBugTheFirstWritesOfPausedServersAreLost`,
`sim.TestBugWritesOfPausedServersAndStorageNodesAreLost` and `sim.TestBugWritesOfPausedServersAreLostToAWitness`. `sim.TestBugWritesOfPausedServersAreLostToASecondLeader` has two leaders in one outage.
`clustertime.TestBugOnlyAServerThatWasPausedKeepsItsCells` also has the opposite cases,
and `clock.TestBugAFollowerIgnoresAFarLaterSuggestionWithoutDoubt` has the wait. No real machine was paused.

**Cost.** The cells of the minute before such a pause expire late by its length (`sim.TestBugCellsFromJustBeforeAPauseOfTheServersExpireLate`, an expected failure).
A server that is no witness, and whose clock is merely slow by less than the masters' outage, can be taken for a paused one. A new leader whose clock is far ahead delays writes with the server's time and an age limit until it has heard a second clock.
No format or protocol changes.

**What is left.** The leader must read the slow clock. If the server's machine reboots first, the leader sees an ordinary power cut (`sim.TestBugWritesOfPausedServersThatNoLeaderHeardAreLost`, an expected failure).
To suspect those timestamps then would make cells expire late after every power cut. If the clock is set first, the leader sees an ordinary leap, and writes from before a leap count as older than it.
And once the watermark has passed the cells they are not brought back, since they may have been dropped.
