# Look-ups in bulk

## Problem

Every writer of unsorted rows keeps every tablet's location: 30 million in all for 256 clients of 120,000 tablets. A server took about 7 µs to read, decode and encode each.
A dead server has tablets in every page of the catalog, so after a death each client fetches nearly all of them again, while the heirs need the same cores.

It showed on a slice: 18 servers, 36,000 tablets, 72 clients, four cores for the nodes, folders in memory. After a zone's loss, the next 8 s had a median batch of 540 ms. And with no fault at all,
look-ups went on through the steady phase, and took 6% of the servers' CPU.

## Options

| | gain | |
| --- | --- | --- |
| Ask for just the doubtful tablets, by key | Reasoned: 30 times fewer rows after one death. Nothing for a zone, or for a new client. | not built |
| Keep answers for 100 ms | Reasoned: up to 8 cores to rebuild 235 pages ten times a second, and stale just when it matters. | not built |
| Decode only a row's location | Profiled: decoding is little over half. | not built |
| Keep decoded rows, changed by each swap, and pack the reply | The 8 s after the zone's recovery: median 540 ms became 18.5, and p99 1,754 became 219. | kept |
| End a look-up where the client's knowledge begins | Reasoned: a miss fetched 1,024 tablets for however small a gap, so random rows read the catalog about seven times. | kept |
| No pointers in the client's cache | 57 bytes a tablet with its key, where it was 72 and the key. Routing took 208 to 273 ns a row before and 320 after, once each on a crowded machine. | kept |

Each slice was run once.

## Choice

`tabletserver/locations` answers look-ups of 100 tablets or more. Smaller ones, and lists of tablets, still read the catalog, so a client that has been misled about one tablet gets the truth.
A run of rows is kept for 10 s, and is dropped at a split, a merge, or when the catalog's tablet has been away.

At 60 servers, 256 clients now learn 120,000 tablets in 4 to 8 s. A killed server's 1,995 tablets served again after 1.94 s, beside 46,675 look-ups.
Those still cost the servers about 5 cores for 7 s, and the other tablets' batch p99 was 238 ms meanwhile. Asking by key is what would cure that.

## Wrong guesses

- The benchmark's clients seemed to learn every tablet by reads in falling order. A look-up ends at a cut in the catalog, and a client's first two are short, so each client kept about 20 gaps.
- Those reads also left each client a connection to every server, which passed the limit of 20,000 open files with 120 servers.
- The benchmark filled its table with the measured phase's small batches. That took 20 s of a slice's 58, and now takes 4.

## A silent catalog

One broken call casts doubt on all of a server's tablets. Each call for them then waited for a look-up, for 2 s if the catalog's server had lost power, although their own was well.
The check of the promises saw stalls of 1.9 s that fit this. After 200 ms the client now asks the doubted server for its clock, and uses the cached location if it answers.
`sim.TestARunningServerIsNotKeptWaitingByASilentCatalog` fails without that.
