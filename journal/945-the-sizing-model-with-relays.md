# The sizing model with relays

## Problem

The model of [138](138-checking-the-sizing-model.md) counted direct calls and a sync for each log, and said 185 cores. Relays and journals have removed most of both.

## Options

- **Keep its terms, and count calls and syncs in each run.** A reader has no such counts for a cluster that is yet to be bought.
- **Work everything out from servers, rate, batch and scans.** The terms are servers, rows, shares, calls to relays, their calls to owners, and scans.

The second was fitted, by least squares of the relative errors, to nine runs of 23db3ad4 with 3 to 60 servers, of 8 s each on one quiet machine. It is within 6% of each.
The two runs of three servers are `tern bench fleet`, whose cores include a master's. The runs of 1,000 nodes ([942](942-record-of-a-thousand-nodes-with-relays.md)) were not fitted to.

| run | modelled cores | measured | off by |
| --- | --- | --- | --- |
| 6: 2,000 writers | 54.5 | 42.3 | **+29%** |
| 8: 16 writers | 54.5 | 45.0 | +21% |
| 7: 16 writers, at 1.1 million | 49.0 | 42.0 | +17% |
| 4: 16 writers, an earlier program | 54.5 | 55.6 | −2% |

Of the 54.5, nearly idle nodes are 28.7, the relays' calls to owners 9.9, shares 6.3, scans 3.6, rows 3.4 and the writers' calls 2.5.

## Choice

The second, as fitted. **It misses our bound of a quarter in run 6,** on the safe side. That line is marked in the results, and the test holds it to the reported miss.

The likeliest cause is the cost of a nearly idle node: the short runs begin just after every tablet's first flush, and a large cluster spaces its polls and collections further apart. That was not examined.

The test no longer compares calls and syncs. The cores do not rest on syncs, and the modelled 3,000 a second is only their floor: 3,700 to 5,100 were measured.
The earlier runs are in `bench/results/earlier/unit-costs-without-relays.jsonl`.

## Wrong guess

That the fit could be made on a crowded machine. There 30 servers took 2.6 cores for what took 2.1 on the quiet one, so those runs were given up after two.
