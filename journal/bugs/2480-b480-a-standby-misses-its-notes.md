# B480: A standby missed its notes

## How it showed

An independent test of the bridges' fixes retired a standby's peer, gave its namesake another mapping, and had it return by a new address beside a namesake. Each time it undid 20 of 20 deletes and puts.

## Cause

A session with no peers read no notes. A name had one mapping, its last holder's. And a new address got the last holder's epoch, which was the other broker's.

## Fix

A session reads its notes for as long as a former peer's sign of life lasts, which is as long as they do. Peers go by each epoch's latest subscription.
A session that may be one of several gets an epoch of its own, and reads the notes and trails of them all.

## Test

`ingest.TestBugAStandbyFindsItsNotes`.

## Cost

A read in each round for 7 days after another session is retired.
