# B428: moves fill the record of the time

## How it showed

It is what [B389](2389-b389-pauses-filled-the-record-of-the-time.md) left of K51. By the size of a step, about 7,000 outages of all machines or settings of the clocks fill the record: twenty years at one a day. No step could then be published.

## Cause

Each leaves a `move` and a `known`, and an age limit that is set later may reach back to any.

## Fix

None yet. To drop a move forward lowers the cutoffs that lie after it, which revives cells. To date it earlier expires them early.

A second reader found a way for moves forward, which has not been built. A pause step as long as a span of old moves keeps every cutoff out of that span, and once it has its full effect they can go, as covered pauses do.
But the span's timestamps are then late by its whole length, which is weeks. And a move back must stay while any tablet or backup has a count of steps from before it, which nothing tracks.

## Test

`registry.TestBugMovesFillTheRecordOfTheTime`, which is expected to fail.

## Cost

None.
