# B1127: a hung log stopped every recovery

## How it showed

An independent test of the core froze the disk that took the leader's standard error, and in another run stopped the reader of its pipe. The leader kept its lease, and a killed server's tablets stayed unserved for the 90 s that they were watched. A table server with such a log stopped splitting.

## Cause

Each line was written by the goroutine that logged it, under one mutex. The lease's renewal logs nothing.

## Fix

Nodes, bridges, `tern follow` and `tern up` log through `logqueue`. It holds 4 MiB, and drops the oldest lines beyond that, since the last ones say why a process has ended. A line in the log's own format then gives the number. Before a process exits or runs itself again, it waits up to 5 s for the queue. Its last error goes through the queue too, so a hung log cannot keep it alive.

| how long a writer waits | result |
| --- | --- |
| never | A panic or a kill would lose the lines just before it, which are those that explain it. |
| up to some time for each line | A log that is just faster than that still slows every line. |
| up to 20 ms in a second, for all writers together (chosen) | A sound log has each line before its writer goes on. A slow one costs 2%. |

## Test

`logqueue.TestBugAHungLogStopsItsWriters` and `TestBugASlowLogHoldsUpItsWriters`. With the frozen disk, the tablets served 0.3 s after the kill.

## Cost

A log that hangs for long loses lines. Go's runtime writes a panic by itself, so that can still block, and may come before lines that were waiting.
