# The check of changed tests

A second reader compared each test that was changed, replaced or deleted since 7329fbd1 with its earlier form, and read the fixes of [890](890-the-check-of-silences-and-witnesses.md) and [900](900-the-check-of-the-journal.md).

## What broke

- [B182](bugs/682-b182-a-journal-is-dropped-while-a-segment-and-its-mark-are-away.md), a silent loss that the fix of B178 had left.
- **A server that was heard only in polls still counted as ended by a trusted outage.** Storage nodes that restarted could then hide its later pause. That lasted until its clocks were next read, and was shown only in the judge.

## Strictness that was restored

| test | what had changed | now |
| --- | --- | --- |
| Those of `sim` that lose `clock.read` | Polls now hear the server, and the three checks on their answers had no test of their own. | `clustertime.TestAnAnswerToAPollHidesNoPause` or `TestAMoveIsNotKnownUntilThePolledServerHasIt` fails without each check. |
| `sim.TestOnlySmallSharesOfWideWritesAreRelayed` | After a failure its limit went from 480 deliveries to 1,007. The first was wrong, since it left out the relay's first questions. | 623. In 274 runs there were 480 to 552. |
| `sim.TestExpiryUnderRandomClocks` | It required right timestamps 40 s after the clocks were set, though a move's 30 s begin only when a leader sees that. It failed once, with the masters off for 14.6 s. | That time is added, for timestamps only. A first draft also excused the early expiry of clients' cells for as long. P36 is narrowed likewise. |

## What is looser on purpose

- A write no longer goes on by etcd's word while a copy and the named witness are both silent (890). No test requires that now.
- So the second case of `wal.TestBugADeadWritersReportCountsAsAWitness` no longer reaches `Registry.Witness`. The first does, but skips itself on a machine that stalls.
- The gateway no longer limits how often a caller pings ([850](850-grpc-on-a-framer.md)). The other limits on hostile callers have the same values in their tests.
- The upgrade from version 1 can wait for a person. `sim.TestBugCellsReturnWhenTheUpgradeSetsBackTheWatermark` became `TestNoCellReturnsAtTheUpgradeFromVersion1`.

## What held, by reading only

B172's fix, `settles` and `relieveWitnesses`. A roll waits its 5 s only for nodes that are not yet suspect, which 890 does not say.

One gap of 900 is a little wider. If a journal's mark and some of its records cannot be read, and the rest are of deleted segments, the journal goes and leaves no sign. That takes a second bad disk to cost anything.

## A reading of these changes

- The oracle's new allowance also followed moves back, which P36 does not excuse. It now follows only moves forward.
- **B182's fix leaves a gap,** found by reading and not reproduced. If a segment and its mark are away, and the journal's mark is damaged or cannot be read at the start, the journal is removed with its records.
  A loss needs that on every node that has them. The cure is to ask the registry about each name in the records too.
