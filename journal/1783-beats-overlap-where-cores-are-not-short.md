# Beats overlap where cores are not short

## Problem

At full size a beat took 35 ms, so [a calm batch](1780-a-batch-is-split-along-its-critical-path.md) waited 26 of its 72 ms for the last one to end. For an owner on a slow machine it waited 80 of 265 for the earlier delivery.
Meanwhile the relay sent each writer a message after 10, 20 and 40 ms, with nothing in it. [1481](1481-beats-do-not-overlap.md) and [1600](1600-a-beat-waits-for-the-disks.md) had found overlap harmful on full cores.

## Options

The real code ran on the simulation's clock, with 12 servers and a batch every 7 ms. A message took 1.7 ms on average, and one machine added a wandering delay to each. That model has no cost for CPU. Each figure is one run.

| a batch's median in ms; deliveries' messages | calm | an owner 20 ms away | 50 ms | the relay 10 ms | 25 ms | 60 ms |
| --- | --- | --- | --- | --- | --- | --- |
| before | 41; 15,500 | 142; 11,800 | 298; 13,100 | 156; 4,500 | 199; 2,700 | 420; 1,800 |
| a beat at least every 20 ms | 39; 19,300 | 104; 19,200 | 254; 18,500 | 113; 17,000 | 161; 10,300 | 337; 9,100 |
| or every third of its usual time | 39; 19,300 | 106; 19,100 | 237; 18,500 | 116; 14,500 | 168; 8,400 | 352; 4,800 |
| or every half | 39; 19,300 | 104; 19,200 | 246; 18,500 | 118; 10,500 | 177; 5,500 | 352; 3,400 |
| **that, but no overlap above 100 ms** | 39; 19,300 | 105; 19,100 | 244; 18,400 | 113; 10,300 | 199; 5,000 | 451; 2,500 |

Leaving out the empty messages took the writers' from 6,500 to 3,500 with the slow owner, and from 5,600 to 3,100 with the slow relay.

With 24 servers on three cores of a crowded machine and far too much load, the fourth carried 53,000 and 56,000 readings a second, and 0.2.0 carried 169,000 and 185,000. That is why the fifth exists.
But 0.2.0's own rules later gave 59,000 and 131,000 there, so the figures prove little. On four cores the fifth relayed 231, 161 and 159 thousand, each after 0.2.0's 239, 199 and 164.

**Reasoned, and not built: the relay answers once all three nodes have the record.** That would spare the receipt's round trip, which was 9 ms of a calm batch and half of a slow owner's cost.
Reads could wait for such records as they do for writes that were given up. But a roll closes a segment at the length that the owner knows to be durable, so it would first have to copy them, and be able to turn back.
Streams and moves go by that length too. And every long scan of a busy tablet would meet a row to wait for.

## Choice

The fifth: `relay/beat.go`. A beat makes way after 20 ms, and writers still hear when it is over. An owner may have eight deliveries in flight, but gets no more while one has taken twice as long as its last ones did.
So a fast owner that falls silent leaves one delivery unknown as before, and a slow one up to eight.

At full size the overrun of the last beat fell from 22 ms to 12. That run's hosts stole twice as much, and its calmest median was 86 for 72, so it shows no gain in the whole.

## Wrong guesses

- That the generators' 3,300 connections a second were the client's. They were the benchmark's own controls.
- That a relay could hang up on an owner that had answered early. If the owner is far, the new connection takes most of the next shares' time ([B1300](bugs/3300-b1300-owners-whose-packets-are-late-starve-a-crowd.md)).
