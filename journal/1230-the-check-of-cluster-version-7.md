# The check of cluster version 7

Somebody who wrote none of the changes upgraded clusters of 5206ee07 by hand, read the tests that [1170](1170-an-upgrade-stops-the-cluster.md) changed, and ran the promise check six times.
**No write was lost, no answer was wrong, and no node crashed. Five promises were broken: P101, which is fixed, and P10, P21, P40 and P50, which are not.**

## The upgrade

Nine clusters had three masters, four storage nodes, three servers, TLS, a backup, its copy and an off-site copy. Three writers sent about 1,200 rows a second over HTTP throughout.
Each run ended with scans of the table, the restored backup, the copy and the newest point, and another scan after a kill of all. Every acknowledged row was there, and no refused one.

| what the operator did | what happened |
| --- | --- |
| Stopped all in good order, or killed all, and started the new program | `tern check` passed after 2 and 9 s. |
| Rolled a machine at a time, or the masters first | New nodes waited. Writes stopped once too few old nodes ran, and resumed after the last restart. |
| Rolled all but one master, and went back | The old program served every row again. |
| Left a machine off, and later started its old program | Its three nodes exited with "upgrade this node". |
| Started one new master after a kill of all, and the rest as old | The old cluster served without that master. |
| Started two new masters, and the rest as old | The old nodes exited with "upgrade this node". The masters waited for the storage nodes. |
| Left an old import and an old MQTT bridge running | Both exited, and named the new program. A new bridge then had all 371 messages. |
| Gave the old program new folders, a new copy and the off-site copy | It refused each: "run the version that made it", or "wrote it". |
| Restarted the new nodes one at a time | None of 686 puts and gets failed. |

Two messages mislead a little. Masters that wait for old storage nodes offer `tern forget-store`, and only those nodes' logs name the upgrade. The old program calls a new point "damaged" before it names the format.
Not tried by hand: the chart, the package, Kafka, an outside etcd, and versions before 6.

## The changed tests

| finding | now |
| --- | --- |
| A demand that the status call a server "too old" had become one for its name alone. | That hid [B781](bugs/2781-b781-an-old-server-was-called-cut-off.md). The whole advice is demanded. |
| The rolling tests watched cells expire across the upgrade. Their successors began to watch after it. | `upgradeFrom` has a cell that is alive at the stop, and must go in time. |
| B348's deleted test also showed that a token which may only write can delete, unless the table is protected. | `e2e.TestTokensFromTheCommandLine` shows it. |
| `TestASilenceIsRecordedOnlyIfAFencedServerMayHaveWrittenInIt` would have passed a needless step of another kind. | It demands none. |

The other deleted tests need two versions at once. One gap stays: the tests of versions 3 to 5 have one master, and no write in flight at the crash.
Following the changelog also found [B780](bugs/2780-b780-a-removed-flags-variable-was-passed-over.md).

## The list of promises

P193 to P198 are new, for what the manual had begun to promise. Nothing times P194, the standby's 6 s.
Three promises are weaker than at 5206ee07. P47 excepts a disk that undoes its syncs, P70 excepts metrics while the masters are down, and P85 excepts a Kafka bridge's repeats and an old queue.

## The promise check

[runs.md](../test/promises/runs.md#31-cluster-version-7) has the commits and figures. The checker needed no mending, and can now keep its files in a bucket. No limit was changed, and no seed was run twice.
A first start of 110002 ended before it had a cluster, because its script was edited meanwhile.

| broken | seed | evidence | cause |
| --- | --- | --- | --- |
| P101 | 110001 | A table with a limit of 256 KiB took 1,265 rows of 4 KiB. | [B782](bugs/2782-b782-no-table-reached-its-size-limit.md). It held in the next four runs. |
| P50 | 110004 | 30 s after another program filled all disks, a scan failed for 15 s: "server-3 waits for an earlier change to these rows to be stored". | It fits B353, which is open. 5206ee07 has the same wait. |
| P10 | 110003 | After a lost journal and a late boot, a scan waited 68.8 s. Reads of the bucket failed: "the store does not answer in time". | Not proven. The cores were 93 to 100% busy, and the bucket ran on them. |
| P40 | 110002, 110003, 110004 | Twelve stalls of 1.05 to 9.38 s. Nine were in the run with a bucket, where servers logged scans of up to 10 s, and writes that waited for row locks. | Not proven. The checker woke late by 0.86 s at most, which is too little for the long ones. |
| P21 | the same three | Calls had not returned 2 s after their contexts ended. One was Tern's `Write`, and the printed others were Go's HTTP client. | Not proven. At the `Write`, 368 of the checker's goroutines were waiting for a core. |

Other work on the cores could explain the last three rows, and they still count. 110005 had the cores to itself, with a bucket and three of the faults of 110003, and broke nothing.
But it had no relays and no off-site copy, and lasted a fifth as long. So it does not show that a cluster with a slow bucket recovers in time.

| verdict in 110002 to 110006 | promises |
| --- | --- |
| held, 55 | P1 to P7, P12 to P20, P23, P25 to P30, P34 to P38, P41, P42, P44 to P48, P53, P54, P57, P60, P74 to P76, P79, P82 to P85, P88, P89, P91 to P93, P95, P98, P101 |
| broken, 4 | P10, P21, P40, P50 |
| held only in 110001, 2 | P63, P77 |
| not judged, since their faults were not dealt, 11 | P33, P43, P49, P55, P56, P58, P73, P78, P80, P81, P87 |
| not judged by this checker, 39 | all others, among them P192 to P198 and Kafka's part of P85 |

Under half of the faults were dealt. No run had the tiny settings, a real disk, a surge or many servers.
