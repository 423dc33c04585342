# B1270: A write that was given up stalled relayed ones

## How it showed

An independent test of the core had 12 idle servers, and a client that wrote 10 relayed batches a second, in 0.02 s each. Once a second it cancelled another batch, which had gone direct.
The relayed batches then waited 2.5 to 5.3 s. Through a gateway, one caller's cancellations held up another's batches for another table. Nothing was lost or wrong.

## Cause

An attempt that has been given up must be cancelled by its sender's next one, and a share cancels nothing. So shares waited until a reading showed the attempt to have run out, a second later.
Only one owner in each second could be called direct instead, which is a rule for faults that hit all writers at once. By then the next attempt had been given up.

## Fix

If the attempt went direct, the next write for that owner goes direct at once. The client calls that owner anyway. The write cancels the attempt, and the one after it is relayed again.

If it was a share, the wait stays, since a crowd gives those up together. But a write no longer waits for shares that were given up after it had begun: it does not follow them.
Without that, a test of the first fix had one batch wait 4.3 s, beside relayed batches with deadlines of under a millisecond.
The entries that a write holds back until their row's earlier ones have an outcome count as beginning then.

To forget an attempt once `call-off` has been answered would have cured only cancellations. An attempt that meets its deadline sends no such call.

## Test

`sim.TestBugWritesThatAreGivenUpStallRelayedOnes`, with direct and relayed writes, cancelled or past their deadlines, seldom and often. The longest wait was 5.6 s, and is now under 10 ms beside direct writes and about 0.3 s beside relayed ones.
On real processes the longest batch now takes 0.04 s.

## Cost

One direct call to an owner for each direct attempt that is given up there.
