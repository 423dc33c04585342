# B174: with trust in NTP, a paused server's cells expired early by the outage

## How it showed

In the simulation, servers slept through a day's power cut of the other nodes, stamped a cell with an hour's limit before any master led, and died. NTP was right, and the cell was gone within a minute.

## Cause

A leader that counted an outage took every server to have had the time until then.

## Fix

Only a server that no leader has polled is excused at once. Any other holds expiry until it answers or is fenced, and its silence is recorded if a storage node has had a record from it.

If the storage nodes restart once more after that record, they have forgotten its arrival, and all looks like a plain power cut. The option exists to be prompt after one, so the manual names that among its risks.

## Test

`sim.TestTrustInNTPShortensNoLifeOfAPausedServersCell` failed in 5 runs of 5 before.

## Cost

With that option, expiry resumes at the first reading of the clocks after the old servers are fenced, and not before.
