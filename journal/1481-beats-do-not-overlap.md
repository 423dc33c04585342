# Beats do not overlap

## Problem

Sixty servers on 20 cores carried 1.2 to 1.3 of 2 million readings a second. The workload's 64 batches in flight need answers within 32 ms.
A build that timed each delivery gave these medians in ms, on a quiet machine of 32 cores. Each is one run of 8f7372ed with the changes to look-ups, and `$S` and `$A` are as in [1342](1342-record-of-the-new-relays-on-32-cores.md).

| | the wait for a beat | encoding | the owner | the other owners | the disks | the receipt | a batch: p50; p99 | carried |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `$A`, files in memory | 9.3 | 0.4 | 0.7 | 0.5 | 1.4 | 0.4 | 13; 18 | |
| `$A`, on disk | 9.3 | 0.4 | 0.7 | 0.6 | 3.2 | 0.5 | 16; 27 | |
| 2 million, in memory | 9.8 | 0.9 | 2.3 | 2.4 | 4.1 | 0.6 | 29; 100 | 1.85 million |
| 2 million, on disk | 12.7 | 0.8 | 2.2 | 2.8 | 7.1 | 0.6 | 38; 194 | 1.33 million |

The wait is that of a delivery's first share. A batch's times are from its call, and of the last 11 s. From when they were due, and over the whole phase, `$A`'s p99 was 23 and 42.

At 2 million a beat lasts longer than its 10 ms, and the owners idle while the disks work. And 7% of the batches were sent again, because the master was moving 300 tablets a second.

## Options

| | what it gained by itself |
| --- | --- |
| **Stop the moves** ([B970](bugs/2970-b970-a-dashboard-had-thousands-of-tablets-moved.md)) | In memory, 3,497 moves in 11 s became 194 in 12, and 1,545 repeated batches 85. The later run had a busy host, and carried a quarter less. |
| **Walk calm tablets once a second.** A server with 33,000 rows a second reviewed its 2,000 tablets four times a second, and each review woke five more walks. | Those were 5.4% of the nodes' CPU in a profile. By reckoning three quarters of that go. It was not measured apart. |
| **Close the clients' holes** ([B971](bugs/2971-b971-a-new-writer-looked-up-tablets-for-an-hour.md)) | Look-ups in a steady phase fell from one for each client to none. |
| All of Go's processors for every server | None that showed: 1.23 million for 1.33. |
| Let the next beat go once the last one's records are on their way to the disks, with two deliveries in flight for an owner ([a patch](1481-overlapping-beats.patch)) | See below. |

To compare at equal noise, one build let beats overlap in every second second.

| ms: a batch's p50; p90; p99 | one at a time | overlapping | deliveries |
| --- | --- | --- | --- |
| 30 servers on their own machines, whose hosts were busy | 84; 130; 226 | 73; 118; 265 | 2.1 times |
| `$A`, on a machine whose host withheld a third of the time that it wanted | 107; 149; 200 | 115; 170; 243 | 1.5 times |
| 2 million, on the same | 62; 260; 444 | 131; 267; 378 | 1.3 times |

## Choice

Those in bold. Overlap gains an eighth where the network is slow and cores are idle, and loses where cores are short, which is when a wide cluster has collapsed before. It does nothing while a beat takes under 10 ms.
Writers that wait for their answers then also fall into three phases in place of two, and `sim.TestOnlySmallSharesOfWideWritesAreRelayed` fails on their calls.

It was not tried at 2 million on a quiet machine, where it might have closed the gap. Nor were these:

- **A slow third copy is waited for twice:** by the relay, and then by each owner before it asks a witness. That is at least 5 ms too many in such a beat.
- **Slow disks make more calls.** An owner whose relay has not heard from two nodes in 50 ms sends its own records for a second. On the starved machine up to 72% of the deliveries went that way.

## Wrong guesses

- That the rows were what the cores were spent on. Owners' writes were 13% of the profile, and scans with their fence checks about as much.
- That the look-ups came from moves. Most came from holes.
