# A gate of fifteen minutes

## Problem

CI took 31 minutes on 32 cores, and `.ci/costs.tsv` added up to 43,291 CPU seconds: 17,095 under the race detector, 11,658 in the plain simulation, and 1,735 in two tests that fill etcd.

## Options

- **Cheaper trials.** One thread gained nothing, and the profile is flat ([1160](1160-a-seed-repeats-its-run.md)). Larger first stacks are in the overlay; their gain was not measured, and is at most 7%.
- **Fewer trials in the gate, and a search outside it.** Chosen. With fixed seeds the gate looks for what a change has broken, and the search looks for rare bugs.
- **Choosing the detector's tests by their recorded cost.** Not built: recording would change what is tested.
- **A setting for etcd's quota.** Not built: users would have a switch that only tests need. The two tests build a program with an overlay.
- **Packing.** The queue was run on a fake clock with the recorded costs. The real-clock tests, not the CPU, bound the run:

| with the cuts below, and | the last real-clock test ends after |
| --- | --- |
| a charge of 1.75 times a test's average | 16:23 |
| 1.6, and tests that need no real clock on idle time | 14:18 |

## Choice

**The gate tests less than it did, in these ways:**

| | before | now |
| --- | --- | --- |
| the budget of random trials, of which every random test of the simulation takes a share | 2,048 | 512, and as many in each round of a search |
| tests of `test/sim`, `test/e2e` and `tern bench` under the detector | all | 16 broad ones, and a tenth of the others by a hash of their names |
| five long models without goroutines under the detector | all | in that tenth |
| `TestLastingFaults` under the detector | 16 schedules | 2 |
| etcd's quota, and the changes that `TestBugEtcdQuotaFilledByOneTablesAdmin` and `TestBugOneTablesAdminFillsEtcd` make | 4 GiB; 9,000 and 15,000 | a sixteenth of each |

Every test still runs without the detector, with its own limits and checks, and so do all of `TestEveryStep`'s fixed blows. `.ci/run race -sample 1` runs what the sample leaves out.

The seven longest simulations are cut into 64 jobs. `compat` has a set of eight cores to itself, and no longer the machine. `.ci/run -quick test` leaves out what took over 15 s or 6 CPU seconds.
The model gives 23,200 CPU seconds in all, of which 500 are the seeded runtime's two builds from a cold cache.

On the seeded runtime all 80 planted bugs were caught, and the control passed. Each may still use up to 2,048 schedules, so this does not show that the gate's own 512 would catch every one.
That took 3,240 CPU seconds on four crowded cores, with a cold build, against the 2,435 in the model. Both tests of the quota failed, with "database space exceeded", once the member's own compaction was turned off.
The two parts of `compat` that have tight limits passed once on four cores, while a search ran there on idle time.

`TestAJobThatNeedsQuietRunsLastAndAlone` is deleted with the class of jobs that it tested. `TestAJobThatAsksForItsOwnCoresHasThem` covers what `compat` has now.

A whole run on a quiet machine then took 16:44 and 26,145 CPU seconds, with the costs of new tests still guessed. Both goals are missed.

## Wrong guesses

- That cutting the simulation would shorten the run by as much. It ran on idle time, so below about 25,000 CPU seconds only the real-clock tests' reservations count.
- That a planted bug reported at seed 255 had needed 255 trials. Parallel subtests do not begin in order.
