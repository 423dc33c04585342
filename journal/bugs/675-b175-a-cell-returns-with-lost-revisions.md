# B175: an expired cell returns if the masters lose revisions that span its age limit

## How it showed

While checking [B172](672-b172-lost-revisions-shut-out-clients.md). The storage nodes missed etcd for 3.5 s, in which a cell with a limit of 2.5 s expired. The masters lost those seconds, and the servers' machines rebooted. The cell returned. With limits of 1 s, 10 s and a minute it did not.

## Cause

The lost records had heard the server. By those that are left it wrote unheard, and so may have been paused. The silence that keeps its cells begins before this one's timestamp.

## Fix

None yet. Expiry could go only by a hearing that storage nodes in half of the failure domains have seen. That would delay limits of under about 6 s with no fault at all.
Or each append could carry the moment at which its server was last heard. That would only narrow this bug. Both are only reasoned.

## Test

`sim.TestBugACellReturnsIfTheLostRevisionsSpanItsAgeLimit` is an expected failure. `sim.TestNoCellReturnsWithTheLossOfTheLastRevisions` has the other limits.

## Cost

Nothing is lost. The promise check lost four revisions, which is at most 2 s.
