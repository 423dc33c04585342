# Dead letters may not outlast the readings

## Problem

An expired reading becomes a dead letter. If the letters' table had no age limit, a bridge swept such letters, but only while it ran and if its token might read. If it had a longer limit, nothing did (B510).

## Options

- Keep the letters' keys in memory. A restart forgets them.
- Leave the value out of an expired reading's letter. That loses a reading which only seems expired, as by a wrong `--time-unit`.
- Have the bridge shorten the letters' rule. That deletes letters which somebody may mean to replay, and a token that may only write cannot do it.
- Exit, and name the command.

## Choice

The last. A bridge compares the two rules at its start and every 2 s. Any right on a table lets a token read its definition, so one that may only write can check too.
The sweep is deleted. Families with different limits need separate tables of letters.

## Wrong guesses

The trial compared the rules only when the readings' had changed, so a longer limit on the letters went unseen. A family that had been dropped also looked like one without a limit, and the letters' was lifted.

## Tests

`ingest.TestBugABridgeExitsIfItsLettersWouldOutlastTheReadings` replaces four tests whose tables a bridge now refuses: `TestBugExpiredReadingsLeaveATableOfLettersThatHasNoAgeLimit`,
`TestBugExpiredReadingsLeaveASharedTableOfLettersEachByItsOwnLimit`, `TestBugABridgeThatMayNotReadLeavesExpiredReadingsInLetters` and `TestBugLettersFollowAnAgeLimitThatWasShorterThanTheirs`.
