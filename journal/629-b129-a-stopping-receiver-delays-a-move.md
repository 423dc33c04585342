# B129: a receiver that stops keeps a tablet from moving for a second

## How it showed

`sim.TestNothingWaitsLongForARestartedServer` failed in CI, and then in 2 runs of 240: a split, move and merge took 1.1 to 1.3 s. No read or write waited.

## Cause

A server began to stop between a handover's rehearsal and its offer, and refused the offer at once. The owner took that for a step that was too slow, and so let the tablet rest for a second before its next pause.

## Fix

`Lane.HandOver` returns such a refusal as it is. As after any other failure, the tablet then rests only if its pause was long (B122).

## Test

`sim.TestBugAStoppingReceiverKeepsATabletFromMovingForASecond` failed 10 times of 10 without the fix, and passed 200 times with it.
The first test is unchanged, and did not fail in that way in 800 runs. In one of them a batch got no answer from a server that was stopping, and ended as unknown after a second. The cause of that is not known.

## Cost

None is known.
