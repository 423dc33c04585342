# B415: Dead letters expired too soon, or never

## How it showed

An independent test of clients and connectors changed `age=15s` to `age=30d or versions=10`, and letters still went after 15 s. And the fix of B270 left expired readings in the tables of 0.1.0.

## Cause

The bridge compared whole rules, though a letter has one version. A table that existed kept its rule.

## Fix

Only the life of a single version counts. In a table with no age limit, the bridge deletes the letters of expired readings itself. To set a limit would delete bad messages that nobody has replayed yet.
At first that was only for the default table. A reason now names its family and table, so each bridge sweeps its own letters in any.

## Test

`ingest.TestBugLettersFollowALongerAgeLimitThatComesWithOneOnVersions` and `ingest.TestBugExpiredReadingsLeaveATableOfLettersThatHasNoAgeLimit`, and `ingest.TestBugExpiredReadingsLeaveASharedTableOfLettersEachByItsOwnLimit`.

## Cost

A scan of such a table each hour, or each age limit if that is shorter. A token that may only write cannot find the letters (B510). Those that 0.1.0 left in a table of another name stay.
