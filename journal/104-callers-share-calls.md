# Single writes share calls, and cold files are read side by side

## Problem

With one reading to a call from 1,000 callers, the servers were full at 86,000 a second: 98 CPU seconds per million, nearly all
for the call and not the row. And with cold caches a day scan had a p99 of 13 ms, since it fetched from up to eight files in turn.
Both figures are from the EPYC machine.

## Options

For the calls: multiplex them on one connection, which saves system calls but not the wake-ups; or let callers who share a client
share a request, as they already share an fsync. Only the second was built. Once some small requests are on their way to a server,
further ones travel together. Each caller keeps its own outcome, and does its own retrying.

| small requests on their way before others share | held | write p50, p99 | CPU s per million |
| --- | --- | --- | --- |
| 8 | 100,000 | 1.8, 6.3 ms | 63 |
| **4** | 100,000 | 1.6, 4.0 ms | 55 |

For the files: ask each index beforehand what is missing, or notice that the first layer was slow and then open the rest at once.
The second needs no new interface. Cold scans then had a p50 of 2.6 ms and a p99 of 7.5.

These later figures are from the Xeon machine, one run each. **So neither change was timed against its predecessor on one machine.**

## Choice

Both. A lone write shares nothing and waits for nothing: 0.87 ms at the median. Sharing costs elsewhere: a caller whose context ends
while it rides along gets an unknown outcome, and pushback on one tablet can delay its fellow riders by up to 0.4 s. It does nothing
for 1,000 callers in 1,000 processes.

## Wrong guesses

That eight calls at once were few enough. To each of three servers, at a millisecond each, they still let 24,000 calls a second through.
