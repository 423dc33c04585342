# B129: a receiver that stops keeps a tablet from moving for a second

## How it showed

`sim.TestNothingWaitsLongForARestartedServer` failed in CI, and then in 2 runs of 240: a split, move and merge took 1.1 to 1.3 s. No read or write waited.

## Cause

A server began to stop between a handover's rehearsal and its offer, and refused the offer at once. The owner took that for a step that was too slow, and so let the tablet rest for a second before its next pause.

## Fix

`Lane.HandOver` returns such a refusal as it is. As after any other failure, the tablet then rests only if its pause was long (B122).

## Test

`sim.TestBugAStoppingReceiverKeepsATabletFromMovingForASecond` failed 10 times of 10 without the fix, and passed 200 times with it.
The first test is unchanged, and did not fail in that way in 800 runs. In one of them a batch got no answer from a server that was stopping, and ended as unknown after a second. That is [B130](630-b130-a-write-met-a-closing-connection.md).

## Cost

None is known.

## Second review

The review found no way to break the fix. The new test passed 10 times of 10, and failed 10 times of 10 without the fix.

**Can a receiver keep refusing?** By the code, no. It gives this refusal if it is stopping, is another incarnation, or has a log that has ended. Each of those lasts, and also fails the next rehearsal, before any pause.
In 12 simulated runs the receiver began to stop at the offer, which was held up for 5 to 245 ms. Each had one offer, and no write waited over 0.30 s.

**If it did.** A throwaway change made a receiver pass every rehearsal and refuse every offer after 0 to 240 ms, while a move was asked for during 20 s and one client wrote. In 32 runs, no write waited over 0.30 s, and the last was read back.
With refusals after up to 215 ms, the tablet was paused 41 to 59 times, since only the master's backoff spaces the attempts. Without the fix it was paused 13 to 16 times.
At 200 ms the client made about 460 writes, against 770 without the fix. From 225 ms on, the pause was long enough for the rest. So a new reason to refuse an offer in this way must fail the rehearsal too.

**The master,** by the code, treats the new error as it did the old. If no tablet has left, it turns any refusal into `Busy`. Only `Unreachable` makes it have tablets released with no receiver.
The owner still commits its own row before it serves again, and an unknown outcome of that commit is still returned as unknown.

[Run 87002](../../test/promises/runs.md) of the promise check, with this fix, broke no promise. Run 87001 was first named here by mistake: it ran the code of 33b2e3e, without the fix.
