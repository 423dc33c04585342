# B1272: A slow relay stalled its group

## How it showed

An independent test of the core gave one server of 12, the relay, 85 to 145 ms of delay each way. Batches with no row on that server took 5 to 8.5 s for as long as that lasted, where they had taken 0.02 s. Nothing was lost or wrong.

## Cause

The relay's readings came within 300 ms, so it counted as up. But its link is crossed four times within a share's 500 ms, and the share also waits for the delivery ahead of it.
A share that had run out only made the writer ask the same relay for new readings.

## Fix

After such a share the writer prefers another relay for that owner, for a second at first, and for up to a minute if it happens again: [1750](../1750-a-way-is-judged-by-its-shares.md).

## Test

`sim.TestBugASlowRelayStallsItsGroup`, with round trips of 170, 220 and 280 ms. The longest batch took 6.5 s, and now takes under 1 s, with no direct call.
On real processes, with 100 ms each way, the longest took 0.93 s, and in five of the nine spans of 5 s none took over 0.02 s.

## Cost

Each return to the slow relay costs some batches nearly a second. While only some owners' shares avoid a relay, a batch makes two calls for the group.
