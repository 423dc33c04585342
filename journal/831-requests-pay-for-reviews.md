# Requests pay for the looks at every tablet

## Problem

A server of 2,000 idle tablets took 2.8% of a core, which is 17 cores for 600 servers. Each of its two tablet groups had five timers that walked every tablet, and
each poll of the master walked them five times more. A walk is some thousands of cache misses.

## Options

- **Slower timers.** Hot tablets would be split late, and throttles would lag.
- **A list of the tablets that were touched.** It helps only an idle server. At the customer's size each tablet gets a row or two a second, so all are on the list.
- **Let work pay.** One review wakes the splitter, the flusher, the trimmer and tiering. It is due after eight cells of requests for each tablet, or a commit, but at most four times a second.
  Otherwise it comes every 1 to 4 s, since tablets go idle and log records expire by time alone. Reports reuse a summary until the next review or commit.

## Choice

The last. Three servers with 6,000 idle tablets, 20 s, the four programs side by side on six cores, three times:

| | a server's share of a core, % | its context switches a second |
| --- | --- | --- |
| 7329fbd1 | 2.61, 2.84, 2.86 | 584 to 619 |
| just before this change | 2.75, 2.92, 2.81 | 592 to 645 |
| with reviews | 2.13, 2.26, 2.35 | 515 to 572 |
| with the summary, and the other changes up to 6607c20e, among them the gateway's resting pulse | 0.95, 1.02, 1.02 | 222 |

The summary by itself was seen in a profile of `tern bench scale` with 12 servers, 24,000 tablets and 40,000 readings a second. These are milliseconds of CPU in 10 s, without page faults, from one run each:

| | before | after |
| --- | --- | --- |
| answering polls | 515 | 48 |
| finding a row's tablet, which now prefetches the router's arrays | 158 | 35 |
| all of checking and applying, with the fields that a write touches now side by side | 899 | 811 |
| the servers in all | 6,233 | 6,797 |

The total did not fall in that pair. The second run had other changes too, 70% more syncs, and 2,222 look-ups against 15.

## Wrong guesses

- The timers were blamed, and were a fifth of the cost. The master's polls were more.
- Prefetching mostly moved the cost of an append: it saved a tenth. A row still takes 2 µs on such a server, against a floor of about 0.3, since it wakes 50 times a second with cold caches. One arena for all tablets was not built.

## Fewer wake-ups: not built

The scheduler is 17% of such a server, and sending a scan's fence check is 5.6% of a busy one. Both figures are from profiles.

- *Replies sent by the goroutine that hears the sync.* Behind a relay a sync has one waiter, so this saves one hand-off in 20 ms. A slow client's socket could block the log.
- *Scans that share a fence check.* Those that come while one is in flight share the next already. To share more, a scan must wait. Checks 1 ms apart would save an estimated 3% of the cluster's CPU at
  3 million readings a second, add 0.3 ms to a scan, and slow a client that reads one row after another tenfold, unless it is told apart.

An idle storage node still takes 1.2% of a core.
