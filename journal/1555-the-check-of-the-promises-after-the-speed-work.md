# The check of the promises after the speed work

Somebody who wrote none of the changes since 8f7372ed ran the promise check eight times on them, and twice on that commit. The check itself was not changed.
**No write was lost, no answer was wrong, and no node crashed. Six promises of time were broken: P10, P21, P35, P40, P44 and P46.** The whole CI ran beside every run, so none had quiet cores.

## The list

It has all that the brief promises. P310 to P312 are new: the manual promised exports of periods and shards, `--max-future`, and leases that outlast frozen masters. These say less than at 8f7372ed, by the pages that they cite:

| promise | before | now |
| --- | --- | --- |
| P39 | Compacted bytes go in up to 45 minutes at 900 TB, and the logs at once. | Hours, and within seconds. But dropped ranges go in a week, where they took up to 324 days. |
| P274 | A silent server is replaced when its lease of 5 s ends, at the latest. | The lease lasts for 19 answers of etcd's leader: 19 s at one a second. Nothing keeps that within P10's minute. |
| P10 | `--log-bytes` bounds the log that is replayed. | Flushes keep it near that: they hurry at an eighth over. |

## The breaches

[runs.md](../test/promises/runs.md#33-after-the-speed-work) has the commits and figures. No seed was run twice.

| broken | seeds | evidence | cause |
| --- | --- | --- | --- |
| P10, P44, P46 | 130001, 130002 | For minutes scans of whole tables missed their deadlines, and so the probe did. In 130001 most readings were still written. `tern status` and `tern check` passed in both. | Not proven. Such scans are bulk work, and no core was idle. The fault at which 130001 gave up passed in 130003 and 130006. |
| P10 | 130004, 130009 | A server was lost in a surge, and the probe had not passed a minute into the fault. | It fits [B932](bugs/2932-b932-overloaded-survivors-recover-slowly.md), now with the default settings. 8f7372ed broke it twice in 130010, beside 130009. |
| P21 | 130004, 130007, 130009 | 4, 2 and 6 native calls in those surges had not returned 2 s after their contexts ended. | Not established. It resembles [B931](bugs/2931-b931-a-cancelled-write-to-a-stalling-server-returns-late.md). **8f7372ed had none in its two runs, so it may have got worse.** |
| P21 | 130001 to 130003 | 122, 284 and 1 calls. Most of those that were printed were of Go's own HTTP client. | Probably a starved checker. |
| P35 | 130007 | One reading was read 3.3 s after it expired, while the survivors of a surge shared a core. | Not established. 120002 had the same. |
| P40 | 130003, 130004, 130009 | Four stalls of 1.03 to 1.27 s, all in calms. | Two came with pauses of tablets that spent 0.7 to 0.8 s in `commit`, as in B104. The others are not explained. |

After such a surge the probe passed in 2, 28, 28 and 40 s, and twice not within the limit. At 8f7372ed it passed in 3 and 4 s, and twice not.
The capacity of their one core varied from 700 to 9,800 rows a second with the machine's other work, so this compares little.

| verdict | promises |
| --- | --- |
| held, 45 | P1 to P7, P12 to P20, P23, P25 to P30, P34, P36, P37, P42, P43, P47, P49, P74 to P76, P79, P82 to P84, P87 to P89, P98, P101, P271, P273, P277 |
| broken, 6 | P10, P21, P35, P40; and P44 and P46, only in the two runs that gave up |
| not judged, since no finished run dealt their faults, 25 | P33, P38, P41, P45, P48, P50, P53 to P58, P60, P63, P73, P77, P78, P80, P81, P85, P91 to P93, P95, P275 |
| not judged by this checker, 57 | all others, among them erasure's, the second site's and P310 to P312 |

In 130003 and 130006, leaders were paused, cut off and given hanging disks, and the masters were cut from each other. None of those faults fenced a server. No run had a real disk.

## Fault tests that had been changed

They were read. Bugs were planted only where the table says so.

| test | as strict? |
| --- | --- |
| `TestAChangeThatHasEndedAsUnknownUndoesNobodysNext` | Yes. The write is unknown at once again, so only the sender's own wait stops the held frame. |
| `TestARunningServerIsNotKeptWaitingByASilentCatalog` | Yes. It keeps its limits, and now checks that the catalog stayed. |
| `TestNoStoppedTabletWaitsForAMasterOrEtcd`, and the twins in `replaced_test.go` | Yes. Only the frozen leader has the long lease. Its twin allows an unknown order, but keeps the same check of waits. |
| `TestBugABacklogOfScansSustainsItself` | Stricter than its first form: 90% of the capacity for 50%, and the same limits. |
| `servedStatus` in e2e | Slightly weaker: it waits out a status of "not all is served", where the first had to be right. It still fails on a need for a person, or if that status lasts. |
| `TestASiftedRoundListsLittleAndStillFindsGarbageAndLosses` | Stricter: two lots within 15 s each, for one within 20, and a shared file. It gained a minute's sleep before the check of repairs. Both of its planted bugs were caught. |
| `TestARelayedWriteCannotLandOnceItsCallHasReturned` | Yes, since only one case has the excuse. A planted bug, which relays the next write, was caught. |
| `TestASlowRelayThatOwnsARowCausesNoDirectWrite`, and the stream model's stamps | They only add demands to what 1410 read. |
| `TestACrowdsWritersDoNotTurnToOwnersThatAreBrieflySilent` | **No,** as 1410 says: 3 s for 5, and only with a crowd of 2,000. That follows the design. |
| `embedded.TestALeaseDoesNotRunWhileTheLeaderCannotAnswer`, which replaced two in [1530](1530-a-lease-runs-while-etcd-answers.md) | **It was not.** A leader that counts by its clock passed it 5 times of 5, since the renewal came before the leader looked. The test now waits 500 ms first: that bug fails 5 of 5, and the real code passes 20 of 20. |

No test of that package now has the case of [242](242-a-leader-that-wakes.md), a deposed leader that wakes and revokes. By reading it cannot, since it revokes only after a read through a quorum. The paused leaders of 130003 and 130006 agree.
