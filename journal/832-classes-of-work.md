# Bulk work takes what is idle

## Problem

At 1,400,000 readings a second on 12 cores, whole-table readers, a writer to another table, or a recovery raised the scans' p99 three to nine times. They use every core, and Go's scheduler has no priorities.
Part of the flood's wait was in the load generator, so a flood now has its own process and cores.

## Options

- **Threads with `SCHED_IDLE`.** The kernel would give them just what is idle. But such a thread holds one of Go's processors, mutexes, and the collector's pauses while it waits, and cannot get its priority back without privileges. Not tried.
- **A fixed number of slots,** such as half the cores. Three servers on one machine would take one and a half times its cores, and a task that waits for a slow client keeps its slot. Not tried.
- **Turns at a rate that follows the idle cores.** A task is charged for each stint of 0.5 ms, and sleeps until that is paid for. Every 50 ms the budget becomes what was used, plus 0.4 of the idle cores beyond 15%.

## Choice

The last: [scheduling.md](../docs/design/scheduling.md) has its rules. It replaces compaction's fixed rest of half its time. Nothing goes on the wire, so old and stock clients get it too.

`tern bench fleet --seed 81 --devices 8000 --rate 1400000 --seconds 16 --idle 0 --server-cpus 0-11 --client-cpus 12-20 --disturb …` on a quiet machine of 32 cores, at 2f785fe7 and at its parent with the scheduler taken out. One run each:

| disturbance | scheduler | scan p99, calm and disturbed, ms | batch p99, ms | the disturbance got |
| --- | --- | --- | --- | --- |
| `flood` | off | 5.3, 22.4 | 21.6, 102 | 93 million rows a second; 58% of the idle cores |
| | on | 3.9, **5.8** | 18.4, 20.5 | 69 million; 48% |
| `write-flood` | off | 4.1, 12.8 | 18.1, 48.8 | 2.8 million readings a second |
| | on | 4.1, **7.1** | 18.6, 21.7 | 3.0 million |
| `kill-server` | off | 4.3, 39.7 | 18.0, 82.0 | 16 tablets back in 2.2 s |
| | on | 4.3, 25.2 | 18.3, 59.6 | 157 tablets back in 3.6 s |
| `flood --cold` | off | 39, 78 | 195, 1,335 | 17 million |
| | on | 389, 99 | 1,868, 841 | 1.8 million |

- The readers have 11 cores of their own, and cannot take 70% of the idle ones even when nothing paces them.
- The cold runs say nothing: the calm half already took 10.5 of the 12 cores, and the second run's machine was short of its host's cores.
- **A recovery misses both its targets,** of 10 ms and of 1 s. A replay costs about 300 ns a reading: two fifths to decode and sort the log, a fifth to encode runs, and two fifths to merge them into files.
  A server may hold 30 million unflushed readings, or 9 core-seconds, and six cores are idle. Pacing only trades the outage against the others' waits.
  To meet both, a server must hold a fifth as much unflushed, or serve from sorted runs before it has written files.

## Wrong guesses

- On six cores of a shared virtual machine the scheduler seemed to do nothing: a write flood's scan p99 was 25 ms without it, and 32 to 48 with it. It held the cores at 80% as designed.
  The worst waits came with bursts of faults on huge pages, which that machine's host has to supply.
- A read was at first charged for the time in which its client kept it waiting. The table was measured before that was changed, and not again.
- A flag for "there has been interactive work" stayed set until the next bulk task came, and so paced the first second of a count on an idle cluster. It is now a time.

## Not replaced

`wal.Urgency` says how long a record may wait to share a sync, and `storerpc.Priority` how far into a full disk's reserve a file may reach. Neither orders a queue, so both stay. So do the stall detectors, and compaction's rest while the log is slow.

## Tests

In `TestTheBrakesAndWhatTheBacklogMakesOfThem`, a merge that has time no longer takes twice as long. `TestBulkWorkTakesWhatIsIdleAndIsNeverStarved` covers what replaced that rest.
