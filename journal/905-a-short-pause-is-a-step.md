# A short pause is a step that delays its cells by its length

## Problem

[B177](bugs/677-b177-a-pause-under-two-seconds.md): after a pause of under 2 s, a server stamped cells that expired early by it. Steps are never dropped, so a busy machine must cause none.

## Options

- **Keep every cell 2 s longer.** That breaks P35.
- **Record a silence.** Its cells would be late by the whole silence, such as an election. And it would begin too late, since such a server still counts as heard.
- **The leader compares uptimes.** It hands on only 16 machines, so the next leader would miss the others' pauses.
- **The server measures the pause at its next poll.** That needs no new call and nothing for each row, and it outlasts a change of leader.

## Choice

The last, in `clock/pause.go`.

- A delay only lowers a poll's sample. So a sample shows a pause only if it is over 0.25 s ahead both of the promptest one of the term and of the server's own timestamps.
  The promptest one fades by 500 parts in a million, for drift. A false alarm needs a wall clock that is behind or wrong, and slow polls from a server's or a term's start, or for many minutes.
- The server reports the pause until its record covers it. From cluster version 4 on, the leader adds one `pause` step for all that it has been told since the last record.
- The cutoff is lower by the pause, for the timestamps from 2 s before the previous poll until the step. It is never below what it was at the step, so no cell returns.

### What is left

- A cell that is due before the step, or whose server dies before a leader has published its report, can still expire up to 2 s early. Another node's uptime on that machine could narrow the second case. That was not built.
- A pause of up to 0.25 s is not recorded. That is a choice: the cluster time follows the clocks no more closely.
- The pause is measured short by the delay of the polls that find it.

### Tests

| was | is |
| --- | --- |
| `TestBugAPauseWithinTheClocksToleranceShortensACellsLife` | `TestAPauseWithinTheClocksToleranceShortensNoCellsLife`, unchanged |

`sim.TestABriefPauseUnderALeaderShortensNoCellsLife` pauses one server for 0.4 to 1.9 s. `clock.TestSlowPollsAndDriftAreNoPause` looks for false alarms in 90,000 polls that are up to 3 s late.
In 136 tests of the simulation and 60 schedules of the oracles, only the three tests of short pauses made such a step. False alarms were not counted on real machines.

## Wrong guesses

- That the server's wall clock at each poll shows what it has stamped. A clock that is set just after the pause, and a poll that had waited through it, would have hidden the pause.
- The first draft of the test under a leader passed without the fix: it paused the server of another table.
