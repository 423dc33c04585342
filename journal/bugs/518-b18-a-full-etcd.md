# B18: One token could fill etcd, and a master could not start under the alarm

## How it showed

The admin of one table gave it a definition of 260 KB, and altered it in a loop. After three minutes etcd had reached its quota of 2 GiB, and
took no more writes. A master that was then restarted never started, its port refused `etcdctl`, and `tern recover-master` failed too.

## Cause

etcd compacted by age alone, and nothing ever defragmented it or disarmed its `NOSPACE` alarm. A master must write a proposal before it
opens its port. Nothing bounded the live records of tables and backups either.

## Fix

- Every member looks at its database once a second (`kv/etcd/space.go`), from before its first write, and in `recover-master` too. It compacts
  128 MiB of history, defragments a file of over 512 MiB that is three quarters free, and disarms the alarm when it has room.
- The quota is 4 GiB. A database that an earlier version has filled with live records so has room for the writes that drop them.
- The records of all tables may take 32 MiB, and those of all backups as much. A table can always be dropped.

An outside etcd gets only the last of these. etcd's own log is bounded by a count of entries, so such a loop can still take some gigabytes of a master's disk and memory for a while.

## Test

`e2e.TestBugEtcdQuotaFilledByOneTablesAdmin`, `e2e.TestBugEtcdQuotaAlarmKeepsMasterFromStarting`, `accidents.TestBugMasterRestartedUnderEtcdsAlarmIsDeadForGood`,
`etcd.TestALargeHistoryIsCompacted`, `etcd.TestAFullMemberStartsAndTakesWrites`, `etcd.TestRecoveryDisarmsTheAlarm` and `registry.TestTheRecordsOfTablesAreBounded`.

## Cost

The new limit on definitions. A member answers nothing while it defragments, for as long as it takes to copy its live data. Not measured.

## Second review

`etcd.TestALargeHistoryIsCompacted` failed once under the race detector. By reading, what is written while a compaction frees as much shows as no growth, and stayed until the compaction by age.
A member now compacts once more, ten seconds after the history was last too large (`etcd.TestHistoryThatACompactionHidIsCompactedToo`).
The records of tokens are bounded too, by reading. The log's size is [B117](617-b117-etcds-log-is-not-bounded-in-bytes.md).
