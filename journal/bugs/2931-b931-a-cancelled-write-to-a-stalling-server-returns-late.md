# B931: a cancelled write to a stalling server returns late

Open.

## How it showed

In the promise check's seed 120004, a server stopped for 0.7 s of every 0.8. An `Apply`, a `Write` and a bulk writer returned 2.5 to 2.7 s after they were cancelled (P21), all as unknown and within 4 ms of each other.

## Cause

By reading. A cancelled call cancels its attempt, or waits until that has run out (`late.Attempt.Outlast`), so that it cannot land after the call has returned. Attempts to a node at which others have run out last up to 4 s.
That rule is older than the named attempts, and [B123](623-b123-a-cancelled-drop-returns-late.md) is the same over a slow link. The check had no stalls this short before. A deadline bounds the attempt, so only a cancellation is late.

The stalls alone do not cause it. In the simulation, with the same stalls for 25 s, 670 writes that were cancelled after 0.1 s all returned within 0.9 s, since the server took each cancellation when it next ran.
So that call must have failed or been slow, and it is made only once.

## Fix

None. To return sooner would give up the rule on late changes.

## Test

`PART=6 ONLY='0.7 s' test/promises/run`

## Cost

The caller waits. Its outcome is right.
