# Finding a row's server

## Problem
Every row written is first routed, two million times a second, and the full-size table has 1.2 million tablets. Rows
come in order of time, so their keys are in no useful order. When a server dies, 2,000 cached locations go bad at once
in every client, and they stay bad in the catalog too until recovery ends.

## Options
Nanoseconds a row to route batches of 1,000 random rows with 16-byte keys (`BenchmarkRoute`, one core of a busy machine).

| tablets | binary search of the keys | pages of 8-byte heads | the same, 32 searches in step |
| --- | --- | --- | --- |
| 48 | 77 | 33 | 35 |
| 6,000 | 186 | 59 | 58 |
| 1,200,000 | 1,670 | 965 | 243 |

Text keys with a long common prefix cost about the same. The map takes 72 bytes a tablet beside its key.

## Choice
A two-level tree whose entries cover all keys, with holes for what is unknown, so a search never compares an end. Each
page strips the prefix that its cuts share and compares the next eight bytes as integers. A batch takes the lock once.

A failure deletes nothing; it casts doubt, on one tablet or on a whole server, and on a server at most ten times a second.
One look-up refreshes all the doubtful tablets of a page, and all who need them wait for it. If the catalog cannot be
read, the doubtful location is used anyway. In a test with 6,000 tablets, eight look-ups fill the map, and 2,000 callers
retrying through a three-second outage of their server made 406 between them.

With hundreds of servers a page holds about one tablet of each, so a dead server costs a small look-up for each of its
tablets that is in use. The catalog would have to be asked by owner to do better.

## Wrong guesses
That a search without branches would be fast at any size. At 1.2 million tablets it was hardly better than the plain
one. Running the searches of a batch in step, so that their reads from memory overlap, made it four times faster.
