# B1273: Copies of shares keep a link full

## How it showed

An independent test of the core had one client fill two thirds of a link of 10 Mbit/s with relayed batches, whose deadline was 10 s. The link dropped everything for one second.
For as long as the load lasted, only 1 to 20% of the batches were acknowledged. With nine servers, and so without relays, all were. Nothing was lost or wrong.

## Cause

A call to a relay has 400 ms and its shares have 500, however slow the link is. A backlog is sent as 16 calls of 128 KiB at once, and each takes longer than that only to leave.
The writer takes the relay for silent and sends all the rows again through the next, outside any window. Each relay also has a window of its own, which starts at 16. The shares come too late, and go again under new names.

## Fix

The first cured it only in part. A writer whose shares stay too slow goes direct after 5 s ([1750](../1750-a-way-is-judged-by-its-shares.md)). But it then has the backlog of those seconds, and the copies that are still on their way.
These are single runs of 1,000 batches on real processes, on a crowded machine:

| | failed | calm again after |
| --- | --- | --- |
| before, as the test reported it | 80 to 99% after the cut | never |
| direct after 5 s and a little for each connection, which grew in the fault | 413 | 30 s |
| **direct after the patience that the spell began with** | 403 | 30 s |
| direct after about 1.5 s, and for 20 s | 148 | 20 s |
| no relays | 0, and the longest took 4.9 s | 10 s |

The fourth was not kept. It does not cure the bug, and writers would connect to all owners after any stall of that length.

The second bounds the bytes that a client has on their way to all its relays, once an answer has been late: [1782](../1782-a-writer-keeps-its-link-short.md).

## Test

`sim.TestBugCopiesOfSharesKeepALinkFull`, in which 87 to 125 of 150 relayed batches failed. Now none does, and the longest takes 2 s, as with direct ones.
`sim.TestRelayedBatchesClearABacklogAtTheSpeedOfTheirLink` has a fuller link, a longer cut and a distant writer.
Its link has a queue without end and never drops what a closed connection has sent. That is harsher than the real one: a slightly fuller load had not cleared there after 45 s.

## Cost

After a relay has been silent or late, a writer takes a few more round trips to reach its full rate.

## What is left

An independent test of the second fix filled two thirds of a link of 4 Mbit/s, on real processes. After a cut of 3 s no batch failed. After one of 6 s about 90% did, for the remaining 45 s, as with 0.2.0 and as with direct writes.
By reading, the writer then has lost patience and goes direct, and the bound counts only calls to relays. To count direct calls too needs a rule for when a silent one gives its bytes back, or one dead owner would stop all writes. That has not been tried.
`sim.TestBugDirectWritesKeepALinkFullAfterALongCut` is the expected failure.
