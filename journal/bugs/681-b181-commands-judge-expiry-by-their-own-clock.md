# B181: commands judge expiry by their own clock

## How it showed

By reading, after the HTTP API's guard had shown the same fault. A cluster was off for twelve hours, so a family with `age=1h` still kept the cells of the evening before.
`tern put` refused such a cell. `tern import` wrote one, which could be read, and yet said that it could not be. Both exited with 1.

## Cause

`checkAge` and the import compare a timestamp with their machine's clock. Cells expire by the cluster's horizon, which lags after an outage or a leap of the clocks.

## Fix

None yet. The HTTP API runs in a server, which has the horizon, but no call gives it to a client.
The status has the lag, but needs a right that a writer may lack, and says nothing of the caller's own clock.
A table's description could carry its horizon. A long import would then have to ask again, and to do without it in a cluster of an earlier version.

## Test

`e2e.TestBugCommandsTakeCellsThatTheClusterKeepsForExpired` is an expected failure.

## Cost

A needless refusal, or a wrong count. Nothing that was acknowledged is lost.
