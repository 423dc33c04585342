# B1274: Impatient puts starved those that shared their calls

## How it showed

An independent test of the core had one client, 100 ms away from three idle servers, make 5,000 puts a second. 30% of its callers left within a second, by a deadline or a cancellation.
The others' puts, which had 10 s, took up to 4 to 10 s. Nothing was lost or wrong.

## Cause

Two things let one put turn back all that shared its call. Those then joined the next call, and met the same.

- A put that is given up drops the client's clock sample, so nearly every call first had to ask for one. If any of its puts left during that round trip, the call was not sent.
- An attempt runs out at the first deadline of its puts. Among a hundred, one was nearly always too near.

## Fix

A call goes on without the puts that have left. Their entries are marked as left out, as they are when others come again to take a place, and the server refuses them.
The mark is made under the lock under which a put learns which attempt it must outlast, so no later attempt has it.

A write joins a direct call only if it and the call's first have within twice each other's time left. Any time over 2 s counts as that, since it cuts no attempt short.

Not built: to keep the clock sample, which is dropped so that a silent server gets no more attempts. Or to let a put that has been turned back go alone, which would leave a distant client one put in each call.

## Test

`sim.TestBugPutsThatAreGivenUpStarveThoseThatShareTheirCalls`, at a round trip of 100 ms, requires each of the other puts to take under a second.
Its first form had 200 ms. There the longest put went from 3.6 s to 0.6 s beside deadlines, and from 2.5 s to about 1 s beside cancellations, but to over 1.5 s with 6 seeds of 91.
The likely reason is that a cancellation still voids the whole attempt if it arrives first, and the others are then sent again.
`sim.TestAPutThatIsGivenUpIsLeftOutOfItsSharedCall` checks that the puts which have left are not applied.
On real processes the longest put takes 1.1 s in the first 5 s, and about 0.5 s from then on.

## Cost

Writes with very different deadlines, of which one is under a second, make more calls. The cells of a put that has left still travel.
