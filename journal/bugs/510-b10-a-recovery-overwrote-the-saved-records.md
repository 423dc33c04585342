# B10: A recovery overwrote the only saved records

## How it showed

The three storage nodes with the saved records missed the vote on an accepted loss, so the master served from its old folder. They then joined, and saved
that folder's records over their copies. A second attempt, as the documents advised, found nothing, and every newer table was lost.

## Cause

Only a node that voted kept its copy, under a name that no later vote looked at. And among the copies on offer, that of the failed attempt won, since most nodes were last in its timeline.

## Fix

- A node renames its copy before it saves one of a new generation, whether it has voted or not. It offers every copy that it has, and drops the earlier ones only after `tern confirm-recovery`.
- The records note what an unconfirmed recovery went on from. Its copy is passed over for one that it should have taken: see `savedRecords.overlooked`.
  To keep what was written after such an attempt, recover from that attempt's own folder.
- The first attempt now waits for those three nodes ([B23](523-b23-accept-loss-took-stale-records.md)).

## Test

`accidents.TestBugLateStoresOverwriteTheOnlyCopyOfTheRecords`, which the wait alone would also pass, and so `TestBugForgottenStoresOverwriteTheOnlyCopyOfTheRecords`.
`registry.TestWhichCopyARecoveryTakes` has the ranking.

## Cost

A field in the saved records and one in a vote, and the key `attempt`. Earlier versions ignore all three. The files `records.json.gz.before-recovery-TIME` are no longer made.

## Second review

The order of saves, renames and generations was read for another way to overwrite a copy, and none was found. Its accidents passed again.

On real processes, eight recoveries in a row began from the same old folder, and none was confirmed. Each was cut short, 0.5 to 7 s after its start, by a kill of the master or of every node. Four were then let finish, and given a new table.
No row was lost. Each unconfirmed recovery leaves one more copy on the three nodes.
