# The check of the promises after the new write path

Somebody who wrote none of the changes brought the promise check up to date, and ran it seven times.
**No write was lost, no answer was wrong, and no node crashed. Four promises of time were broken: P10, P21, P35 and P40.**

## The list

P271 to P279 are new, for overload, detection and streams. These say less than at 043d5399:

| promise | before | now |
| --- | --- | --- |
| P85 | A bridge holds 64 MiB, and repeats one round after a kill. | 128 MiB. A Kafka bridge repeats up to 100,000 messages, or all since a server stopped answering. |
| P39, by the page that it cites | Compacted bytes go in two rounds, "which is seconds". | Three rounds, and half an hour at 900 TB. |
| P66 | A call with no room waits 0.8 s. | Up to that, and 0.4 s for some native calls. |
| P192, by the manual | A Bigtable write waits until just before its deadline. | It does for its tablet. In an overload it may be refused at once. |

A pause of 1 to 5 s now costs a recovery, and the writes under way end as unknown. No promise had excluded that.

## Changes to the check

A second reader read them, and did not run them. No limit was changed, and no old fault was removed.

| change | why |
| --- | --- |
| The five faults with pauses of 2 and 3 s are also dealt with a lease of 5,001 ms. Two of the old ones have new names. | By default the server was evicted for silence in four of five such faults. With the long lease it kept its tablets, or was fenced for stalling, in all four. |
| A server stops for 0.7 s of every 0.8. | That tests P87 with the default lease. |
| Part 7: three surges, and connections that keep breaking | There were none. A surge's goodput is printed, and not judged. |
| `SERVERS` is new, and `RELAYS=crowd` is gone. | It patched rules by the cluster's size, which no longer exist. |

A surge's capacity is a rough figure. After 120001 it was taken over a steady spell, since that run carried three times its figure. It was still far too low in 120004, so that surge was mild.
On 12 servers nothing was relayed for the first minute, so the faults that kill a relay or cut its power struck a plain server there. 120004 dealt the power cut to a real one.

## The breaches

[runs.md](../test/promises/runs.md#32-the-new-write-path-detection-and-streams) has the commits and figures. No seed was run twice.

| broken | seed | evidence | cause |
| --- | --- | --- | --- |
| P10 | 120002, 120005 | A server died in a surge, and 29 and 15 tablets were unserved 50 s later. | [B932](bugs/2932-b932-overloaded-survivors-recover-slowly.md), open. 7c44971c came later and may help; the fault was not dealt after it. |
| P21 | 120002 | 51 calls were late in that surge. | [B930](bugs/2930-b930-batches-queued-for-one-lock-when-a-server-died.md) and B903, on starved cores. No later surge had it. |
| P21 | 120004 | Three cancelled writes to a stalling server, and one call of Go's HTTP client | [B931](bugs/2931-b931-a-cancelled-write-to-a-stalling-server-returns-late.md), open. The fourth is not explained. |
| P35, P40 | 120002 | One reading was read 3.1 s after it expired, and one stall took 1.74 s, just after that surge. | Not established. |
| P40 | 120004 | Nine stalls of 1.09 to 3.37 s, mostly in calms. The servers' slow requests were reading files, or waiting for a row. | Not proven. The files were in a bucket on the same busy cores, as in [1230](1230-the-check-of-cluster-version-7.md). |

| verdict | promises |
| --- | --- |
| held, 53 | P1 to P7, P12 to P20, P23, P25 to P30, P34, P36, P41 to P47, P60, P74 to P76, P82 to P85, P87 to P89, P91 to P93, P95, P98, P101, P271, P273, P275, P277 |
| broken, 4 | P10, P21, P35, P40 |
| not judged, since their faults were not dealt, 19 | P33, P37, P38, P48 to P50, P53 to P58, P63, P73, P77 to P81 |
| not judged by this checker, 44 | all others, among them P272, P274, P276, P278, P279 and Kafka's part of P85 |

Under half of the faults were dealt, and none of clocks, addresses or lost masters. No run had a real disk.

## The scripts of earlier bugs

Of 32 that concern writes, overload and failover, 30 passed at 363c7518, six at a time. One could not tell, since its probe had an older client.
One failed: twelve HTTP writers of overlapping rows had 55 writes of over 1 s. It ran beside five others and the end of 120004. Alone afterwards, the old and the new program each had none, and medians of 0.30 and 0.29 s.
