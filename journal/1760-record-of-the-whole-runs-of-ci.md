# Record of the whole runs of CI since 043d5399

Each was on 32 cores. The first five rows are from notes and from a review, since their logs are gone. Runs of unreleased work that nobody recorded are missing.

| code | machine | result | cause of each failure |
| --- | --- | --- | --- |
| the redesigned write path | quiet | 1 failed | `TestOtherWritersAndAllReadersCarryOn…`: a status came from two moments ([B1160](bugs/3160-b1160-a-status-came-from-several-reports.md)). |
| the second site and erasure | 9 GB free | 358 jobs lost | The disk filled (B1150). One more failed by chance: see [1670](1670-every-fake-clock-gets-the-seeded-runtime.md). |
| 0.2.0, as first finished | quiet | 5,041 passed, in 22.5 minutes | |
| the same commit | quiet | 1 failed, in 24.4 minutes | `TestAnIdleTabletCosts…` read the heap twice, and the catalog's memtable was packed in between (B378). |
| 043d5399 | quiet | 1 failed; with five patches, two runs passed | Google's `TestIntegration_Admin` has 2 s, and ran beside builds (B1151). |
| 78dfd7d3 | a load of 200 to 340 | stopped after 32 minutes at 2,231 of 5,684 jobs, to take in later fixes; 4 failed | Two files lacked `gofmt`. The journal's index lacked new entries, with and without the race detector. `TestChaos` under the detector was starved, and had too few cores on a quiet machine too (B1161). |
| 8216d182, without the race detector, the planted bugs, the accidents, the bugs' scripts, `install` and `compat`, and with 128 trials | crowded | 2,948 passed, 1 failed | `TestAttacksByAClient…` made frames of version 7 by hand. One test passed in 433 s where it had taken 5: [B1266](bugs/3266-b1266-many-additions-to-one-row-took-square-time.md). |
| 182d8cbb, only the linter and the simulation | quiet | stopped after 8 minutes, to begin the next; 91 passed and none failed | |
| e2af362d, in a fresh clone | quiet, after its first minutes | 5,320 passed, 0 failed, 14 skipped, in 30:13 and 48,428 CPU seconds | |
| 990713ac | quiet | passed, in 31:36 | |
| 4092f4ef, in a fresh clone | a load of 150 to 300 | 5,447 passed, 1 failed, 14 skipped, in 48:09 | `TestBugAMemberThatReturnsAsTheQuorumEnds…` missed its case: the member started without having found the others' quorum, probably since a peer has only 300 ms to accept. It now starts the member again until it has. A second reader found it as strict. |
| 7435404e, in a fresh clone | quiet | 5,473 passed, 0 failed, 14 skipped, in 34:40 | The tests that were new or changed since 990713ac then ran 11,956 times, and none failed. The dearest ran only a few times. |

## What was learnt

- Beside eight other users of the machine, a whole run gets the simulation no time, and tells little after half an hour. The steps `lint test` with few trials took 11 minutes there, and found more.
- A test that becomes eighty times slower still passes. Nothing compares a job's time with `.ci/costs.tsv`.
- [1701](1701-record-of-repeats-outside-the-cluster-tests.md) and [1711](1711-record-of-repeating-the-tests-of-whole-clusters.md) have the repeats. They reached far fewer than 100 runs for the dear tests, so they do not show the rate that 19 passes of 20 need.
