# B1082: shedding outlasted a stall

## How it showed

After storage had stood still for longer than a client's deadlines, the client refused most calls that had been made meanwhile, and some more for up to 15 s ([1400](../1400-the-check-of-the-new-write-path.md)).

## Cause

Deadlines that were missed in a stall looked like a surge. The line dropped calls at half their time, and the stall's answers made the usual call seem too slow for the others.
Callers that wait for their answers then kept the shedding going.

The test of the fix found another. If a server came back slower, and a window's calls were each sent just before their deadlines, none was answered. But none missed its deadline in the line either, so that never shed.

## Fix

A window knows a stall: no answer for a second and two usual calls. Meanwhile its line drops nobody early, and serves the newest first once the oldest has a fifth of its time left.
For 250 ms after it the oldest go first. Shedding that it began ends after 1.25 s, and those who waited through it begin no more.

Two things were tried in the model or by reasoning, and not kept. To shed nothing in a stall sends only calls that have no time left. To start afresh sooner than 15 s in every case would give a real surge its backlog again.

## Test

`window.TestBugSheddingOutlastsAStall` and `window.TestAServerThatComesBackSlowerIsNoticed`.

## Cost

A stall in a real surge makes the line start afresh once more.

Callers that wait for their answers can still be shed for 15 s, if their turn takes most of their deadline. In the model that came about with four clients and turns of 1.25 s in 2, since one client then got less than its share.
