package main

import "math"

// CPU seconds of servers and storage nodes together, by least squares over the runs
// of bench/results/unit-costs.jsonl that are marked as fitted.
const (
	cpuPerServerSecond = 20e-3
	cpuPerTabletSecond = 3.9e-6
	cpuPerRow          = 1.5e-6
	cpuPerCall         = 89e-6
	cpuPerSync         = 277e-6 // Of one copy, with the messages that go with it.
	cpuPerScan         = 753e-6
)

// Unit sizes: docs/operating/sizing.md says where each is from.
const (
	bytesPerRow      = 16.4
	rewrites         = 3.0
	idleTabletBytes  = 30500 // With a year of time windows.
	footerBytes      = 336
	topIndexShare    = 0.51e-3 // Of the stored bytes, as are the next two.
	blockIndexShare  = 30.5e-3
	filterShare      = 84e-3
	masterRowBytes   = 7600 // For each tablet, during a cold start.
	largestOfVolumes = 0.18 // Its share of a storage node's bytes, in a simulation of files.Pick.
)

// The program's own constants.
const (
	copies          = 3
	slices          = 70
	volumesPerStore = 8
	repairRate      = 64 << 20
	lostAfter       = 300.0
	logGathering    = 6e-3
)

// Chosen, or assumed.
const (
	tabletBytes      = 750e6
	tabletsPerServer = 2000
	bytesPerStore    = 6.8e12 // A disk of 8 TB, 85% full.
	batchRows        = 1000
	failuresPerYear  = 0.04 // That take a storage node's data, each by itself.
	lostTogether     = 0.01 // The share of storage nodes that a disaster destroys, in all domains.
	year             = 365 * 86400
)

// traffic is what a cluster does in a second.
type traffic struct{ servers, tablets, rows, calls, syncs, scans float64 }

func (t traffic) cores() float64 {
	return t.servers*cpuPerServerSecond + t.tablets*cpuPerTabletSecond +
		t.rows*cpuPerRow + t.calls*cpuPerCall + t.syncs*cpuPerSync + t.scans*cpuPerScan
}

// batched fills in the calls and syncs of unsorted batches for ten servers or more. It
// takes the worst case, of so many clients that no two batches share a call.
func (t traffic) batched(rowsEach float64) traffic {
	t.calls = t.rows / rowsEach * t.servers * (1 - math.Pow(1-1/t.servers, rowsEach))
	t.syncs = copies * t.servers / (t.servers/t.calls + logGathering)
	return t
}

// repairSeconds is how long a storage node takes to rebuild, once it is declared lost.
// Each of its volumes goes to another node, so the largest decides.
func repairSeconds(bytes, rate float64) float64 { return largestOfVolumes * bytes / rate }

// cluster is what a customer needs.
type cluster struct {
	traffic
	bytes, stores, volumes float64 // The bytes are of one copy.
}

func size(bytes, rows, scans float64) cluster {
	tablets, stores := math.Ceil(bytes/tabletBytes), math.Round(copies*bytes/bytesPerStore)
	t := traffic{servers: math.Ceil(tablets / tabletsPerServer), tablets: tablets, rows: rows, scans: scans}
	return cluster{t.batched(batchRows), bytes, stores, math.Ceil(stores * volumesPerStore / copies)}
}

// downTo returns how often in a year chance leaves some volume with so many copies.
func (c cluster) downTo(left int) float64 {
	during := failuresPerYear * (lostAfter + repairSeconds(bytesPerStore, repairRate)) / year
	first := c.volumes * copies * failuresPerYear
	if left == 1 {
		return first * 2 * during
	}
	return first * during * during
}

// lossInDisaster returns the chance that one takes all three nodes of some volume.
func (c cluster) lossInDisaster() float64 {
	return 1 - math.Pow(1-math.Pow(lostTogether, copies), c.volumes)
}
