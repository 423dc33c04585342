# The check of the new engine

## Problem

Since [the last check](308-the-check-once-more.md), memtables are [packed](351-packed-memtables.md), tablets are kept in [time windows](360-time-windows.md) that are merged out of
write order, [old windows move to a bucket](370-tiering-by-age.md), and [recovery sorts in a new way](375-a-cheaper-row-in-recovery.md). Cluster identity and time have changed too.
Someone who wrote none of that ran [the check from outside](../test/outside/README.md), read the engine, and read every test that had been changed.

**Every answer was right, and no recovery took a minute. The limit of 1 s was broken in two runs on a machine that other work had filled, and held in the third.**

## Options

The program checks each of the five promises and both limits, and its README says by which violation. It does not check that there are two copies at the
moment of the answer, or syncs, since a kill loses nothing that the kernel holds. The simulation does.

As it stood it would have missed the new code: its tables have no age limit, and at a tenth of the full rate memtables of 1 GiB seldom fill. It has gained
`-age` and `-server-flags`. Its faults, limits and judges are unchanged. The cluster had 12 cores, which other programs used too, and the check had six more.

| 200,000 readings a second, 3,000 devices | seed 380, f81f727 | seed 381, 4d9c72d | seed 382, 5bf5411 |
| --- | --- | --- | --- |
| memtables; age limit | 1 GiB; none | 24 MiB; 120 h | 24 MiB; 720 h |
| seconds; faults | 372; 27 | 900; 60 | 750; 56 |
| readings acknowledged, and read back | 61 million | 140 million | 127 million |
| violations | 0 | 0 | 0 |
| longest outage, s | 34.1 | 35.3 | 29.7 |
| stretches with a stall of over 1 s | **6** | **14** | 0 |
| longest stall, s | **2.98** | **2.62** | 0.33 |

The first run was meant to have small memtables, but `tern up` overrides the variable that asked for them. It was ended early for that reason, and judged as usual.
A profile of the second's settings shows packing, merges of packed runs and flushes. The longest outages are the loss of all power after which a storage node stays off.

All 14 stretches of the second run fell in its first ten minutes, when the cluster's cores were 80 to 99% busy and the load average was 53 to 154 on 32 cores.
In its last 150 s those cores were under 41% busy, and no stall was over half a second. That points at the machine, and does not prove it. The first two runs count as misses.
The third run had the same small memtables and later code, on cores that were 29 to 65% busy, and kept both limits.

### The engine

Reading found no wrong answer. The tablet's model test has no time in its keys and picks its jobs at random, so nothing compared the window policy, or
a scan that passes over a slice by its suffix, with a model. `compaction.TestTimeWindowsAgreeWithAMap` now does. It has four shapes of key, late cells, imports, overwrites,
deletes, version limits, drops, changes of age, splits, merges and uploads, with up to three jobs at once.

- It passed 600 seeds, and the tablet's model test 1,000.
- Each of six planted bugs fails it in 2 to 6 of its usual 8 seeds: skipping an overwrite, skipping a delete, losing the deletes of a divided output, a suffix that
  is a byte short, a raised age that takes in a slice too many, and a merge of tablets that forgets one side's drops.
- 100,000 random blocks went from the encoder of 54a231f to today's decoder and the other way, unchanged.

**One fault was found, and [has been fixed](400-a-cluster-version.md).** A catalog row of over 48 slices is packed, and a comment said that this cannot happen during an upgrade. An import and `tern compact` make it happen.
A leading master of 54a231f then recovered no tablet of any table, for the 40 s that we waited. When it was upgraded, all rows were there.

### Changed tests

| change | verdict |
| --- | --- |
| `TestSchedules` ran 27/22 as many seeds, for five more kinds of fault. | Single faults were no rarer, but pairs were, by 19%. The factor is now squared. Triples stay 19% rarer. |
| It allows timestamps to be ahead if every clock was wrong as after an outage, and the leader has changed. | Looser, by what [time.md](../docs/operating/time.md) admits. It applied in none of 150 schedules. The watermark's check is unchanged. |
| An import had eight days to end in windows, and not two. | Looser. After two days, all but the window written last must again be whole. |
| Overwritten rows were followed for 37 days, and not 400. | Looser. Both are run. |
| `Depth` overlooks four slices, which loosened two tests that did not change. | They count slices themselves. |
| A row of 70 windows may take 7 KiB, where one of 60 had 6. | Both are checked. |
| A copy takes a server's address after a restart of the master, in place of without one. | Both are run. |
| The tiering tests' age limit is 60 days, and not 48. | As strict: a window is still a day. Their test under load read nothing while the bucket failed, and now does. |

The test that a reading takes 40 bytes in a memtable failed 5 of 40 runs at f048c72, where it took 39 to 41. Unpacked cells have since had a quarter of the budget, and not a third.
It now takes 34 to 36, and failed none of 200.

## Choice

All three runs are reported, and each had a new seed. The limit of 1 s at the full rate, on a quiet machine, has not been checked on this engine. No run had a bucket, and no reading expired in one.

## Wrong guesses

- That a window merged out of order, beside an upload or a drop, would show a bug at once. The commit checks the order again, and that held.
- That the 40-byte test still failed by chance.
