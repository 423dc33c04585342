# A recovery on full cores

## Problem

[B932](bugs/2932-b932-overloaded-survivors-recover-slowly.md): a server dies, the others stay overloaded, and its tablets wait for a minute. Timestamps in the logs, and reading, showed two causes.

- **The search for orphans asked for one table after another.** An overloaded server takes 0.3 to 1 s to answer anything, and the promise check has 20 to 30 tables. No tablet was dealt out until the last had answered, and a worker's failure meant another search.
- **A replay worked for half a millisecond, and then let all others go first.** The scheduler's least share bounds only its own sleeps. With three servers on one core, a log of 52 MB took 9 s, for about one of work.

## Options

| question | option | why not |
| --- | --- | --- |
| The search | Deal each table out as it is found. | A log would be replayed once for each table. |
| | **Ask for 32 tables at once.** | |
| The replay | No pacing, as for a [short log](1421-a-short-replay-is-not-paced.md) | It would take the idle reserve from the other tablets' requests in a calm too. |
| | The gate refuses more while a replay runs. | The cores may be full of other processes' work, or of refusals. |
| | **A turn that comes over 2 ms late lengthens the next stint by as much.** | |

## Choice

Those in bold. The longer stint is charged, so the budget holds as before. Where cores are idle no turn is late.

| each by itself | before | after |
| --- | --- | --- |
| the search: 100 tables, and survivors that answer 500 ms late, in the simulation | over 60 s | 14 to 18 s |
| the stints: a task's share of the time, if a turn takes 5 ms, in a test | 9% | about half |
| the stints: four servers on one core, offered a million readings a second; seconds until all tablets answer, and MB of log | 9.2 for 52, 14.0 for 71, 13.4 for 73 | 6.3 for 77, 6.1 for 91 |

The last row is from a shared machine, and other tablets' waits were not told apart from the dead server's.

The promise check's seed 120002 broke P10 at 94f104d3. With the new search alone it held, and the tablets served 17 s after the kill. With both changes seed 120005 held it, with 15 s.
Each time seven of those went into claiming the catalog's tablets: several calls in a row, at a second each. All three runs broke P40, and two each P21 and P44, on a machine whose load average was over 100.

## Cost

With 600 MB on four shared cores, in turn, other tablets' batches had a p99 of 57, 35 and 23 ms without the longer stints, and 41, 58 and 26 with them. Their scans had 52, 42 and 48, against 48, **103** and 48.
That is too noisy to rule a cost out. On full cores a request can wait for a stint until Go preempts it, after 10 ms.

## No regression of the replay

[1533](1533-record-of-recoveries-and-surges.md) had 27.6 s for 20 GB, where 5206ee07 had 20. With 600 MB and 500 tablets on four cores, in turn, the survivors took 8.9 and 8.0 CPU seconds at 5206ee07, and now 7.0 and 6.8.
So the contended host of that run is the likelier cause. The full size was not run again.

## Wrong guess

That it was all pacing. In the promise check the logs are too short to be paced.
That a longer stint was enough: with only 2 ms of credit, the task then slept for as long again.
