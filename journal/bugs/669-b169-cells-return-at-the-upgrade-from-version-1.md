# B169: expired cells and overwritten values return when the upgrade sets back version 1's watermark

## How it showed

The manual listed the return under slow clocks as a limit, and [798](../798-the-check-by-a-second-reader.md) refuted the argument. With clocks that had been a day fast and were right at the upgrade,
a read returned "old", which "new" had overwritten at the same timestamp.

## Cause

It is [B148](648-b148-an-overwritten-value-returned.md) in the rows of cluster version 1, which store no `Reached`. That version dropped an expired slice while an older one stayed.
`checkInherited` sets the watermark back, and nothing holds those tablets at the old one.

## Fix

None yet. Ending each old tablet's era at the old watermark would return nothing. But it would delete for good the young cells that a watermark in the future had only hidden,
which `sim.TestAnUpgradeSetsBackAWatermarkInTheFutureThoughTheVotesAreLate` requires to be kept. So it trades this bug for a loss, and the two promises have to be ranked first.
It also needs the old watermark stored, and a way to tell a row of version 1 from a newer one that has no `Reached` yet.

**Fixed later, by making no guess.** With slow clocks the hidden cells must stay hidden, and after fast ones they must be kept. The records and the clocks are the same in both cases.
A fault may cost time, and never data or a right answer, and this upgrade stops every node, so a person is at hand. So the first leader now waits, and answers every call with the cause.
Right clocks end the wait by themselves, and `tern confirm-time` sets the watermark back. A cluster with no age limit does not wait.
This narrows P76 by that one start. Going by NTP was rejected: it settles the clocks, but not the overwritten value.

After a confirmation an overwritten value can still return, and the message says so. Version 1 left the same files whether "new" was written and dropped, or never written.

## Test

`sim.TestBugCellsReturnWhenTheUpgradeSetsBackTheWatermark`, an expected failure. It clears the fields that version 1 lacked, and runs no earlier program.

`TestSlowClocksAtTheUpgradeFromVersion1KeepWhatItHadHidden` required the expired cell to return, and is gone. Its scenario is a case of the expected failure,
and its check that a new write is kept is `sim.TestWritesSurviveSlowClocksAtTheUpgradeFromVersion1`.

The expected failure is now `sim.TestNoCellReturnsAtTheUpgradeFromVersion1`. `TestAnUpgradeSetsBackAWatermarkInTheFuture`, its variant with late votes, and the test of slow clocks
now confirm the time, and then require the same cells as before.

## Cost

Only an upgrade from cluster version 1 whose watermark is over five minutes ahead of the clocks is affected.
