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

For round trips of 0.75 to 2 s, confirmations that overlap would do. They are still not built.

## Test

`sim.TestBugACancelledWriteWaitsLongOverAVerySlowLink` and `late.TestBugALateRequestIsRefusedOverALinkThatHasJustSlowed` are the expected failures.

## Cost

None.
