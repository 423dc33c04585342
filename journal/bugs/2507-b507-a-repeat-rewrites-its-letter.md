# B507: a retained message that came again rewrote its letter

## How it showed

An independent test of clients started a standby while retained drafts and their corrections were dead letters. A mended value was wiped, and a replay wrote the drafts.

## Cause

The repeat had the key of the first letter, and replaced it with a later stamp.

## Fix

The bridge looks for the first letter, and leaves it. If its token may not look, it uses a second key. A replay does not take a repeat for later than an ordinary letter, so both stay if they differ.

## Test

`ingest.TestBugBadRetainedMessagesThatComeAgainEndNoBridgeAndChangeNoLetter`.

## Cost

One read for a round that has such letters.
