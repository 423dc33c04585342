# B562: a due cell is returned as etcd's quorum returns

## How it showed

Two of the nine tests of [994](994-record-of-the-tests-of-vouching.md), given their first timestamps again, failed in 79 of 200 runs. They were right, and their earlier timestamps hid this.

## Cause

A server may publish first. Its record is prompt, so reads stop waiting, but its roll call is from before the outage. The next record mends that.

## Fix

None yet. A roll call before that record cannot help: it speaks only for published run counts, since a paused leader may set a server back that far. The first record could stay late on purpose, if reads then waited for unvouched cells too.

## Test

`sim.TestBugACellIsReturnedJustAfterEtcdRegainsItsQuorum`, which is expected to fail. `TestBugNothingExpiresWhileEtcdHasNoQuorum` and `TestBugOldVersionsOutliveTheirAgeWhileEtcdHasNoQuorum` keep their earlier timestamps.

## Cost

No cell expires early or returns.
