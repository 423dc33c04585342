# B1153: A simulated test took a dead server for its successor

## How it showed

`.ci/run repeat` gave `TestCellsBeyondTheFutureLimitAreRefusedRowByRowAndNoneThatWasAcknowledgedIsLost` six seeds, and 55001 failed: `no server "server-2" is taking tablets`. Any commit could have given CI's own seed that path.

## Cause

The test. It kills a server, starts it again, waits until the status lists four servers, and may then move a tablet to it. A server with no tablets is killed and started within a few milliseconds,
before the master has noticed. So the status still counted the dead process, and the move came between the old one's end and the new one's joining. The master was right to refuse it.

## Fix

The test first waits until the killed process has been fenced. Its faults and checks are the same. The other callers of `awaitServers` that kill one server let 3 s or more pass first.

## Test

The same one, which then passed with 100 seeds, 55001 among them.

## Cost

None.
