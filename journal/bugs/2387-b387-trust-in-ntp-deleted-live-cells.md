# B387: with trust in NTP, a wrong source of time deleted live cells

## How it showed

A reading of the manual against P37 listed it as K12. In the simulation, NTP set every clock a day ahead after a power cut, and a cell with a limit of an hour was gone within a minute.

## Cause

The setting `trust-ntp` added an outage to the run count by the wall clocks alone.

## Fix

The setting is deleted, with `Time.Synced` and the count of kernels that show NTP. A stored `trust_ntp` is ignored.
It could not be made safe: a day's outage and a source that is a day ahead leave the same disks, uptimes and clocks. A flag that is accepted and does nothing would mislead, so it is refused.

## Test

`sim.TestBugAWrongSourceOfTimeDeletesLiveCells`, which lost the cell without the fix. It replaces the test that the setting counts an outage.
The other tests of the setting keep their assertions under new names, and the oracle of pauses now judges every cluster in running time.

It replaced `TestTrustInNTPCountsAnOutageOnlyIfTheKernelsShowIt`. Four others now run without the setting, and are named for the outage: `TestTrustInNTPDoesNotTakeAnEarlierPauseForPartOfAnOutage`, `TestTrustInNTPExpiresNoCellThatWasStampedAfterTheOutage`, `TestTrustInNTPKeepsAWriteThatLeftNoTrace` and `TestTrustInNTPShortensNoLifeOfAPausedServersCell`.

## Cost

A cluster that had the setting expires cells late after a power cut, until `tern confirm-time --expire`. Scripts and programs that name the setting must drop it.
