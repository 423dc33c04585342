# B505: two tests of rolls failed by chance

## How it showed

CI failed once in `sim.TestARollThatLeavesANodeOutWaitsForSlowWitnesses`, and once in `sim.TestNoWriteWaitsForANodeThatIsKnownToBeDown`. Both came again within 40 runs.

## Cause

Both tests were wrong, and the log was right.

The first counted requests, and required just two. If the witnesses had held the old segment, `tellFormerHolders` calls them once more, side by side with the new holders.

The second has 400 make-believe nodes that are meant to be in no volume. But they hold a lease for a moment, and the master sometimes gave them 776 volumes. The log could then roll to one of those,
which made the frozen node a fourth that must witness the roll. So the roll rightly took until its lease ended, and writes meanwhile needed notes.

## Fix

The first test now requires that the node beside each holder has answered before a holder is told. That is stricter: two requests to one node, or two without an answer, used to pass.

The make-believe nodes say that their disks have failed, and `enlist` checks that no volume has them. No limit has changed.

## Test

With a planted bug, by which a roll asks only once, the first test fails 20 times of 20.

## Cost

None.

## A third test

`sim.TestBugAWholeDiskUndoesSyncsWhileEtcdIsDownBesideAFourthNode` failed once in a run of many, with a file of notes left on the fourth node. A write of the recovery had needed a note 10 s before the check, and a note is kept for 30 s.
The check now comes no sooner than 33 s after the last request for a note. In a run without such a write, that is when it came before.
