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
