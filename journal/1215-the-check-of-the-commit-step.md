# The check of the commit step, the client's options, and the design of the write path

## Problem

[1100](1100-the-commit-step-is-a-package.md), [1101](1101-calls-are-steered-by-fields.md) and [1181](1181-one-design-of-the-write-path.md) needed a reader who had written none of them. Three things were to hold: a server comes back after any burst, pause or stall; a read's cost does not depend on the backlog; and no write lands after its call has returned.

## Options

All runs had real processes and loads that do not wait for answers, on eight cores of a machine with a load average of 130 to 210. Each is a single run, so times are rough.

The mixed load sent puts, batches, increments, conditional writes and drops, with deadlines of 20 ms to 10 s. After each call without an outcome it read the row at once, by a get, a multi-get, latest, count or a scan in either direction. At the end every row had to be as it was then, and a hot counter within its bounds. The fleet's load checked its scans and the whole table.

| load | fault | carried its load again |
| --- | --- | --- |
| mixed, 800 to 8,000 calls a second for 5 s | 3 s syncs for 10 s | 6 s after the stall |
| mixed, 200 tables, 800 to 30,000 | two storage nodes paused for 4 s | 12 s after the burst, whose calls live for 10 |
| increments and conditional writes of new rows, 800 to 40,000 | 3 s syncs for 4 s | in 1 s |
| wide batches, increments and drops, 12 servers, 300 to 4,000 | all storage nodes paused for 3 s, then a server | in 5 s, and in 1 s |
| fleet, 150,000 readings | 3 s syncs for 12 s | in 4 s |
| fleet, batches of two from 50 clients, 5,000 to 200,000 | the server paused for 3 s | in 5 s |
| fleet, Bigtable API, 50,000 to 2,000,000 | two storage nodes paused for 3 s | in 5 s. On more crowded cores, with 100 scans a second, writes in 12 s, and scans were still 5 s late after 35 s |
| fleet, Google's client, 20,000 to 500,000 | 3 s syncs for 4 s | in 3 s |
| puts of one hot row, 200 to 20,000 | none | in 11 s |
| the load of B620 | none | in 8 s, and **once not in 70 s** |
| the same | the server's cores shared with busy loops for 27 s | **not in 47 s**: [B752](bugs/2752-b752-a-backlog-of-scans-sustains-itself.md) |
| updates of two hot rows, 700 to 5,000 | none | **never**: [B750](bugs/2750-b750-a-burst-stops-a-hot-row.md) |
| batches, and reads only from 7 s into the stall | 3 s syncs | **another table's reads took 3 s**: [B751](bugs/2751-b751-the-first-reads-after-a-stall-wait-for-its-backlog.md) |

No answer was wrong, no row changed after its call had returned, and no node died. Over 11,000 calls without an outcome were checked so, and both outcomes were common.

These were read, and nothing was found:

- Each use of a context key at 5206ee07 against its option now: instances, pinned tables in imports, exports, bridges and `latest`, guards, prompts, and a gateway's caller.
- The memory of a record that outlives its call. Requests are decoded into their own memory, and a record leaves the index's heap under the lock before it is used again.
- Cancellations that race with the naming of a flight, and the reads that wait for the indexing goroutine.

These were left:

- Given-up drops of one range in two commits at once would share one entry, which ends with either. That needs a tablet to leave and come back while its first commit hangs, and the older drop to be given up last. It was not reproduced.
- A read of very many keys searches the index for each under one hold of its lock, which commits need.
- While thousands of reads of given-up rows were being sent again, reads of another table took up to 3 s. The cause was not measured.
- `series` was not run. It waits in the same call as `count` and `latest`.

## Choice

B750 and B751 are fixed. B752 is open, so a server does not yet come back from every overload. The design in 1181 had eight holes, which its "Wrong guesses" lists.

Three tests of the commit package were adapted to the new timer, and assert what they did. Two now let their terms end before its first tick, so that they still test the read's and the commit's own work. `TestACalmWriteAndReadAllocateNothing` runs on a fake clock.

## Wrong guesses

- That the danger lay in the new code. The server that never came back was the row queue of old, which no load with its own pace had met.
- That the first fix of B750 had failed. Three clusters shared the cores in that run, and the simulation, where cores cost nothing, told the two causes apart.
