# B216: tern check counted an unfinished copy as whole

## How it showed

An independent test of deletions slowed the link to one node, and flushed. That node had 2% of the file, and `tern check` said that all was well.

## Cause

That of [B199](2199-b199-a-refill-skipped-a-file.md).

## Fix

The check looks again at a copy that is arriving, for two seconds, and then reports it. Open segments go the same way as other files.
Before it discards a fault as that of a collected file, it also reads the tables and backups that were made during the check. That was found by reading, and has no test.

## Test

`sim.TestBugACopyThatIsStillArrivingCountsAsWhole`.

## Cost

Beside a node that lags by seconds, a check without `--wait` fails.
