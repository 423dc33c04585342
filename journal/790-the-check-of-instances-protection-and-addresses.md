# The check of instances, protection and addresses

A second reader tried to break the fixes of B43, B145 to B147, B150 to B152, B154, B157, B158, B165 and B166.

## What broke

| fault | fix | test, which failed before it |
| --- | --- | --- |
| Since [B165](bugs/665-b165-many-keys-took-quadratic-time.md), `DropRows` of over 16 keys failed on a full cluster. It deleted them by a write, which was refused with the advice to drop rows. | Keys whose deletes are refused are dropped, one at a time. To let deletes through on full disks would use the room that recoveries need. | `sim.TestManyKeysAreDroppedFromAFullCluster` |
| A `copy-in` that was cut off while tidying up, and run again with `--keep-rules`, gave rules to a table that had been protected since. That expired its cells, with no `--force` (B145). | It refuses. | `archive.TestACopyThatIsRunAgainGivesAProtectedTableNoRules` |

`tern backup restore` of an instance's backup makes a table that every instance can delete. That is the rule for the command's tables, and scripts rely on it. But nothing said so at the time of a restore,
and now the command does (`e2e.TestARestoreSaysThatItsTableLeavesTheInstance`).

## What held

- **Instances.** The existing test makes every served call through two other instances. No operations service is served. In the new `bigtable.TestNoCallCrossesOverWhileAnIDPassesBetweenInstances`, six callers write and
  read while one ID passes between two instances 20 times, behind their gateway's back. It fails within 0.3 s without the client's check.
- **Removing a name.** By reading: a gateway whose watch lags takes the name until it hears. The manual now says so. An upgraded cluster has no record and takes any; the storage nodes' copy has the record.
- **The limit of B43** stands, by argument. Both clusters were told to take the name, and a plain connection carries nothing else that a client remembers. A gateway could mark its answers, but no stock client would look.
  The test that replaced the expected failure asserts both outcomes for five calls, where the old one asserted one write.
- **Protection.** By reading, only `drop`, `drop-rows`, `delete`, `alter` and `copy-in` delete from a table that the user names; benchmarks delete from their own. `put` and `import` overwrite, as any write does.
  A protection that is set after a command has looked does not stop it. The two overlap, so that is as if the command had come first, but a drop may then take rows that were written meanwhile. The manual says so.
- **Stale names of storage nodes,** the half of B157 that had no test: `bugs.TestNodesOutlastStaleNamesOfStorageNodes`. The cluster worked 3 s after its names were right. At 82e4e8d6 it did not after 93 s.
- **Stock clients.** Google's Node, Go and Python clients gave the right answers for B147, B150, B151, B152 and B166.
- **`Dump.java`.** The part `dump` passes. With the program of 82e4e8d6, both new checks fail: versions within a millisecond, and equal bounds.
- **The two fuzzers** of [B152](bugs/652-b152-case-was-folded-above-ascii.md). The second is as strict as before. `FuzzPatternAgreesWithGo` no longer judges high bytes under `(?i)`, where Go's answer was the bug. A table of 25 patterns does.
- **The race detector** found nothing in `gateway/...`, `rpc`, `client/...`, `model/filter` and `model/schema`.

## Not shown

- The part `go` of `test/compat/run` failed in its one run, at a load of 80 to 310 on 24 cores: `TestIntegration_Admin` ran out of its 2 s, as in [entry 646](bugs/646-b146-instances-shared-their-tables.md). It needs a quiet machine.
- The manual's keepalive settings are gRPC's usual ones, and were not tried. The promise check uses Go's, with the same timeout and a longer interval.
