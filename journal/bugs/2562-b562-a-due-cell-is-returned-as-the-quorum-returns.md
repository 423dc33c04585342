# B562: a due cell is returned as etcd's quorum returns

## How it showed

Two of the nine tests of [994](../994-record-of-the-tests-of-vouching.md), given their first timestamps again, failed in 79 of 200 runs. They were right, and their earlier timestamps hid this.

## Cause

A server may publish first. Its record is prompt, so reads stop waiting, but its roll call is from before the outage. The next record mends that.

## Fix

A server notes a break of over 1.5 s between two records. Reads of cells that are due then go on waiting until all have vouched for the record that ended it, whether a server or a leader made that.
After 3 s, or the break's own length, a server that has not vouched counts as silent, and its timestamps wait for its fence as ever. No record and no cutoff changes.

A roll call before the first record cannot help: it speaks only for published run counts, since a paused leader may set a server back that far.

## Test

`sim.TestBugACellIsReturnedJustAfterEtcdRegainsItsQuorum` was the expected failure, and now has three outages, with and without masters. `clock.TestReadsWaitAfterAStallUntilAllHaveVouchedOrOneIsSilent` has the bound.
`TestBugNothingExpiresWhileEtcdHasNoQuorum` and `TestBugOldVersionsOutliveTheirAgeWhileEtcdHasNoQuorum` have their first timestamps again. `clock.TestBugAStaleWordIsBelievedThoughNoMasterLeads` asks for the same values through `Awaited`.

## Cost

After such a break, reads of due cells wait up to 3 s longer.
