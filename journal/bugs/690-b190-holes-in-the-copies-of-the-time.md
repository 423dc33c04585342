# B190: three holes in the storage nodes' copies of the time

## How it showed

By reading [920](../920-storage-nodes-keep-a-copy-of-the-time.md). In the simulation an expired cell then returned, and a live one went a day early, each in 5 runs of 5.

## Cause

1. A server that had run through an outage had its record copied, and died before it was published. The next leader counted no outage. The storage nodes kept the higher record, and acknowledged the leader's without storing them. So B175 was open again for as long as the outage had lasted.
2. A vote that regained the time wrote the key `time`. Its revision is that since which a roll of a log shows a write, so B174's rest was open again.
3. A node could hold a step that was drafted, and then published with a later run count. Its copy then hid all later ones.

## Fix

1. A later leader or step replaces a copy that is over 2 s ahead of it.
2. The vote stores the revision of the last leader's write in the value.
3. A later copy need only continue the masters' own record, if it has at least as many steps as the best so far.

## Test

`sim.TestARecordThatWasNeverPublishedKeepsNoLaterOneFromBeingCopied`, the last case of `sim.TestTrustInNTPShortensNoLifeOfAPausedServersCell`, and `registry.TestADraftOfAStepHidesNoLaterCopyOfTheTime`.

## Cost

No release had it.
