# One queue for all tests

## Problem

`.ci/run` took 45 to 64 minutes on 32 cores. Its 14 steps ran in series, several mostly slept, each slow test of `e2e` linked `tern` again, and hand-kept lists gave the order.
It stopped at the first failure. The simulation's budget was 64 trials for each core, so fewer cores silently tested less.

Every test was then timed in a process of its own, on 24 cores that other work shared:

| tests | count | seconds, summed | CPU seconds |
| --- | --- | --- | --- |
| real clock, plain | 1,076 | 2,700 | 1,800 |
| accidents | 69 | 2,100 | 900 |
| slow tests of bugs | 190 | 6,200 | 3,900 |
| real clock, under the race detector | 1,073 | 7,900 | 6,100 |
| planted bugs | 34 | | 950 |

## Options

- **Fixed cores for the simulation, 14 of 32.** Not built. The other 18 would idle while their tests wait, and the right split changes with the steps that are named.
- **One pool of cores for all real-clock tests.** Not built. A test that floods its server takes every core that it may.
- **Sets of eight cores, with the simulation at idle priority on all of them.** Built.
- **Listing tests from their programs.** The queue would not be known until all were linked, so the longest could not start first. They are listed from the source,
  and a process that exits with 0 but gives no verdict for its test fails.

A model of the queue, fed with the recorded costs, gave these seconds for the real-clock tests on 32 cores. A test is charged a quarter of a core, and a multiple of its average use.

| multiple | sets reserved for a test that waits | largest charge | seconds |
| --- | --- | --- | --- |
| 2 | 0 | a whole set | 1,149 |
| 2 | 1 | a whole set | 1,206 |
| 2 | 1 | six cores | 1,181 |
| 2 | 2 | six cores | 1,245 |
| 1.5 | 1 | six cores | 939 |

## Choice

`test/ci`, with a multiple of 1.75, one reserved set, and no limit on the charge, so that a flood shares its cores with no other real-clock test. `compat` runs last and alone.

One whole run, in a fresh clone of bc32d861 with warm caches and 32 cores almost to itself, took **23 min 19 s** and 35,000 CPU seconds. The real-clock tests ended after 15 minutes, the simulation after 21, and `compat` took 135 s.
3,593 tests passed, 13 skipped under the race detector, and 3 failed for two causes that were no matter of timing: `tern up` did not name the nodes that a vote waited for, and a planted bug no longer built. Both are fixed.
That run gave `.ci/costs.tsv`.

`.ci/run test` was not timed on a quiet machine. Its tests took 13,100 CPU seconds in that run, which is 6.8 minutes of 32 cores before any build, so from a cold clone expect eight or nine, and not the seven that we aimed at.

### The same tests and trials

On one commit, the plan's names were compared with `-test.list` of every test program, and with the old script's search for slow tests. No name differed.

| | before, on 32 cores | after, on any number |
| --- | --- | --- |
| top-level tests | 1,820 | 1,820: 1,560 in `test`, 69 in `accidents`, 190 in `bugs`, 1 in `python` |
| of those, under the race detector | 1,560, and skips of the slow ones | 1,560 |
| planted bugs | 33 and the control, up to 2,048 schedules each | the same |
| the simulation's budget | 2,048, and 8 under the detector | the same; `TestSchedules` makes 3,786 schedules of it |

No lease or deadline of a test changed. A real-clock test now sees 8 cores where it saw 32, and under the detector most have four threads. Parallel tests of a package no longer share a process.
A planted bug's guard against a hang is an hour and not five minutes, since it now gives way to other tests.

### Skips

Three helpers in `e2e` skipped if they could not read a node's memory, which is also what a dead node looks like. They now fail. So does an expected failure that gives no verdict.
What still skips: a machine without root, Linux, `strace`, `/dev/shm` or the git history; the tests of memory and of stamps' pages under the detector; and the three-node half of `wal`'s
`inBothClusters` after a stall of 250 ms, whose other half cannot skip. A run lists every skip, of subtests too.

### What the first runs found

- Two accidents and one test of `wal` failed at a new rule for sealing, and one accident at a new check of etcd's addresses. They were fixed where they arose.
- [B168](bugs/668-b168-a-refused-write-left-the-sequence-unlogged.md).
- `accidents.TestAMasterHangsWhileTheOthersUndoTheirStart` missed its case once on crowded cores: a master joined late, stopped its etcd and waited for the storage nodes, as it should.
  The test now repeats that setup when the log shows this, and fails after three attempts. Its accident, limits and checks are the same.
- Under the detector on crowded cores, each once and not explained for certain: `e2e.TestUpComesBackWithItsData` found a killed master's port still taken after 2 s,
  and `clustertest.TestAnIdleTabletCostsUnder8KiBAndNoGoroutine` measured 28 KB in a run that was starved to 195 s.
- `e2e.TestReadsThatWaitForTheBucketLeaveRoomForOthers` missed its 4 s under the detector. It had relied on running before its package's parallel tests, which means nothing in a process of its own.
  It and three others of that kind, the idle tablet's among them, now call `testkit.OwnCores`. It failed once more beside a second run of CI. Then, with less load, its read took 0.2 to 0.6 s of the 3 s left, five times.
- 32 process tests failed, nearly all by timeouts, in minutes when every fsync on the machine took seconds. Up to 180 threads waited in the kernel's write throttle (`rq_qos_wait`) while the disk was 14% busy.
  It began when other process tests were put at a much lower priority on saturated cores. Pausing the simulation did not end it. We suspect that starved threads held the throttle's slots.
  So only tests with a fake disk should run at idle priority. Afterwards 31 of them passed, and the other was the one with the late master.

## Wrong guesses

- That longest first is enough. Small tests took each place as it came free, and the nine-minute test of etcd's quota, which had to wait for its program, began after nine minutes. Hence the reserved set.
- That `nice` puts one shell's work below another's. With the kernel's autogroups each session gets an equal share, and a run got 8 of 32 cores. In 18 minutes the simulation, which gets what is left, made 145 schedules.
- That the plain simulation costs 5,900 CPU seconds. It took 10,900 on 32 busy cores, of which `TestSchedules` had 5,800. Twenty schedules took 34 with four threads, 32 with a quarter as many garbage collections, and 22 with one thread.
  So processes of one thread would save a third, but they would try fewer interleavings, and we did not build that.
