# The first second with a zone down

## Problem

With a zone of three down, batch p99 was 281 ms and scan p99 109 over ten seconds, though the later ones were nearly within the limits ([912](912-record-of-speed-with-relays-and-journals.md)).

```sh
tern bench scale --seed 71 --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31 --servers 60 --stores 40 \
  --tablets 120000 --rate 200000 --batch 100 --writer-clients 256 --seconds 20 --domains 3 --disturb zone-down
```

A profile by quarter seconds showed the clients' cores full just after the tablets were back. The dead servers had tablets in each of a map's 234 pages,
so each of 256 clients read the whole table's locations again, a page to a call.

## Options

1. **Renew entries in place** if their bounds are the same, and reuse the answers' memory. With 128 clients and 60,000 tablets on a busy machine, batch p99 went from 609 to 92 ms, in one run each.
2. **Longer answers.** They save calls, but each client's first batch would wait while it decodes 120,000 keys.
3. **Only the changes.** Rows have no common version, and the catalog's tablets have moved too.
4. **Name the other doubtful pages by a hash of their bounds.** The answer needs only an epoch and an owner for each tablet, about three bytes.

## Choice

1 and 4. The server answers for the other pages only from its cache, so a lone client causes no more reading than before. A page that has split since takes a call of its own.
In turn on a quiet machine of 32 cores, together with [928](928-one-processor-for-a-lightly-loaded-server.md), and before relays carried records:

| | 8f239e57 | after |
| --- | --- | --- |
| batch p99, ms (the limit is 50) | 313, 461, 437 | 62, 53, 49.6 |
| scan p99 (10) | 33, 190, 158 | 8.7, 7.2, 7.3 |
| look-ups, of which calm clients make 2,000 | 40,687; 46,117; 44,863 | 15,104; 8,680; 9,279 |
| clients' cores (2.0 when calm) | 3.6, 4.1, 3.8 | 2.5, 2.2, 2.2 |

A new page also no longer has all the others indexed again. `BenchmarkLearnAMillionTablets` went from 246 to 207 ms, in one run each.

## Wrong guess

That logs were still rolling off the dead zone. They had done so five seconds before the tablets were back.
