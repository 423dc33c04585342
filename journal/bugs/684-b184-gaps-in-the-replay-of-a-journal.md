# B184: six gaps in the replay of a journal, and the end of B183

## How it showed

By reading ([900](../900-the-check-of-the-journal.md), [910](../910-the-check-of-changed-tests.md)). Each was then reproduced on disks that a test prepares. The third, fifth and sixth lost an acknowledged record.

## Cause

A copy whose journal had yet to be replayed passed for a whole one, and each reader had to allow for that. The journal itself said which segments it might have, though it might be unreadable.

## Fix

| gap | now | test, in `wal` unless named |
| --- | --- | --- |
| [B183](683-b183-a-late-replay-leaves-a-log-in-doubt.md): a seal recorded such a copy as cut | The node refuses to read or mend it. Seals already go on without a copy that is unreadable, record nothing of it, and have it looked at later. | `sim.TestALateReplayLeavesNoLogInDoubt`, which was `TestBugALateReplayLeavesALogInDoubt` |
| `keepTail` missed records that only the journal had | It waits for the replay, unless the mark shows nothing beyond the end. | `TestATailThatOnlyAJournalHasIsKept` |
| `raiseMark` could tear the higher slot | It syncs, and writes the lower. | `store.TestATornRaiseOfAMarkKeepsTheHigherSlot` |
| A damaged record beside a damaged mark left no sign | A journal begins with a whole mark. A power cut tears only one file, so harm to both counts as a loss in every segment. | `TestADamagedJournalWhoseMarkIsDamagedTooCountsAsALoss` |
| A journal went if all that could be read was of deleted segments | One whose mark cannot be read may have any segment. | `TestAJournalIsKeptThoughAllThatCanBeReadOfItIsDeleted` |
| The rest of [B182](682-b182-a-journal-is-dropped-while-a-segment-and-its-mark-are-away.md) | The registry says which segments the node was given. | `TestAJournalWithoutAMarkOutlastsASegmentThatIsMovedAway` |
| A hole before records that were never acknowledged | Beyond a whole mark, a replay stops at the first gap. | `TestAReplayLeavesNoHole` |

Two other cures for B183 were weighed. Reporting how far the journal's mark goes does nothing while the mark is unreadable. A provisional cut in the registry needs a new stored field, and a rule to clear it.

The partial fix, 32 tries within 2 s at a start, was sound, but it only made the case rarer. It is deleted.

With `keepTail` waiting, a journal that can never be read would have kept its segments, and they it. So after two minutes it is renamed to `….kept`, once all its logs have been recovered.

## Test

Each test above failed before the fix. `sim.TestAnUnreadableJournalCastsNoDoubtOnLaterLogs` now also requires that the journal is kept.
Two planted bugs escaped after the fix: a replay has more steps, and a cut inside a record now shows without the mark. So the power cuts go on for more steps, and a journal is also emptied.

## Cost

No release had it. A journal's creation takes one more sync. While two nodes of a log cannot replay their journals, its recovery waits, though the third may have every record.
A record that is damaged within the mark still leaves a hole in a closed segment, which like rot in its own file is found by `tern check` and not by a listing.
