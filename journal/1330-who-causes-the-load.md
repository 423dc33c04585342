# An operator can see who causes the load

## Problem

One device's history, read 16 times a second, took a day scan's p99 from 13 to 44 ms. Its tablet showed a load of 379, since a read counted as 20 however long it was.
The slow log had no table, key or caller, and the status said "Nothing needs a person", once beside 49 unserved tablets for 400 s.

## Options

| question | option | why not |
| --- | --- | --- |
| What is a read's cost? | The time for which it held a core | It depends on what else runs, is zero in the simulation, and would move tablets off a machine for its neighbours' work. |
| | **20, and 1 for each KiB that it went through** | The bytes were counted already, for a metric. A filter's own work is not seen. The ratio is reasoned: a written cell costs 1 to 1.5 µs, and a scanned one of 20 to 50 bytes a few tens of ns. |
| Where is work counted? | A sketch for tables, tablets and callers | A wide batch touches hundreds of tablets, under the commit lock. |
| | **Tablets and tables from the meters, at each review. Callers once for each call** | A call costs one lock and one look-up in a map. |
| How are callers bounded? | Space-Saving | It overstates, so an innocent caller can be named. |
| | **1,024 accounts, of which the lighter half is dropped** (lossy counting) | It only understates. |
| When are servers asked? | When somebody runs the command | 600 calls for each look at the console. |
| | **In the pulse that the leader takes anyway** | Each adds its 32 busiest of each kind. |

## Choice

Package `top` ranks, and is tested against a map without a bound. The trace that the slow log already had carries the host, the token, the request and its work, so the handlers needed two lines.

- A relayed write is charged to its writer at the relay, since the owner does not know the writer. A gateway's read names its caller's host in the request. Its writes do not, since callers share calls.
- Reads that are made once, as exports and counts are, show in `tern top` but add no load for splits and moves. They would be over before a move had helped.
- A long read is sampled only where it begins. So a tablet whose load is mostly such reads gets no note about a hot row or rising keys.
- The slow log gives a filter's outline and none of its text, which may be a value.
- The status has a third headline for unserved tablets. They are no need at once, or every recovery would page somebody. One served moment used to restart the minute after which they are, so tablets that came and went never were. Now only 15 s without any end the spell.
- Files that a check found with no sound copy are a need until a check finds none. The collector learns of them only two rounds later.

## Wrong guesses

- That a count of reads measures their load. A long read counted as much as a get.
- That tablets which come and go would be reported as unserved. Each served moment began the minute again.

## Not done

Nothing was run with 600 servers. The pulse's size is bounded, and the leader keeps five looks of 200 entries. A running read cannot be listed or cancelled.
The need after a check has no test of its own, and a new leader forgets it.
