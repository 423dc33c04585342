# B183: a late replay of a journal leaves a log in doubt

## How it showed

In one of 3,785 schedules (seed 403034140512), one disk call in 20 failed through three power cuts, and one disk was wiped. Two logs then waited for `tern accept-loss`, since a second node had "lost bytes that it had synced".

## Cause

That node's replay failed at its start, and it answered before the next attempt. `findCuts` saw its copies short, and recorded `CutShort`, which nothing clears. Beside the wiped disk that makes two losses.
This was read from the log and the code. A scripted case gives the same message in six runs of six.

## Fix

In part. A start tries a failed replay again at once, up to 32 times within 2 s. A failure that lasts longer still has this result.

Not recording a cut while a replay is pending was rejected: a mend could then hide that the same disk had undone its syncs. The cure is probably for the node to say how far its journal's mark goes,
so that a seal records only a cut beyond that.

## Test

`sim.TestAFewFailedReadsOfAJournalLeaveNoLogInDoubt` fails without the fix. `sim.TestBugALateReplayLeavesALogInDoubt` is an expected failure.

## Cost

A stop that needs a person, after faults of two disks. No release had it.
