# B1300: Owners whose packets are late starved a crowd

## How it showed

In a run of the main job at full size, all that one machine of 42 sent was delayed by 200 ms for 15 s. Every batch has rows for that machine, and they took 5 to 15 s. Nothing was lost or wrong.

## Cause

A delivery to such an owner needs two delays, and a new connection a third. The relay gave it 500 ms in all, and to give it up cost the connection. So the next one failed too.
A parcel that came late cost the connection as well, since the owner no longer took the answer. And a share has only 300 ms left by a reading that is 200 ms old, so it could not wait for an earlier delivery.
Writers took each such share as a reason to try another relay, which had no connections to that owner at all.

## Fix

- The relay counts its 500 ms from the owner's last sign of life, and keeps the connection after a late parcel or an early receipt.
- Deliveries to a slow owner overlap, evenly spaced ([1783](../1783-beats-overlap-where-cores-are-not-short.md)). An early receipt names the shares that were refused.
- A writer leaves a relay that serves its other owners promptly only at the third slow share, and then stays away for as long as from a silent one. It keeps a good reading rather than one that was held up.

## Test

`sim.TestBugOwnersWhosePacketsAreLateStarveACrowd`. Beside a storage node that is as late, batches waited for the end of the fault, which was 10 s. Now the first take 2.1 s and the others 1.0. Without that node the longest takes 1.1 s.
The two rules of the writer have tests in `client/slow_ways_test.go`.

## Cost

A relay takes up to a second to give up an owner that falls silent just after its parcel, if that was slow already.

## What is left

If the late machine also has the relay, the batches of the first 4 s still take 3 to 5 s in the simulation, and later ones 1 to 2 s. All took 10 s before.
The next relay is cold. Its first readings leave out the late owners, since it waits only 100 ms for them, and a writer among 2,000 asks again only every 1.5 s.
`sim.TestBugARelayWhosePacketsAreLateStallsACrowdForSeconds` is the expected failure.
