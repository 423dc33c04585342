# Relays answer by owner, and beat every 10 ms

## Problem

A relay answered for its whole group at once, every 20 ms. Of a batch's 21 ms, 15 were the wait for a beat. One owner that stalled for 100 ms held up all the rows of its group,
and after 280 ms the relay dropped it, which cost its writers a second or more.

## Options

[1181](1181-one-design-of-the-write-path.md) has the designs that were not built. A prototype of this one ran on 8 cores, with 40 servers and 128 writers. Listed figures are separate runs, in ms.

| | before | the prototype |
| --- | --- | --- |
| calm: a batch's p50 | 21, 21, 22 | 14, 13, 14 |
| its p99 | 37, 39, 54 | 31, 44, 39 |
| cores | 2.9, 2.6, 3.1 | 3.9, 3.2, 3.9 |
| an owner stops for 100 ms in every 2 s: a reading's p99 | 83, 81, 85 | 20, 21, 24 |
| 72 servers, 400 ms in every 4 s: the worst batch | 1,383; 1,392 | 435; 431 |
| the same, if the relay still drops an owner after 280 ms | | 1,649 |

So answers by owner lose unless the relay also waits longer. Without the catalog's sweeps, the p99 was 27 before and 20 after.

Reasoned, and not built:

- **Beats that ignore each other.** A round of 12 ms would take two ticks, and the records of a group would reach the disks in more commits.
- **A timer for each share that waits.** None is needed. A delivery is broken off after 500 ms, and those behind it are then declined, so none waits longer than its terms last.
- **An answer for each owner as it comes.** That is 30 messages for each write, where a calm beat needs one.

## Choice

`relay/beat.go`. Beats follow each other, on the multiples of 10 ms. One is over when all its owners have answered, or after twice the time that half took, and within 20 ms.
An owner has one delivery of each table in flight. A writer whose shares are not all done hears of those that are, and again after 10, 20, 40, 80 and then every 100 ms.
Of the old rules one stays: a beat goes at once if all the writers of the last are back. Without it, one writer that waits for each answer could send only 100 batches a second.

This change alone, on 4 shared cores, with 30 servers, 64 writers and 50,000 readings a second in batches of 50:

| | before | after |
| --- | --- | --- |
| calm: a batch's p50 | 18.6, 16.3 | 10.4, 11.7 |
| its p99 | 88, 30 | 28, 27 |
| cores | 1.5, 1.3 | 1.8, 2.0 |
| stalls of 100 ms: a reading's p99 | 106 | 45 |

The last is not 20, probably because each of these writers has one batch in flight and the next due after 64 ms. [1342](1342-record-of-the-new-relays-on-32-cores.md) has the runs on 32 cores, which miss most goals.

## Wrong guesses

- That half the beat would cost a third more CPU. On 32 cores it took half as much again.
- That the p99 would follow the p50. A reading's did, and a batch's did not: one share that meets a move delays it by two beats.

`sim.TestARelayKeepsItsBeatOnlyForWritersThatDoNotWaitForIt` now has the beat of 10 ms, and its times are halved with it.
