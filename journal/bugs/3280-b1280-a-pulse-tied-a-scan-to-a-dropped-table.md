# B1280: a replaced server made a read miss a new table (K97)

## How it showed

The promise check, once ([1761](../1761-the-check-of-0-2-0-and-its-fixes.md)): a scan got "no such table" after 4.6 s, while a server heard only clients.
Its record did not keep the error's text, so it is not proven that this was its cause. Seventeen more of those faults did not repeat it. The check now records the text.

The case was then built on real processes. A client reads a table. Its server is cut off from all but that client, and is replaced. The table is dropped and made again, and the client reads again.

| program | scan | series |
| --- | --- | --- |
| 0.2.0 | "was dropped during the scan" after 5.1 s, 2 of 2 | the like, 2 of 2 |
| 0.2.0, with no cut | right | right |
| 043d5399 | right, 2 of 2 | right, 2 of 2 |
| fixed | right, 2 of 2 | right, 2 of 2 |

## Cause

A read keeps to one table. Once it has had an answer from one, a later table of that name ends it with "not found", which is right: the name was without a table in between.
But two messages counted as answers though their server had not confirmed that it still has the tablet. One is the empty pulse that a slow read sends after 100 ms (B900's fix, new in 0.2.0). The other is the advice where to cut a series.
So a client that still had the old table's locations tied its read to a table that had been gone for any length of time. Any server that took 100 ms to refuse the old ID would do, too.

The recovery of the masters and the ID's generation had no part in it, and neither had a server's answer for an unknown ID, which were the first guesses.

043d5399 had the series' half: the new test fails there. On real processes its server's lease had run out by the time that it was replaced, so it takes a clock that stands still. By reading, its scans pulsed only while they read for long.

## Fix

Only cells, the end of an answer, or a reduction's result tie a read to a table. A server sends those after `Confirm`.

Every other source of "not found" was read, and B1281 and B1282 came of that. These hold:

- `Describe` says it only after the timeline's check and a linearizable read. A question that was already on its way is asked again.
- The catalog's "dropped", and that of a node that does not know an ID, only make a client ask for the name again.
- A missing family is told after the log's confirmation, on writes and on updates. Reads through HTTP ask for the definition in force before they object.
- The file service and the log turn their own "not found" into other kinds. A token is called bad only after two fresh reads.

## Test

`sim.TestBugAReplacedServerMakesNoReadMissANewTable`, whose scan and series fail without the fix.

## Cost

A scan that has had only a pulse is no longer favoured in the client's window when it asks again.
