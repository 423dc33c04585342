# The check of silences and witnesses

A second reader tried to break [800](800-expiry-waits-for-what-a-silent-server-wrote.md), the fix of [B169](bugs/669-b169-cells-return-at-the-upgrade-from-version-1.md), and the two trades of [792](792-the-check-of-the-logs-end.md).

## What broke

- [B173](bugs/673-b173-an-unpublished-silence.md) and [B174](bugs/674-b174-trust-in-ntp-excused-paused-servers.md) expired cells early, and are fixed.
- [B175](bugs/675-b175-a-cell-returns-with-lost-revisions.md), [B176](bugs/676-b176-late-expiry-in-large-clusters.md) and [B177](bugs/677-b177-a-pause-under-two-seconds.md) are open.
- **A server that answered every poll counted as silent** if its clocks could not be read. `sim.TestExpiryUnderRandomClocksAndUpsets` found a limit of 4 s late in 4 schedules of 40, from seed 798971156939.
  Answers to polls now carry the server's time. Tests that lose only `clock.read` therefore no longer keep a server unheard, unless an outage is unmeasured.
- **B171 was not ended.** The promise check (seed 516001) still saw its symptom. Its test expired the old servers' leases, which a real recovery keeps. A late witness then made the leader forget their machines,
  as if it might have polled them. Servers from before a recovery now keep theirs (`sim.TestCellsExpireOnTimeThoughOldLeasesOutlastARecovery`, which failed 3 of 3 runs before). That the check's run had this cause is inferred.
- **B8: etcd stood in for slow witnesses,** and went back with a holder's disk. `sim.TestEtcdDoesNotStandInForSlowWitnesses` lost the write in 8 runs of 8. Where the named nodes are enough, only they count now.
  A write therefore waits for the third copy or a roll if that copy and a witness in another domain are slow at once. That is two faults.
- **B8: a roll gave its witnesses 250 ms.** It now goes on to every node that could stand in, up to three beside each holder and three elsewhere, and waits 5 s, which is a lease.
  After that they are down, and only two machines knew, which is the limit. To wait for ever would stall a server that is cut off from them. `sim.TestARollThatLeavesANodeOutWaitsForSlowWitnesses` checks the order of the calls, and stages no loss.

One case of `wal.TestBugARecordThatMeetsARollHasNoWitness` required the first of those faults: a write that etcd witnesses beside a silent fourth node. That node is now a real one and answers. The steps and checks are the same.
So did the case "etcd is slow" of `sim.TestBugWritesWaitForeverForAWitnessThatIsSlow`, in which the fourth node never answered. Both are now slow there.

## What held

- B169 and B170, by reading. The replaced tests are as strict about loss. The judge's new test drops only the case that a long silence is recorded with no write in it.
- With trust in NTP, a paused server that first writes after the leader has counted the outage. In the simulation that write was never acknowledged, so no test of it is kept.

## Found on the way

A running client compares only revisions. With an outside etcd, the leases of a copy's storage nodes raise the revision before its first master starts, and a client that had only read followed images that were 3 s old.
It did so before B172's fix too. That is within the limit for images of all disks, but the manual said 2 s. The first draft of `sim.TestAClientRefusesACopyWhoseStorageNodesStartFirst` failed for this reason, and its images are now 17 s old.
