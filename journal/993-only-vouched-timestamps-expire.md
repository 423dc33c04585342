# A timestamp expires only once every server has vouched for it to a leader

## Problem

[B188](bugs/688-b188-a-short-pause-shortens-a-life.md) and [B189](bugs/689-b189-trust-in-ntp-excuses-a-late-write.md) were what four rounds of fixes had left of one kind: a paused server stamps a cell too early.
Each case came from an exception that took the lack of evidence as good news. There was one for limits of up to 2 s, for silences of up to 2 s, for servers that agreed with one another, and for outages that NTP had measured.

## Options

Only the last was built.

- **Keep every cell 2 s longer.** That breaks P35 with no fault, and leaves B189.
- **Make the servers' roll call exact.** Servers that were paused together still agree, so the next leader would need a further rule.
- **Have storage nodes sync the time of late arrivals** (689). That is a new format on the path of a write, and fails if they are paused too.
- **Delete the exceptions.**

## Choice

A timestamp expires only once every server has vouched for it to a leader. If one was behind then, or may have been, it expires later by that much.

- **A live server** vouches by a count within 0.2 s of the leader's, and reports every pause of over 0.2 s, whatever its length. A count that a record has pushed forward proves nothing until the next poll. A slow poll no longer sets it back.
- **A dead server** was behind by at most the time from its last word to its last possible write. That is now a `pause` step too, unless its machine shows that it ran. This ends both limits of [921](921-a-pause-that-nobody-hears-of.md).
- **The leader** may have been paused with a server. So any gain of its count is a pause, and it publishes hearings only up to its last reading of the witnesses.
- **A margin of 0.25 s** covers shorter pauses. It begins at `StrictFrom`, so no cell returns in an upgrade from cluster version 3.
- **NTP** says how long an outage was, and vouches for no server. Cells from before it expire on time, and timestamps within it are late.

The roll call is deleted, and so is all that excused servers under NTP: `judge.ended`, `RolledSince`, `TimeRevision` and the field `After` of the key `time`.

### What it costs

- With no fault a cell goes 0.25 to 0.75 s after its limit, where it was 0 to 0.5 s. A limit that is shorter than the time between readings of the clocks also waits for the next: that is 1 s, or 6 s with 1,200 nodes.
- A read waits for a late record after 0.9 s, and not 1 s. So it returns a cell for at most 1.15 s past its limit, where that was 1 s.
- A cell that is both written and due while no master leads stays until one does.
- The death of a busy machine can add a step, as can a power cut. Steps are still never dropped.

### What is left

A pause is measured only as exactly as messages travel. Take a server that answers at time t, on a link with no delay until then.

1. It is paused for 1 s, and stamps a cell t. From then on, all that it receives takes 0.6 s.
2. It is paused for 0.4 s, and stamps a cell t. From then on, all that it sends takes 0.6 s.

Every node has the same messages at the same readings of its own clocks. The cell was written at t + 1 in the first, and t + 0.4 in the second, so no system knows its age.
Tern takes the second, and is early by 0.35 s in the first (`clock.TestAPauseIsMeasuredShortByTheDelayOfThePolls`). To take the first would make every cell late by the slowest server's round trip, with no pause at all.
Nobody has yet tried to refute this.

## Wrong guesses

- That a step may hold back only what had not expired at its own run count. That count can have leapt, so the step now stores that of the record before. The new oracle found this in one of 40 schedules (seed 355125105047).
- That nothing else relied on the roll call. After a recovery of the masters, a late witness's gain of under a second became a move, and the old servers' machines then could not vouch. While timestamps wait, any gain now counts.
- That the hold at a server's last word needs the margin too. That held cells from 1.05 s before a failover, which the oracle refused (seed 142602068048). No timestamp falls below that word, so the margin went.
- That a paused leader may publish hearings first and its own pause later. A server heard of the gain by a poll, and published it before the step. Cells with a limit of 1 s went up to 0.23 s early, in 5 of 80 schedules (from seed 31972114532).
- That `silence` steps could stay beside the pauses. One made a cell 10 s late after a pause of 3.6 s, since it spanned the time with no leader. Cluster version 4 now has them only for outages that NTP has measured.

## Later details, as of cluster version 7

The leading master keeps a *run count*, which goes by the machines' uptimes, and the *cluster time*, which follows the median of their clocks.
When the time moves further than the run count, the difference is a *lag*. Each age limit bears the lag of the moves within its own last span of running.

A machine that was paused wakes with its clock behind. So a timestamp expires only once every server has *vouched* for it: shown that it had the time, or by how much it was behind.
A margin of 0.25 s covers the pauses that are too short to measure.

| what happens | cells and backups expire |
| --- | --- |
| The clocks are right and some machine stays up, even if it is suspended, or all of Tern is stopped. | within about a second |
| Every machine reboots, or is paused with its uptime. | late by the outage. After an hour's power cut, cells with a limit of 30 days live 30 days and an hour. Those of its last seconds also wait for the servers' silence, as below. |
| Most clocks are wrong for a while. | late by the error |
| No master leads, or the leader is slow to reach etcd. | on time, but for the seconds until a master with a slow disk has made way. One server publishes the run count, and calls the roll of the others. A limit of under 2 s waits for the next roll call. |
| A server is silent. | on time if their timestamps are from before its last word. Later ones wait until it is heard, or a leader has fenced it: about 7 s after a machine dies, or up to 15 s more. |
| A server's machine is paused for over 0.2 s. | late by the pause, if their timestamps fall within the seconds around it. |
| A round trip between the leader and a server takes over 0.25 s, for 2 s or more. | late by up to two round trips, if their timestamps fall within that spell or the minute after. A slow message could hide a pause. |
| A server dies, and no node on its machine shows that it was not paused. | late by the time from its last word to its last write, if their timestamps fall within that. If two storage nodes of a volume are down or have restarted, it may have written until then. |
| Storage nodes in over half of the failure domains cannot sync, for longer than the age limit. | when they can. They keep a copy of the time, so that no cell returns if the masters lose their last records. |
| etcd has no quorum. | when it is back and the servers have vouched, for which they get 3 s. Until then a read waits if it would return a cell that is due. |

Beyond 64 such delays the shorter half become one, so all timestamps between them are late by the longest of those.
Beyond 1,024 moves of the time, the two that are nearest for their age become one, and the timestamps around them expire with the last of those.
A machine counts as having stayed up if the last leader was reading its clock, and the next can as it starts. Leaders hand on 16 such machines, and how every server keeps time.
The leader reads every clock once a second, or every 5 ms for each node if there are over 200. A shorter age limit than that waits for the next reading. A silence counts from the last reading or poll. An outage lasts until the masters' etcd has a quorum.
Cells that are written in the seconds before every server has heard of a move can be late by those seconds.
So can those of a tablet whose change of rules is waiting for the catalog. A laptop that is on for eight hours a day keeps one-day cells for three days.
