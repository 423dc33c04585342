# The check on eleven machines

## Problem

[The check from outside](../test/outside/README.md) had not run at its full rate since [308](308-the-check-once-more.md). Memtables, compaction, clocks and the masters' start have been rebuilt since.
Someone who wrote none of that ran the check three times: before a round of fixes, after it, and for nine minutes after the last changes.

**Every answer was right in all three runs, and no recovery took a minute. The limit of 1 s was broken in both long runs, and held in the short one.**

## Options

The program is unchanged, and each run had new seeds. The scripts of 308 were not kept, so the machines and faults are [now written down](../test/outside/README.md#on-separate-machines).
New among the faults are jumps of a clock, masters on empty and old folders, a wiped storage node, and a second `tern init`. One of the two clients used `-age 720h`, so that its tables had time windows.
The hosts were shared, and differ from run to run, so the counts of stalls compare only roughly. [outside.jsonl](../bench/results/outside.jsonl) has the waits of every fault.

| | 11ff229 | 21b38a7 | 454f545 |
| --- | --- | --- | --- |
| seeds | 46001, 46002 | 46003, 46004 | 46005, 46006 |
| seconds; faults | 1,838; 61 | 1,879; 61 | 552; 20 |
| readings in the median second, of 2,000,000 | 1,994,000 | 1,996,000 | 1,993,000 |
| acknowledged, and read back | 3.2 billion | 3.2 billion | 1.0 billion |
| day scans | 7.8 million | 8.0 million | 2.4 million |
| violations; panics | 0; 0 | 0; 0 | 0; 0 |
| longest outage, s | 39.0 | 43.5 | 20.0 |
| stretches with a stall of over 1 s, for the two clients | **3 and 4** | **4 and 8** | 0 and 0 |
| longest stall, s | **2.32** | **1.81** | 0.92 |

308 had 27 such stretches, and a longest stall of 4.40 s. In the third run the check itself was still built from 21b38a7.

The longest outage is a loss of all power, after which one storage node stays off. Of the 43.5 s, the machines were off for 5, the masters took 6 to start and vote,
the fence waited 22 for the missing node, and the replay took 10.

### The stalls

Each machine's processor time was recorded every second, and a bare TCP echo ran from the clients to the servers and storage nodes. Near the 19 stalls of the first two runs,
no echo took over 0.3 s. The tables say what else happened at the time. Nothing here proves a cause.

| first run | stretches | worst, s |
| --- | --- | --- |
| A wiped storage node had started under a minute before. In the worse case the client's machine was 99% busy, and a server's lost 31% of its time to its host. | 2 | 2.32 |
| The load's first second: 35 tablets split, while three machines lost 35 to 42% to their hosts. | 1 | 1.18 |
| A server had just returned, and 15 or 29 tablets moved in 3 s. | 2 | 1.09 |
| The client's machine was 90 to 95% busy. | 2 | 1.01 |

| second run | stretches | worst, s |
| --- | --- | --- |
| One server's machine was 95% busy, with no fault in force. | 2 | 1.81 |
| The check's own garbage collector was marking for 0.8 to 1.1 s of the stall. In two of these, over 200 tablets also moved. | 5 | 1.32 |
| A server was finishing a handover of 16 s after SIGTERM, and another's machine was 94 to 96% busy. Only single rows waited. | 3 | 1.18 |
| A server's machine lost 26 or 37% to its host. | 2 | 1.07 |

The third run does not show that the stalls have gone. No change in it was aimed at them, and 16 of the 19 came after the ninth minute of their runs.

**The check disturbs its own figures.** It keeps its record in memory, and its live heap grows to 1 GB. By the end, one marking takes up to 1.3 s on eight busy cores. Marking took 3 to 5% of the second
run, and overlapped five of its twelve stalls. They count as misses all the same. The record should be kept without pointers, or the clients given twelve cores.

**[Pauses that can be abandoned](440-a-pause-that-can-be-abandoned.md) showed no gain here.** The second run had them: 8,033 tablets moved, and 51 changes were put off (37 in the rehearsal, 4 in the last flush and 10 in the offer).
A server that was told to stop took 5, 13 and 16 s. The worst wait in a handover was 1.18 s, where the first run's was 0.90 s.

### Accidents on real processes

The fixes of this round were attacked with the rig of `test/accidents`, on one machine.

| fix | what was played | result |
| --- | --- | --- |
| [A cluster version](400-a-cluster-version.md) | An old standby master takes over after an import, a drop and a backup. | Held. |
| | An old server is paused while the version rises. | **It was given tablets that it could not read,** in 3 runs of 3. Fixed in f8af502, and held in 3. |
| [Saved records](401-storage-nodes-save-the-masters-records.md) | The master dies under load, splits and moves, and only an old folder is left. | Every row came back, in 18 runs. |
| | A storage node follows a master that was replaced, and then `--accept-loss` is run on the right folder. | **The recovery took that node's copy, and lost a table,** in 2 runs of 3. Fixed in 3a8431f, and held in 5. |
| [A master that was replaced](390-a-master-that-was-replaced.md) | Thirteen commands go to it for 25 s after it wakes, also with two masters of three. | No wrong answer. |
| Old, copied and abandoned folders | One master is old and one behind, and all three boot within 2.5 s under load. Two masters have one `etcd` folder. A recovered folder is given up. | Held in 14 runs, with no panic. |
| Leaps of the clock | The only machine leaps a year, which is then confirmed: once, twice, and across a power cut. | No cell expired early, in 5 runs. The first write waited 0.4 to 1.6 s. |

**One stop remains.** A storage node that has followed a replaced master, or a copy of the cluster, vetoes the real masters at their next restart. They wait until a person stops that node, as the message now says.

`tern bench chaos --masters 3 --servers 4 --stores 4 --seconds 150 --seed 46011` covers the bulk writer. At cfa8016 it had 120 faults and no violation.

### Changed tests

A second reader went through each line of 54a231f's tests that has been removed or changed, and through the changes to newer tests since 11ff229. These were not as strict as before:

| change | now |
| --- | --- |
| The seven cases of one machine's wrong clock went with the function that they tested. | They run again, in `clustertime.TestOneMachinesClockCannotMoveTheWatermark`. |
| After the client's write queues, a bulk writer could skip the resend of a later write, and no test failed. | `tern.TestAResentWriteDoesNotOvertakeALaterOneOfItsBatch` fails then. |
| A memtable of one cell may count 1,024 bytes, and not 512, since its own structure is now counted. | Left. |
| The random test of `lsm/cellsort` has 150 rounds, and not 300. | Left. |
| Triples of faults are 19% rarer in `sim.TestSchedules`, and timestamps may lead after a seeming outage. | Left, as in [380](380-the-check-of-the-new-engine.md). |

## Choice

All three runs are reported, and no commit was run twice. The full half hour was not repeated on 454f545, nor on one machine.

## Wrong guesses

- That the column `checker` shows only a busy machine. It rose steadily through both long runs, from 0.01 s to over 1 s, as the check's heap grew.
- That a fix which was read and found sound is sound. We read 0a6dc8c and saw nothing. `e2e.TestChaos` then found that it could stop the cluster ([382](382-three-tests-that-failed-by-chance.md)), and the second run did not meet that.
