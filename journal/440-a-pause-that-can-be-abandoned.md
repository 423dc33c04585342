# A pause that can be abandoned

## Problem

Twelve of the 27 stalls in [308](308-the-check-once-more.md), and the longest, came while tablets moved. A tablet that moved refused reads and writes for three steps: its last
flush, a catalog write that left it with no owner, and the new owner's claim. Only a wait for etcd inside the flush could end that early ([240](240-no-tablet-stands-still-for-a-master.md)).

We moved a tablet in the simulation while one client added to a row and another read it, and made one party slow for 3 s. These are medians of ten runs,
in ms of simulated time. A message takes about 2 ms.

| what is slow | last flush | release | claim | longest write | longest read |
| --- | --- | --- | --- | --- | --- |
| nothing | 12 | 13 | 14 | 67 | 65 |
| SSTables take 1.5 s to sync, and logs are fast | **1,511** | 10 | 15 | 1,568 | 1,565 |
| every sync takes up to 0.6 s | **560** | **194** | **422** | 905 | 1,199 |
| the catalog's messages take up to 0.8 s | 15 | **1,506** | 15 | 2,144 | 1,983 |
| the receiver's messages take up to 0.8 s | 12 | 14 | **1,701** | 3,169 | 3,160 |
| the receiver freezes as it is called | 12 | 14 | **2,960** | 3,224 | 3,278 |

So any slow party became the tablet's stall, though the old server could have served throughout. Merges and drops of rows shared the flush, and waited 1.6 to 1.7 s for it.
Splits share nothing: with the same faults, no write waited longer than its own sync. Packed memtables have not changed that, since a split flushes nothing.

## Options

Bigtable flushes while it serves, stops, and flushes the rest. HBase does the same, and does not bound the second flush. CockroachDB's old leaseholder also stops before the
new one starts, and its long outages came from receivers that were not ready. It now refuses to begin a transfer to one that lags (its pull request 82758), and bounds the harm
of a bad one (85629). We had the first idea, and lacked the other two.

1. **The old owner commits a row that names the new one.** That is one write, but a receiver that then freezes owns a tablet that nobody can take back.
2. **The receiver commits, on the version that the old owner holds.** That is one write too, and until it lands the old owner can win the same version. The receiver's code does not change.
3. **Send the last cells to the receiver's log, and flush nothing.** A move would not wait for SSTables at all. But merges and drops would still need the bounded flush, so it would be a second mechanism.
4. **No catalog write in the pause:** the row names both logs beforehand. Only this would survive a catalog that freezes at the wrong moment. It needs a new format for rows, and a recovery from two logs.

Only 2 was built. The others were judged on paper.

## Choice

Option 2, with three more rules that merges, drops and changes of families share ([tablets.md](../docs/operating/tablets.md#pauses)). A rehearsal comes first. Reads go on during the last flush.
A step that takes over 250 ms is abandoned. The limit doubles every 3 s while all attempts miss it, or a drain on slow disks would never end. The master repeats the order, so no lock is
held between attempts. The hook by which a file told of its wait for etcd is gone, and so is the separate timeout for calling the receiver. The invariants are above `lane.HandOver`.

The worst of ten runs, in ms, with faults of 3 s. `sim.TestASlowSpellDelaysAChangeAndNotItsTablet` has the same clients, with fixed delays in place of random ones.

| change | what is slow | write, before | after | read, before | after |
| --- | --- | --- | --- | --- | --- |
| move | nothing | 74 | 58 | 69 | 41 |
| | SSTables | 1,575 | 380 | 1,572 | 39 |
| | every sync | 1,646 | 703 | 1,961 | 289 |
| | the catalog | 2,354 | 61 | 2,352 | 41 |
| | the receiver | 3,510 | 62 | 3,749 | 40 |
| | the receiver freezes as it is called | 3,602 | 311 | 3,428 | 286 |
| | the catalog freezes at the commit | 3,033 | **2,998** | 3,033 | **2,977** |
| merge | SSTables | 1,876 | 282 | 1,790 | 11 |
| drop | SSTables | 1,803 | 410 | 1,862 | 13 |
| | the catalog freezes at the commit | 2,976 | **2,970** | 2,974 | 13 |

With real processes (`bench/handover`), 50,000 rows a second and four cores of a crowded machine, there were three runs of each in turn. The figures are each run's worst wait, in ms.

| | write, before | after | read, before | after |
| --- | --- | --- | --- | --- |
| 40 calm moves | 28, 122, 18 | 39, 19, 46 | 23, 120, 19 | 37, 20, 10 |
| 8 moves to a server that is frozen for 1.5 s | 1,864, 1,823, 1,799 | 74, 29, 26 | 1,845, 1,777, 1,798 | 71, 14, 9 |
| SIGTERM to a server with 200 tablets | 79, 88, 34 | 65, 55, 39 | 62, 39, 22 | 29, 31, 21 |

All runs are in [handover.jsonl](../bench/results/handover.jsonl). The check on eleven machines has not been repeated here, so it is not shown that those twelve stalls had these causes.

No answer was wrong in 1,000 random schedules, nor with every blow at every step of a move (968 runs), a merge (1,588) and a move whose claim races with the old owner's write (1,183).
In two runs of `tern bench hot-range` at 200,000 rows a second on those cores, the tablet split in 1.4 s and was spread in 3.6 and 3.0 s. The worst writes took 283 and 144 ms.

**What it costs.** A calm move takes 112 ms in the simulation, where it took 96, because of the rehearsal. Slowness that never ends is not cured, and the change comes later: with slow SSTables
a move took 10 s and not 1.6, and writes then still waited 1.6 s. With the catalog or the receiver slow throughout it took over 20 s, and the waits were as before. A server that is told to stop gives up
after 20 s without progress, so there its tablets would be recovered from its log. Each abandoned flush leaves a small SSTable.

## Wrong guesses

These three were found while the invariants were written down, before any test had run.

- That the receiver's answer could decide who has the tablet. It says "done" also for rows that it passed over, and an error does not stop its claim. So the old owner always asks the catalog, after the clients have been sent on.
- That a tablet which stays can keep its epoch. Clients that were sent to the receiver take the catalog's answer for stale, and never come back.
- That the collector needed no change. It forgot a dead server once no row named it and none lacked an owner. But that server's claim can now land on a row that has an owner, and the
  tablet would never be recovered. Servers now name their receivers, and direct handovers wait for cluster version 2, whose masters all ask.

The simulation has a planted bug for each of these, and for reads or writes that go on too long.

A fourth came out later: that the master repeats every move. A large new table had the catalog spread only once, so an abandoned handover left it on one server. That is now repeated too.

## Later details, as of cluster version 7

A tablet is flushed while it serves, paused for one last small flush and one catalog write, and opened by its new server with nothing to
replay. A client that is refused asks the old server, which names the new one as soon as that serves. So it waits the move out, and no master can prolong it. Small tablets go together, up to 32 from a server at a time, so doubling the
servers takes seconds even if each has thousands.

**SIGTERM** makes a server hand over all its tablets in this way, tell late callers so for half a second, and exit. It ends
each connection with a goodbye, so a write that is on its way is refused, and its client sends it to the new owner. Two
kinds of caller can still get an error: one connected to that server's own Bigtable address, which goes with it, and one
whose first write for half a second gets no goodbye, and has an unknown outcome. That takes a lost packet, a call that this server
tunnels, or, without TLS, a connection that it had yet to accept. If the master takes nothing
for 20 s, or no master has asked after it for 4 s, the server exits anyway, and the rest is recovered from its log.
