# B168: after a refused write and a crash, a tablet that was ahead replaced a version

It came with the change of [702](../702-what-is-left-of-b42.md), and was in no release.

## How it showed

`clustertest.TestServerTimestampsNeverGoBack` still required that timestamps rise across a row, and so failed after that change. Rewritten for one column, it lost a version in 20 runs of 20:
a write after a move was acknowledged, the server was killed, and the next write got the same timestamp.

## Cause

On a tablet that is ahead, a write that follows a version raises the tablet's sequence, and its record tells the log so only if this write was the one to raise it.
The first attempt had raised it and was then refused. The second found it raised. After the crash the sequence was one step behind the version, which then passed for a client's, and was not followed.

## Fix

A write whose timestamp equals the sequence logs it too, in `Row.stampFor` and in `Row.Follow`. A refused write can raise the sequence by only one step beyond the log, since it follows a version that was committed.

## Test

`clustertest.TestServerTimestampsNeverGoBack`. It used to put each write in a new column, and now puts all in one that begins an hour ahead. Its steps and its bound of 10 ms are the same, and it also checks each version's value.
It fails without the fix, if a new owner does not resume the sequence, and if a flush does not save it. The change in `Row.Follow` is from reading, and has no test.

## Cost

None on a tablet that is not ahead.
