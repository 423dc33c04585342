# The check of the promises of 0.2.0

Somebody who wrote none of the code ran these on the product of 93d7e3ba, within 22 minutes and on one machine. No seed was run twice. The check's only change is that it has addresses for 70 servers.
**No write was lost, and no node crashed. Thirteen writes got wrong timestamps, and limits of time were passed.** The promise check's run on 70 servers gave up, so it has not passed.

## The runs

Each run of [the promise check](../test/promises/README.md) followed change streams, and ended with a power cut of all. All three were cut short for lack of time. Two or three runs went side by side on separate cores, beside a CI on eight more.
**None had quiet cores,** so they do not show whether the limits of time hold with cores to spare.

| seed | what | cores, and how busy | s | faults | audited | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 140001 | Parts 1, 2 and 7 on 4 servers, with tiny buffers and a quota | 8, 86% | 1068 | 34 | yes | P10, P21, P40 |
| 140002 | Relays, zones and a surge on 70 servers, with TLS and a bucket | 16, 90% | 660 | 7 | **only the contested rows:** it gave up | P10, P21, P35, P36, P46, P88 |
| 140003 | Parts 4, 6 and 7 on 4 servers, with TLS, a bucket, relays, an off-site copy and bridges | 8, 82% | 499 | 6 | yes | P21, P40 |
| 140004 | `test/sitecheck`: a planned failover, and a forced one back | 8 | 150 | 24 pairs | yes: 85,655 reads, 51 tokens | none |
| 140005 | `tern bench chaos` on 70 servers | 8 | 60 | 52 | yes | none |
| 140006 | The same, with TLS | 8 | 100 | 84 | yes | none |

The last two judge answers, and time only after the faults. Their faults overlap, and a row was out of reach for up to 124 s during them. All was back 24 and 44 s after they ended.
Google's suites were left to CI.

## The breaches

| broken | seed | evidence | cause |
| --- | --- | --- | --- |
| **P36** | 140002 | After the power cut of all, 13 readings of six devices got timestamps that were 11.2 s old. They were sent 0.5 to 0.7 s after the master had moved the time forward by that much. No column went back, and nothing expired early. | By reading: a server's wait for the clocks ends by its own count, at `Record.WaitUntil`. The master moves the time at that same moment. A server that hears of it late stamps by the old time, which is behind by the whole outage. [B1097](bugs/3097-b1097-a-late-server-stamped-by-the-time-before-an-outage.md) has a fix, which only lengthens the wait. **It came after these runs, and was read, but no run has checked it.** |
| P10, P46 | 140002 | After that power cut the tablets were recovered, but the probe did not pass within two minutes. The load was carried again after three. `tern status` and `tern check` then passed. | Not proven. Servers reported a pressure of 78% on the cores, and the bucket's store, which shared them, missed about 400 deadlines. The master lost etcd's answers for seconds, and resigned. |
| P35, P88 | 140002 | Cells were read 3.4 to 7.4 s after they expired, and one count had 15 rows too many. | Probably the check. That is within the outage's lag of 11 s, but the check extends its allowance only once the cluster has settled, which it never did. |
| P10 | 140001, 140002 | A server was killed in a surge, and the probe had not passed a minute after the surge's preparation began. That was 50 s after the kill, and 21 s. Both times the status found every tablet served. | The survivors, still confined to a core for every four, missed the probe's 5 s. In 140001 the recovery of the 158 tablets began 10 s after the fence. |
| P21 | all three | 238 calls in 140002, one of Go's own HTTP client in 140001, and native writes to a stalling server in 140003 had not returned 2 s after their contexts ended. | The last resemble [B931](bugs/2931-b931-a-cancelled-write-to-a-stalling-server-returns-late.md). The others were probably a starved checker. |
| P40 | 140001, 140003 | Twelve stalls of up to 8.3 s, and four of up to 17.4 s. Most were in calms, and the longest came just after a surge. **That is worse than in [1555](1555-the-check-of-the-promises-after-the-speed-work.md),** which had 1.3 s. | Not established. Ten of the twelve came in the six minutes after a surge, and eight of those while 140002 was overloaded on other cores. No earlier version was run to compare. |

## The verdicts

"Held" counts only runs that finished, and a breach counts from any. The numbers are those of [the list](../docs/developing/promises.md).

| verdict | promises |
| --- | --- |
| held, 60 | P1 to P7, P12 to P20, P23, P25 to P30, P33, P34, P42 to P45, P47, P49, P53 to P56, P58, P60, P73 to P76, P80 to P82, P84, P85, P87, P89, P91 to P93, P95, P98, P101, P271, P273, P277, P290, P292, P293 |
| broken, 7 | P10, P21, P35, P36, P40, P46, P88 |
| not judged, since no finished run dealt their faults, 12 | P37, P38, P41, P48, P50, P57, P63, P77 to P79, P83, P275 |
| not judged, since these checks do not cover them, 54 | P8, P9, P11, P22, P24, P31, P32, P39, P51, P52, P59, P61, P62, P64 to P72, P86, P90, P94, P96, P97, P99, P100, P102 to P104, P192 to P198, P272, P274, P276, P278, P279, P291, P294 to P296, P300 to P302, P310 to P312 |

## The documents

No numbered promise has gone since 94f104d3. P290 and P291 are narrower on purpose: see [1570](1570-a-replica-with-gaps-refuses-reads.md). P292 is wider.

The shorter `guarantees.md` had lost two clauses, which are back: that writers wait at four times `--log-bytes`, and that a description needs no master. It had overstated two, which are mended: a fenced owner also makes an outcome unknown,
and a gateway counts only pauses of over 0.1 s. A slow master now makes way "within 10 to 25 s", where a slow disk had 10 and slow reads 15. The page no longer says that nothing is deleted on the strength of a commit that only the catalog's log has.

## The changes since 94f104d3

These were read for a loss or a wrong answer, and none was found: leases, the search for orphans, late turns, a replica's gaps and rescued cells, imports' timestamps, the intake, the gate, the relays' beat,
unpaced flushes, the index of drops, stray masters, and the queue of tables' drops. The runs had no replica with gaps, and no import of a mended file.

| changed test | as strict? |
| --- | --- |
| `TestASlowLinkEndsALeaseAndTheHoldersOwnPausesDoNot`, for `TestALeaseIsNotHeldIfEveryRenewalIsSlow` | Stricter. It keeps the old case, and adds both sides of the limit. It caught both planted bugs: every answer counts, and pauses count. |
| The bound in `TestANameIsAppliedAtMostOnceAndItsSenderIsToldTheTruth` | Yes. It is now the protocol's promise. An owner that forgets after 5 s failed the old form and the new, 5 times of 5 each. |
| `within` in `test/accidents`, `testkit.Eventually`, and e2e's `await` | Yes. The limits are the same, and they only log more. |
| `TestAnIdleTabletCostsUnder8KiBAndNoGoroutine` | Yes. It keeps its limit, and flushes the catalog first. |
| `TestAFlushIsSpreadAndRestsOnlyWhileItHasTime` | It went with the pacing of flushes, and had no fault. |
| `part_go` in `test/compat/run` | For answers, yes. **For time, no:** the three tests that have 2 s no longer run beside others, which is what found [B1096](bugs/3096-b1096-drops-of-tables-waited-for-each-other.md). No promise names that time. |
| The tests with a fake clock, [on the seeded runtime](1670-every-fake-clock-gets-the-seeded-runtime.md) | Each demands the same. **But CI now sees one order of goroutines for each,** where it saw a new one at every run. Only `.ci/run search` and `-stock` try others. |
