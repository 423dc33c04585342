# The promise check covers relays, journals, reductions and HTTP

## Problem

The check's four servers never used a relay, nothing showed whether journals carried its writes, and it sent no reduction and no HTTP request.
Its judge of P35 also knew neither the outage of the check's own founding nor [the new rule of silences](800-expiry-waits-for-what-a-silent-server-wrote.md).

## Options

- **Relays:** ten servers, or clients that are built to relay on two. Ten would need over twice the cores.
- **Reductions:** compare each with a scan before and after it, or make the answer tell which readings it holds. Scans bound it only loosely while cells expire and faults last.
- **The founding:** note it as a lapse, end its lag with `confirm-time --expire`, or excuse only the timestamps from before it.
  A lapse would excuse every cell for 70 s, and the command would change the cluster that is checked.
- **Silences:** add them to the lag, or excuse only the timestamps within them. The first would hide any lateness for a minute after most faults.

## Choice

`RELAYS=1` builds all clients to relay. Before each fault the check reads the owners' counts of relayed rows and looks for journals with records. Without those, P82 and P84 get no verdict.

A reading of `meters` is a power of two, and a bucket has 32 of them. Its count, mean, minimum and maximum fit one set of readings or none, and that set goes to the judge of scans.
A latest row is judged as a scan that found nothing after it. A count must lie between the readings that are due and those that are possible.

Only timestamps are excused, in `silences.go`. The limit of 3 s and the lag are as they were, and so are the judges of early and returning cells.

| a timestamp | ages from, at the latest |
| --- | --- |
| before the founding's end | that much later as the replacement took, and 2 s, but never after its end |
| from 3 s before a fault, if it struck the network, a master or a storage node, and a master logged a fence over 2 s into it, of a server that lost power or did not soon join again | 15 s after that fence |

The second row is looser than the old judge, as the manual now is. A server that alone is killed, frozen or loses power still excuses nothing.
The first draft also excused servers whose machines had stayed up, and so B171. A second reader found that.
B8's faults now damage the journals too, since a node would mend its logs from them. [The runs](../test/promises/runs.md) have the results.

## Wrong guesses

- That the silences concern only single servers. A power cut of all ends in fences too, so the cells of its last seconds expire late by as long as the slowest log waits. In run 516003 that wait took 47 s.
- That the callers of `latest` could go over HTTP as they were. A third of their first writes are deletes, which that API lacks, and the first run of part 6 ended on that.
