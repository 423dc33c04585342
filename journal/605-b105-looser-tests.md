# B105: fault tests had been made looser, and no random fault lasted over 12 s

## How it showed

A review of the tests found that the schedules met none of the timers behind B50 to B59, and that a given triple of faults had become 19% rarer.
The limit on a memtable with one cell had gone from 512 bytes to 1,024. With the old limit the test failed, at 792.

## Cause

The schedules' faults all end soon, and service is required only afterwards. Their number grew with the square of the kinds of fault, and each schedule draws three.

The memtable had come to count its own struct, of 384 bytes. It also counted its first marks twice, and began with room for two cells and four entries.

## Fix

`sim.TestLastingFaults` strikes up to one master, one server and one storage node of a cluster under load. Each is turned off, paused or frozen, loses its disk, or is cut off in one direction or both
from any of the other nodes and etcd. While the faults last it requires:

- that every tablet serves within 60 s, again a minute later, and again after a sound server has crashed;
- that a table can be made, compacted and dropped, and garbage is collected;
- that no sound node is fenced or declared lost, and nobody is told to accept a loss.

Afterwards the usual checks run, and the status must ask for nobody. No cut has a client at one end.

It found [B119](619-b119-a-deaf-node-kept-its-lease.md), [B120](620-b120-a-server-without-etcd-misdirected-clients.md) and [B121](621-b121-a-server-kept-a-catalog-it-could-not-change.md).

The number of schedules in `sim.TestSchedules` now grows with the cube of the kinds of fault.

The memtable's struct has 352 bytes, the marks count once, and it begins with room for just its first cell. That makes 512.

The race detector runs one in sixteen of the fixed scenarios, chosen by name, and with `-all-scenarios` all but those on clocks. Its runs stay smaller than plain ones, since it has one thread here.

## Test

`sim.TestLastingFaults`, `memtable.TestBugASmallBufferMissesItsOriginalLimit`.

## Cost

Sixteen schedules with fixed seeds, of about a second each. `-runs` takes random seeds. `sim.TestSchedules` runs 23% more. Two more small allocations in the life of a memtable, not measured.

## Second review of the memtable

Its test fails with the fix undone, at 792 bytes. The rest is from reading: the pools ignore the new small slices, and the one counter that can now overflow, of point reads, only chooses a layout.
The named constant in `sim.TestSchedules` had the old value.

## Second review

400 fresh seeds of `sim.TestLastingFaults` had three failures, each a real fault: one of [B55](555-b55-a-leader-missed-the-storage-nodes.md) and two of [B56](556-b56-the-masters-missed-the-catalog.md).
With those fixed, their seeds and 350 more passed. The sixteen fixed seeds passed twelve times over.

The test that stood for the race detector's scenarios only checked a constant, and is gone. The detector now runs a share of them, in about 90 s of one core. No test guards that share.

Every test in `detours_test.go` was seen to fail with its part of the fix taken out, or its condition turned round.

## Third review

The tests were read against the list of those made looser. Without the race detector their counts and limits are back. Two checks were dropped when behaviour changed on purpose, and stay so:
that a leader cannot set the watermark back, and that a folder refuses a second cluster.

Still open, under the race detector: `onStage` runs one scenario in sixteen, and `onClocks` none, even with `-all-scenarios` (`sim.TestBugTheRaceDetectorLeavesOutMostScenarios`, an expected failure, which shows only with `-race`).
The largest tests of `clustertest` have a quarter of their size and four times the patience, and an idle tablet may have half a goroutine, not a fifth.
Nor has this review shown a cure for the `e2e` tests that ran out of time on busy cores ([337](337-more-tests-that-failed-by-chance.md)).
