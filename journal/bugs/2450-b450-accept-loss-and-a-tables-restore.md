# B450: `accept-loss` did nothing for the restore of one table

## How it showed

An independent test of the off-site copy deleted an object of log. `tern offsite restore` failed, `tern accept-loss URL` succeeded, and each further restore failed as before.

## Cause

The fix of [B198](2198-b198-a-lost-offsite-log-can-be-given-up.md) noted the loss in the record of the failed restore, and the next has a record of its own.

## Fix

A restore goes without the objects that were given up in its copy, if they are still lost. `accept-loss` also looks at restores whose pins have been released, as a failed one's soon is.

## Test

`sim.TestBugATableIsRestoredWithoutALogThatWasGivenUp`.

## Cost

After an accepted loss, each restore from that copy first reads its point's log through.
