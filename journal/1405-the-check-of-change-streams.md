# The check of change streams

Stages 1 and 2 ([1360](1360-change-streams.md)) were tested on real processes by somebody who wrote none of them. No run lost, invented, repeated or reordered a change.
It found three bugs: [B910](bugs/2910-b910-a-stream-kept-a-full-cluster-full.md), [B911](bugs/2911-b911-tail-glued-a-change-to-half-a-line.md) and [B912](bugs/2912-b912-a-dropped-tables-reader-was-not-told-of-its-loss.md).
The machine was crowded throughout, with loads of 100 to 800 on 32 cores, so the times prove little.

## The judge

`STREAMS=1` adds two readers to [the promise check](../test/promises/README.md), which keep breaking off and resuming from their bookmarks.

Comparing the fold with the table at the end was not taken as the judge. It needs the load to stop, and a later write hides a lost delete. Instead puts are known by their values,
and **every read of a row must have seen what some prefix of its stream leaves,** between the writes and changes known to be before it and those known to be after. That judges deletes, drops and sums too, and is what a second site will need.

| seed | with | edits read | result |
| --- | --- | --- | --- |
| 1 | part 1 | | Stopped unjudged, since three clusters shared ten cores. P21 was broken. |
| 2 | relays; a paused leader, a storm, two kills, a power cut of all | 143,843 | The judge found nothing, but the check itself named tables wrongly, which counted against the promise. P21 and P44 were broken. |
| 3 | a bucket, an off-site copy, 5,000 readings a second | | Cut off by a limit of four minutes, before its verdict. Three stalls of 1.3 to 1.9 s broke P40. One row waited 51 s after a power cut, while the bucket did not answer in time. |
| 3 | the same with `RATE=0`; six faults, with the loss of the site | 233,766 | All held. |

No cause is proven for the breaches of P21, P40 and P44.

## An open loop

A throwaway driver sent 50 wide batches a second whatever the answers, with deletes and increments, and drops of prefixes and of all rows. With 12 servers it also split, merged and moved tablets three times a second.
It checked each value's count and order, and the fold against the table.

| servers | faults | acknowledged | unknown | refused | ranges dropped | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | kills, pauses and stops of servers, stores and masters; four kills of all | 954,327 | 19,461 | 286,612 | 2,509 | 0 |
| 12, TLS | the same but for kills of all; the stream disabled and enabled 37 times, so with no fold | 913,192 | 1,477 | 84,331 | 851 | 0 |
| 30 | 7 kills of a server | 741,230 | 47 | 323 | 258 | 0 |
| 60 | 5 kills | 486,500 | 8,828 | 18,872 | 213 | 0 |
| 60 | 5 kills, no drops | 576,585 | 10 | 5 | 0 | 0 |

Four more runs with 12 servers found nothing wrong, but had most of their writes refused: see the wrong guess below.

**The goal of 5 s after a kill.** The worst lag was 1.6 s on 30 servers, and 1.1 s on 60 with no drops. On 60 with two drops a second it was 2.5 to 8.6 s, and over 5 s for three kills of five.
That run had other cores, which were crowded. There was no time to tell that from the drops. With a dead server's log of 1.5 GB, its tablets served after 9.7 s and the stream went on after 13.6 s: one server reads all of a log that has few streamed records.

## What else held

- Values of 100 MiB, a row of 255 MiB, 100,000 mutations, keys of 4 KiB, and a table's name of 128 letters.
- `tern tail` through 40 kills, 8 interrupts and 3 failed writes to its file: all 400,004 keys came, and interrupts repeated none.
- A bookmark past the retention, a revoked token, and odd bytes in keys, qualifiers and values.
- A cluster of 5206ee07 that was killed and upgraded. A restored backup has no stream, and can be given its own.
- A hidden table's name is refused by eleven commands, also to an admin, and by the HTTP API.

## A wrong guess

With 25 drops a second, acknowledged writes fell to nothing, which looked like a fault of streamed drops. It was the same with no stream, and 5206ee07 is slow too.
The writer's own client had drops of all rows that had timed out, and must cancel those before it writes. With the drops in another client the writes went on.

## Not tried

A partition that is split for its load, more than 19 partitions, the limit on the backlog, a server that was unused, a lost file of a hidden table, and `tern accept-loss`.
A stalled stream still holds other tables' records with no bound but the disks.
