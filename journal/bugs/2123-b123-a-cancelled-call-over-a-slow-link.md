# B123: over a very slow link, a cancelled call returns late

## How it showed

The promise check found it. [623](623-b123-a-cancelled-drop-returns-late.md) has the fixes so far.

## Cause

A cancelled call returns only when its change can no longer land, and over a slow link an attempt must last long to land at all.

## Fix

None. For a round trip of over 2 s there is none that keeps both promises and lets writes through.

Take a write that lands, and the last message from its sender on which it rests. Let the caller cancel just after that message, and let all later ones be held up. The node sees no difference, so it must be sure, as it applies the write, that under 2 s have passed since the message was sent.
Without a common time of day it knows only that the message was sent after something of its own had reached the sender. That was a round trip ago. A second phase does not help, since its message is then the last.

Asking another node to fence the silent one fails if the client's own link is the slow one, and costs a recovery for each cancelled call. Returning at once lets the write appear after a read has missed it. Refusing such links turns a late return into an outage.

For shorter round trips, a prototype sent a confirmation every 0.25 s without waiting for the last, and kept the lapse at 1.75 s up to a round trip of 1.5 s. It ran against a guard alone, 100 times for each link.
With steady round trips of 0.8 to 1.4 s, the longest wait fell from 2.1 to 2.9 s to 1.75 s. With 30% of jitter, attempts that lapsed while still wanted fell from 59 to 0 at 1 s and from 45 to 7 at 1.2 s, but not at 1.4 s.
It was not kept: each long attempt then holds up to six connections, just when a node may be slow from overload, and that was not simulated.

## Test

`sim.TestBugACancelledWriteWaitsLongOverAVerySlowLink` and `late.TestBugALateRequestIsRefusedOverALinkThatHasJustSlowed` are the expected failures.

## Cost

None.
