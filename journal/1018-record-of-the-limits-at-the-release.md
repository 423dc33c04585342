# The limits under faults and floods, at the release

Each aim has its latest figure. Bold ones miss, and waits are in ms. Only the rows that name 37556a1a were measured for this entry.

## Everyday events

| aim | state | shown by |
| --- | --- | --- |
| B157 to B166 need no person | Fixed. | The tests in entries [657](bugs/657-b157-stale-names-stopped-a-client.md) to [666](bugs/666-b166-long-refusals-lost-their-reason.md) |
| A connection belongs to a node's identity | Done. | `TestAClientOutlastsStaleNames`, `TestAWriteEndsSoonIfItsServerReturnsAtANewAddress` |
| `/healthz` is ok only if the node serves | Done. | `TestAMovedStoreIsHealthyOnlyWhenItServes` |
| A check says when the next node may restart | `tern safe-to-stop`. | `TestANodeIsSafeToStopOnlyIfTheOthersCanDoWithoutIt` |
| The status names the cause, and asks for a person only at need | Done for those bugs. | `TestFoldersThatAreCopiedInTwoPassesNeedNobody`, `TestTheStatusAsksForARuleWhileABucketKeepsWhatIsDeleted` |
| No request's time grows faster than its size | Done for reads and drops of many keys. | `TestTheWorkOfAMultiGetGrowsOnlyWithItsKeys` |
| The promise check changes addresses, names and folders, with TLS | Done. | `PART=5 TLS=1 test/promises/run`; [its runs](../test/promises/runs.md) |

## The slowest requests

The command is `tern bench fleet --seed 81 --devices 8000 --rate 1400000 --idle 0 --server-cpus 0-11 --disturb …`. [1017](1017-where-a-recovery-under-load-goes.md) has the other flags for the kill, and [953](953-record-of-the-limits-under-disturbance.md) for the rest.

| `--disturb` | | aim | latest | cause of a miss |
| --- | --- | --- | --- | --- |
| `kill-server`, at 37556a1a | tablets back, s | 1 | **2.52, 2.62; 3.46** in a longer run | The replay of 23 million readings or more, on about six cores. With `--log-bytes=128MiB` one earlier run took 0.72. |
| | the others' scan p99 | 10 | **11.5, 10.4; 16.0** | Probably the replay's share of the cores, since it is far longer unpaced. Not traced. |
| | their batch p99 | 50 | 26, 27; 37 | |
| `flood` | scan p99 over calm | 2 | 1.2, 1.4, 1.4 | |
| | share of idle | 70% | **46, 51, 58** | A choice: 73% tripled the scans' p99 ([952](952-headroom-for-bulk-work.md)). |
| `flood --cold`, **at half the rate** | scan p99 over calm | 2 | 1.3, 1.5 | At the full rate hardly a core is idle. |
| | share of idle | 70% | **46, 47** | The same choice. |
| `write-flood` | scan p99 over calm | 2 | 1.6, 1.7 | |
| `stall-server --secure`, **at 300,000 a second** | tablets moved, s | 30 | 12.5, three times | |

The floods were measured with the early flush that was then taken out, and not again.

| no worse than before | | 82e4e8d6 | 37556a1a |
| --- | --- | --- | --- |
| `tern bench recovery --seed 43 --log-bytes 1GB` | all serve after, s | 1.30, 1.45, 1.39 | 1.46, 1.31 |
| | the others' batch p99 | 33, 41, 57 | 28, **67** |
| | their scan p99 | 15.0, 16.4, 17.2 | 9.6, 9.2 |
| `tern bench hot-range` ([1016](1016-one-processor-only-in-a-wide-cluster.md)) | batch p99 | 21.9, 13.2, 15.4 | **20.7, 20.0, 20.9** |

## One customer and another

| aim | state | shown by |
| --- | --- | --- |
| A token's rows and bytes a second | Done. | `TestEveryAPICountsAgainstATokensRate`, `TestATokensRateHoldsOverAllServers` |
| A table's size | Done. | `TestAFullTableRefusesWritesUntilItHasRoom` |
| Others notice nothing | Tested, but **not timed,** and never run on a large cluster. | `TestATokenInDebtHoldsFewCallsAndNoOtherToken` |
| Traffic and bytes by table | Done. | The metrics `tern_table_*` ([950](950-limits-on-tokens-and-tables.md)) |

## Not done

- **Stalls of over a second remain (B104).** Table servers log slow requests with their steps ([833](833-slow-requests-are-logged.md)); storage nodes do not. The promise check on a real disk had two stalls of up to 1.18 s (seed 520004), with no established cause.
  One cause is known, a catalog that freezes at a commit, and needs a new protocol for handovers. There is no record of seed 318020 having been run again, and this entry adds no run of the full rate under faults on a real disk.
- **Classes of work order only a table server's cores.** Disks, the network and a storage node's repairs are not scheduled by class.
- **The classes did not replace the urgencies or the stall detectors.** They replaced compaction's fixed rest. The master's detector became one in each server ([949](949-stalls-are-told-in-etcd.md)). These remain, since a class does none of their jobs:

  | | its job |
  | --- | --- |
  | `storerpc.Priority` | Rations a full disk's reserve. It is on the wire. |
  | A write's `Urgent` | Shortens its wait to share a sync. It is on the wire. |
  | Compaction's rest while the log is slow | Shares the disk. |
  | `wal.stallAfter`, `files.stallTimeout` | Leave a silent storage node. |
  | `replay.maxWorkerStall` | Leaves a stuck recovery worker. |
  | The gateway's watch on its own pauses | Keeps a write that was given up from landing late. |

- **B61, B68, B69, B82, B83, B87, B123 and B125** keep their tests and their lines in the [known issues](../README.md#known-issues). B141 is no longer there.
