# An owner does not keep its relay waiting

## Problem

An owner has one delivery in flight, and a share lasts 500 ms. So a log that took longer than that starved all relayed writes ([B1271](bugs/3271-b1271-slow-logs-starved-relayed-writes.md)).
[1750](1750-a-way-is-judged-by-its-shares.md) let a writer go direct once it had seen that for 5 to 45 s. That does nothing for one that writes seldom, and sends a crowd to all owners.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| The owner sends pulses, and the relay waits for as long as they come, with the next delivery beside it | No share is sent twice. But every call to the relay stays open for the slowest log. A writer has 128, so one stuck log would stop its rows for all other owners, and fill the relay's memory. |
| The same, for at most a second | It only moves the limit. |
| **After 250 ms the owner says what it knows so far** | |

## Choice

The receipt then says of each new share that it is in the log and not yet durable. That is no refusal, so the share keeps its name. The relay lets the writers go, and the owner's handler goes on waiting, with its room at the gate.
The writer sends a copy, as it would for a lost answer, and a copy is answered at the latest with its delivery. Nothing changes while a log takes under 250 ms: the wait has no timer unless the record is still pending.

A client of 0.2.0 does not know the new flag, and takes the answer for a lost one. It tries the next relay, and is served as quickly.

| the longest of 120 batches from 60 writers, in the simulation | a log of 0.3 s | of 0.6 s | of 1.5 s |
| --- | --- | --- | --- |
| before | 1.2 s | 117 fail or take over 2.1 s | 119 fail or take over 3 s |
| after | 1.1 to 1.3 | 1.4 to 1.8 | 3.3 to 3.4 |
| after, with the earlier client's rules | 1.2 | 1.4 | 3.2 |
| direct | | | 3.0 |

While a log is slow, each share crosses the network once more for about every 300 ms.

## Wrong guesses

- That the owner could say "under way", as it does to a second copy. That is a refusal of the copy, and a writer whose only copy is refused takes a new name: the rows would be applied twice. A planted bug now does that.
