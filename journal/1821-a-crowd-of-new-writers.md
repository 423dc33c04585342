# A crowd of new writers

## Problem

A batch of 1,000 unsorted rows touches every part of the catalog. So each new writer, and each whose locations have all gone stale, reads all 1.2 million of them from the catalog's 147 servers, with up to 32 look-ups at once.
When 2,000 do so together, the look-ups pass their 2 s and are made again, each over a new connection. That collapsed [every run of 1,000 nodes](1820-record-of-the-main-job-at-full-size.md#where-it-breaks) that came so far (K39).

## Options

Each row adds to those above, and was run once, on other hosts.

| option | writers go on after a cold start | writers reconnect |
| --- | --- | --- |
| 0.2.0, or nearly | Generators were killed for their memory. | The same |
| A process's dials take turns ([B1340](bugs/3340-b1340-a-starved-client-dialled-for-good.md)) | Nothing was written for 95 s, and three generators of 16 had not come back after 170. | not reached |
| [Reassignments](1795-writers-hear-of-reassignments.md) after a cold start too, and [a window](1821-a-window-for-look-ups.patch) for full replies, which starts at two and halves when one is slow | All came back after about 110 s. | All had a batch acknowledged within 38 s. None caught up in 60, and one machine's servers were fenced. |

The window covers only look-ups of holes, so it did nothing after the cold start, where the locations were known and in doubt.

Reasoned, and not built:

- **The same window for all wide look-ups.** A silent server of the catalog would then hold up the others' look-ups.
- **Look-ups through the writer's relays,** to which it has connections already. That ends 294,000 dials, but not the bytes.
- **Relays route the rows,** so that a writer needs only the bounds of groups, or nothing. That removes the crowd, and the 40 MB in each writer. It needs a relay to hold the whole map, and shares that are not made for one owner.

## Choice

The turns and the reassignments. The window stays a patch: it did not end the collapse, has no test, and may be why a read of all tablets took 76 s where it had taken 18.

## Wrong guesses

- That a bound on a process's dials bounds a machine's. A dial with no answer holds its turn for 10 ms, so five processes still send 16,000 a second into a full link.
- That a simulation with no look-ups after a cold start shows the same for 2,000 writers that begin minutes later.
