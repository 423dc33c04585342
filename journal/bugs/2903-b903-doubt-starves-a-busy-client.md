# B903: doubt starves a busy client

## How it showed

One client offered 800 batches of 500 rows a second to three servers, with deadlines of 2 s, on a machine with a load of 200 to 300. Undisturbed, all were answered.
After one pause of 2.5 s, of the client or of a server, next to none was answered for the 5 or 6 s until the load ended, in five runs of six. Nothing was lost, and the servers refused little.

## Cause

A batch that meets a doubted server looks up each of its rows, in up to 32 goroutines. A backlog makes 20,000 to 80,000 of them. They starve the look-up that they wait for, and further calls fail and renew the doubt.

1. Once a look-up had taken 200 ms, each row made a timer and a probe of its server.
2. Each row takes the map's lock to read, so each writer of the map stops them all.

The last release has the same code. It was not run under this load.

## Fix

A server's answer to a probe holds for 200 ms, unless it is doubted again. Two runs with a pause then came back within 3 s, and one with resets as well did not.

A mutex ahead of the map's, for those who would begin a look-up, only moved the queue: three runs of three stayed at nothing for 5 s or more. It was not kept.

A batch now goes by tablets, and passes over all that need nothing under one hold of the lock. It waits for look-ups that are under way in its own goroutine, and has more only if it must begin one.
`locate.BenchmarkBatchesMeetADeadServer` fell from 21 and 28 ms to 4.5 and 4.6. The load above was then run on two cores, at a low priority beside two busy loops, with a server paused for 2.5 s.
Before, two runs of three answered nothing at all, with 38,000 and 66,000 goroutines. Now all three were back within a second of the pause's end, with at most 1,840.

## Test

`sim.TestBugEachRowProbesItsServerWhileTheCatalogIsSlow`: one batch made 36 calls without the fix. The second cause has none, since the simulation's CPU takes no time.

## Cost

Eight bytes for each server.
