# B723: after an upgrade, a standby's refusal gave the command that retires the session to be kept

## How it showed

By reading. With two sessions of version 6 for one topic, both bridges refuse to start. Each advised to keep the one that ran last, and then printed the command that retires the other.
Whoever ran the standby's command kept the lagging session, whose old queue then undid deletes and corrections.

## Cause

The command always named the rival.

## Fix

If the record has both, it names the one whose bridge stopped first. So both bridges print the same command.

## Test

`ingest.TestOfTheTwoSessionsOfAnEarlierVersionOneGoesOnAndLosesNothing`.

## Cost

None. The session that ran last can still be behind, so the upgrade's step stays: let both reach zero lag first.
