# B256: a healthy drain was called an outage

## How it showed

An independent test of the core drained a server of 30,000 tablets. After a minute the status said that tablets had not been served, though all were.

## Cause

Tablets on their way to a server counted as unserved, though in a handover the old owner serves them.

## Fix

Only orphans that are being opened count.

## Test

`TestATabletThatIsBeingHandedOverCountsAsServed`.

## Cost

`unserved_tablets` no longer shows that tablets are moving.
