# An age limit counts while the cluster runs

## Problem

Six bugs had one cause: B25, B38, B42, B131, B139 and B148. Expiry followed the clocks as far as there was "proof", and every fix added a case to that proof. It had about 2,000 lines,
with suspicions, leaps, courses and three kinds of wait, and it still lost writes. After a lone machine had been off for 5.5 minutes, a scan of a table with a five-minute limit failed after 60 s, until a person ran `confirm-time`.

No proof can do it. In one execution a machine boots a day slow, stamps a cell, and is set right by a quick reboot. In the other it has the right time, stamps a cell, and is off for a day.
Its disk, uptime and clock are then the same, and the cell is seconds old in one and a day old in the other. A design must hide a live cell, return an expired one, or wait.

## Options

A prototype ran the simulation's 118 tests of time under three policies:

| reads believe | tests that miss a live cell | tests that get an expired cell |
| --- | --- | --- |
| the median clock, at once | 31 | 9 |
| the median, only across a reboot | 15 | 15 |
| only running time | 0 | 36 |

- **Hide by the median, and delete by a file's age.** Hiding cannot be undone: an append of "y" to a hidden "x" stored "y". An import would be held for a whole further age limit.
- **Count an outage if the kernels show NTP.** It is prompt, and with a wrong source it failed the tests of B25 and of fast clocks. It is the setting `trust-ntp`, off by default.
- **Let servers hide cells by their own count, without etcd.** No read would wait. But if all power is then lost, the cells return.
- **Keep the highest horizon in the record, and lower it only for `confirm-time`.** Until a person came, new cells would be stamped in the future or refused. Lowering it needs an era anyway.
- **A fixed minute of grace after each step.** A server that missed its polls for three minutes lost a cell with a minute's limit within 10 s.

## Choice

Keep the data, as Bigtable does. `clock.Record` has a run count and a list of steps that only grows. The cutoff for an age limit is the run count, less the limit, plus the least offset in use during that limit.

- **Servers use only what etcd has,** for timestamps and for hiding. Polls carry the run count alone. So a crash cannot lose a move back, or revive a cell. Without etcd's quorum, a read of a due cell still waits.
- **An offset is in use until every unfenced server has confirmed the next.** That is the `known` step. There is no grace period to outlast.
- **A paused server stamps as if no time had passed.** So the record says when all servers were last heard, and the cutoff stops there. If the silent one answers with the right count, nothing is recorded. If it has slipped, or is fenced after over 30 s, the silence is a step.
- **The cluster's cutoff may go back, and a tablet's does not.** Each commit of a row stores the horizon reached. The highest since then follows from the steps. The first write that this alone would hide makes the tablet end its era, as a change of rules does. Other tablets do nothing.
- **Each age limit has its own horizon** in reads, eras and backups. Compaction plans and drops by the earliest of a tablet's.
- **A tablet that is ahead reads the column** before it stamps it. It no longer needs a log record of its own, so the splitting of records is gone.
- **Stored records.** The old watermark is the first run count, so nothing moves at the upgrade. Version 2's leaps apply as before, but to each limit apart. A watermark that version 1 left in the future is still set back.

It costs promptness: after a week off with right clocks, a five-minute cell is served for up to five more minutes. A table's time windows close later by its lag.

`sim.TestExpiryUnderRandomClocks` knows the true time and the running time. It judges every read under random clocks, reboots, pauses, failovers and changes of tablets. Eight new planted bugs are caught, four of them by it too.
[701](701-record-of-the-tests-of-time.md) lists the tests that were replaced.

### What is left

Each limit in [the manual](../docs/operating/time.md#limits) has two executions that look alike.

- **Clocks ahead for a whole age limit.** The cluster runs on right clocks and a client writes yesterday's timestamp; or the clocks have been a day ahead all along and it writes today's. The first must expire on time.
- **A client's timestamp under fast clocks, and then an outage.** The cell lives its limit in true time, but not in running time. The cluster sees the same if the clocks were right, the outage longer, and the cell a backfill.
- **B42.** See [702](702-what-is-left-of-b42.md).
- **A short pause.** The leader and a server die together at a failover, and the server's last cell must expire on time. In the other execution the server was paused for 20 s, stamped the same cell on waking, and then died.
  To keep it, every such failover would have to delay expiry. The line is drawn at 30 s.
- **Records that are put back** with no witness are a shorter run followed by an outage. Only the tablets' rows know better, as far as they were committed.

## Wrong guesses

- The prototype let the horizon go back with the clocks, which returned an overwritten value. It merged old steps, and the 33rd outage revived a cell. It polled a move back before publishing it, which was B25 again.
- The cutoff was first the earliest timestamp that a server could have chosen. After a wrong time was taken back, it then stood at the moment of the correction, and would have hidden any import of older cells for a whole age limit. The least offset has no such hole.
- A witness that answered late added its day to the run count then, after cells had been stamped. `sim.TestAWitnessThatAnswersLateExpiresNoNewWrite` lost 44 of 45. A silent witness is now kept only while timestamps wait.
  By the same reasoning, a server that ran through an outage gives up its own count at a new leader's first word.
- The oracle first required every client's cell to live its limit in running time. Six of its first 100 schedules failed that, each with a cell that was written under fast clocks and was days old in true time. That is the limit above, and such cells are now judged in true time.
  A seventh showed that a failover began the 30 s before a move forward again. The record now carries them over.
- The wait for NTP was first a minute for every cluster. One without NTP would then miss the minute's limit after each power cut. Several machines wait for 30 s, as before.
