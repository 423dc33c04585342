# B1332: A leader that was slow from its own work resigned

## How it showed

A run at full size could not create its table of 1.2 million tablets. The leader resigned while it dealt them out, "since etcd answers another master much sooner".
In another run that work took 3 to 5.9 of the leader's 6 cores, and sent up to 150 MB a second. Nothing was lost or wrong.

## Cause

[B470](2470-b470-a-slow-leader-recovered-late.md)'s fix compares the leader's reads of etcd with a standby's. A standby has nothing to do, so it wins whenever the leader's own work fills its cores or its link.

## Fix

A read does not count while the leader's process uses half of its cores, or three. A leader that is slow because of its link, or of other programs, mostly waits, and still resigns.

## Test

`sim.TestBugALeaderThatIsSlowFromItsOwnWorkResigns`. The simulation has no cores, so the test tells the master what it has used. The limit comes from that other run, and was not tried on machines.

## Cost

A leader that is both busy and badly placed stays until it is less busy. One that fills a thin link with little work of its cores still resigns.
