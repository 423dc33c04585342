# B972: a scrape of one server's metrics held up every wide batch

## How it showed

A profile of 32 servers gave each scrape 10 ms of CPU or more. `tern bench scale` scrapes only at the ends of a phase, so its figures hardly showed that.

## Cause

A lightly loaded server of a wide cluster has [one of Go's processors](../928-one-processor-for-a-lightly-loaded-server.md), and a scrape never gives way.
Prometheus, at its usual 15 s, scrapes 40 of 600 servers a second. By reckoning over a third of all batches would have waited for one.

## Fix

A scrape gives the server all its processors first, as a recovery does.

## Test

None, since it is a matter of speed. One run on a crowded machine scraped 32 servers in turn, of which some had the fix. These are the slowest deliveries of 20 ms at the scraped server, less their time at the relay and the disks.

| ms | median | p90 |
| --- | --- | --- |
| during a scrape, without the fix | 9.6 | 22 |
| with it | 2.9 | 5.6 |
| half a second earlier | 3.1 | 5.3 |

## Cost

The server keeps those processors for a second or two after each scrape, and so takes up to a third more CPU for that long.
