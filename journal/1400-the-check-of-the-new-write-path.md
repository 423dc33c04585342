# The check of the new write path

A reader who wrote none of them tried to break the [admission](1300-one-admission-for-each-process.md), [names](1310-a-name-is-applied-once.md), [windows](1320-a-window-and-a-line-that-sheds.md)
and [imports](1321-bridges-and-imports-go-past-a-dead-server.md). Runs were on real processes with TLS, mostly at rates that did not depend on the answers.
The machine had a load of 100 to 460, so times show only large effects. The programs were not kept.

## Faults

| fault | state |
| --- | --- |
| [B900](bugs/2900-b900-slow-reads-kept-quick-ones-unsent.md): slow reads made a client's quick ones fail. | Fixed. Beside 30 and 200 slow scans, 69 and 372 of 500 gets had failed, and then none. At a load of 460, 87 still did beside the 200. |
| [B901](bugs/2901-b901-a-client-tried-every-forgotten-connection.md): a client hung on connections that a firewall had forgotten. | Fixed. The first call takes 3 s. For 20 s more, calls took 0.2 s, probably since look-ups still tried such connections. |
| [B902](bugs/2902-b902-a-paced-write-lost-its-retry-after.md): a paced write could lose its `RetryAfter`. | Fixed. |
| [B903](bugs/2903-b903-doubt-starves-a-busy-client.md): after a pause, a client that is short of cores answers nothing while its load lasts. | One of two causes is fixed. |
| Shedding outlasts a stall. | Open. Storage stopped for 3 s, and deadlines were 2 s: 278 of 500 puts failed, against 112 in the last release. Of 3,000 callers that wait for their answers, 9% of the calls were refused 2 to 5 s after a stall in one run, and none in another; 0.4% before. A line could stop shedding once all its waiters fit in a deadline at its pace. |
| Increments and conditional writes that wait for storage keep their room in the window, as in B900. | Open, by reading only. |

## Changed fault tests

Three had stopped testing their case. Each planted bug passed the changed test, and fails its replacement.

| test | why it showed nothing | planted bug | now |
| --- | --- | --- | --- |
| `TestAChangeThatHasEndedAsUnknownUndoesNobodysNext` | Lost questions took 10 s, so the held write had run out anyway. | An unknown write with a live context does not outlast its terms. | The owner says at once that it has forgotten. |
| `TestARunningServerIsNotKeptWaitingByASilentCatalog` | The paused catalog had been recovered. With the new detector that happens within the old timing too. | A look-up is awaited for 5 s. | The same, and the catalog is silent only to the client. The test checks that it has not moved. |
| `TestBugABacklogOfScansSustainsItself` | At half the capacity any queue drains. | Lines never shed. | 90% again, which passed 8 seeds. |

`TestASurgeInTheBackgroundTakesWhatIsLeftAndHoldsUpNobody` keeps its limit of twice, which is the goal. But its calm time counted the first look-ups, and so allowed 82 and 103 ms. It now allows 38 and 49.
The other two tests that lose their questions were read, and need only an unknown outcome. `TestARelayedFloodMakesWayOnlyForTheReadersOfAnotherTable` replaces B499's.

## What held

- **Outcomes.** Three runs of 20 to 30 s made about 180,000 increments and additions, each to a row of its own, natively and through gateways, with deadlines from 0 to 20 s, cancellations and none.
  Connections were reset and storage nodes stopped. In two, servers and the client were paused too, and tablets moved. None was applied twice, no refused one was applied, and no acknowledged one was missing.
  No unknown native one landed after its call, of the quarter that were read at once. 100 registers and a bulk writer's rows kept their order. The client ended with 12 to 16 goroutines.
- **A piped import** was killed twice while a server and the master were stopped, and resumed. Each of its 40,000 lines was there once and in order, three times of three.
- **No worse than the last release:** 300 readers that stop reading, 300 that read and write inside a scan, 600 callers of one row, 300 of one quota, and deadlines of a millisecond beside others.
- **By reading only:** the bridge's stints, copies and commits.

Not tried: Kafka on real processes, slow disks, a slow bucket, background work with no idle core, a tablet that is paced short of its wall, and stock clients' flow control.
