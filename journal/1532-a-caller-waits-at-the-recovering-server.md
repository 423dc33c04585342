# A caller waits at the server that recovers its tablet

## Problem

With a zone lost, look-ups were the largest cost on full cores ([1421](1421-a-short-replay-is-not-paced.md)), and the last tablet answered 0.7 s after it had begun to serve.

A server that had claimed a tablet refused it, while it replayed the log, in the words that it has for a tablet that is elsewhere. So the client asked it where the tablet had gone, asked the catalog, and was sent back.
It also paused for longer each time, up to 750 ms. And a read that the server had held until the replay ended was then refused all the same.

## Options

| option | why not |
| --- | --- |
| Shorter pauses in the client | Each attempt has its look-ups. |
| The server holds every call until the tablet serves. | Waiting calls would fill its room, and a write's other rows would wait too. |
| It refuses as busy. | Callers and gateways take that for overload. |
| **It refuses as not serving, and names a time to come back.** | |

## Choice

The last, with 100 to 300 ms. The client then looks the tablet up only every 2 s, which it must, since that server may have been replaced and not know. A read that was held is served.

With 24 servers, 48,000 tablets and 100 clients, on eight cores of a crowded machine, old and new in turn:

| | old | new |
| --- | --- | --- |
| look-ups while the zone is recovered | 19,118, 14,733 | 4,022, 5,902 |
| seconds from the last tablet's serving until all have answered | 0.70, 0.96 | 0.71, 0.66 |
| seconds from the kill until then | 7.5, 6.3 | 5.3, 5.1 |

The machine's load fell during these runs, and a quieter run of the old program had taken 4.5 s. So only the first row shows a gain. [1533](1533-record-of-recoveries-and-surges.md) has more.

## Wrong guess

That the client's pause was all of the last 0.7 s. Probably the benchmark, which reads 2,048 tablets at a time, has yet to ask for many others when the slowest worker ends.
