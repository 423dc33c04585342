# B287: A slow or large fetch was repeated for ever

## How it showed

An independent test of the bridges limited the link from Kafka to 2 Mbit/s, and the bridge wrote nothing. A message of 101 MiB stopped its partition in silence.

## Cause

The client gave a whole answer 10 s, and at most 100 MiB, and then tried again.

## Fix

A connection times out only when nothing arrives. An answer may have 128 MiB, so that the bridge can name a message that is too large. A larger answer ends the bridge too.

## Test

`kafka.TestBugAnAnswerTimesOutOnlyWhenItStopsArriving`. The large message has no test in the project, for its size.

## Cost

None.
