# B41: containers on one host voted as several machines

## How it showed

Found by reading. With every node in a container on one host, a wrong clock was a majority, and after 30 s cells and backups expired by it for good.

## Cause

A machine was known only by the host in a node's address.

## Fix

`wire.ReadClock` also returns the kernel's boot ID, and nodes that share a host or a boot ID have one vote. Storage nodes now read that ID too. Virtual machines on one host, and sandboxes with a kernel each, still have a vote each.

## Test

`sim.TestBugContainersOnOneHostHaveOneVote` and `wire.TestClocksAreReadAcrossVersions`.

## Cost

A cluster of containers on one host now needs `tern confirm-time` after the host has been off for over five minutes, as any lone machine does. The reply has a new form, which is sent only to a master that asks for it. An older node is counted by its address.

## Second review

With one vote, containers could no longer prove the time between two leaders, so after an outage of 20 s cells expired late until that was made up. A new leader on the same kernel now goes on from the last one's uptime,
if its wall clock agrees and it is at most five minutes (`sim.TestBugCellsExpireOnTimeUnderAnotherContainersLead`, which failed before).
