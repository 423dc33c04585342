# B971: a new writer looked up tablets for an hour

## How it showed

In steady runs of `tern bench scale`, about one batch in 200 waited for a look-up, and often for a connection to make it on. No tablet had moved.
[1342](../1342-record-of-the-new-relays-on-32-cores.md) put those look-ups down to moves.

## Cause

The benchmark's clients each left one hole of up to 768 tablets among those that they learnt. But any writer has such holes, and an answer filled one only from the row that had missed onwards.
So a hole took about six look-ups, and the last were for single tablets. A writer of the full cluster meets one of those once in 20 minutes, and starts with hundreds of holes.
By reckoning, over 1% of its batches would have waited for its first 80 minutes.

## Fix

When a client that asks for full replies has reached a hole's end, it looks up the hole's start in the background. The benchmark leaves no hole.

## Test

`locate.TestBugAWritersLastLookUpsComeSoon` visits 9,000 tablets at random. With eight seeds, 40 to 54 rows missed, the last after 6,400 to 8,800 rows. Now 10 to 12 do, the last after 22 to 149.

## Cost

A client that reads at random may fetch up to twice as many locations as it did, until it has them all.
