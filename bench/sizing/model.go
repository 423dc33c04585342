package main

import "math"

// CPU seconds of servers and storage nodes together, by least squares over the runs
// of bench/results/unit-costs.jsonl that are marked as fitted.
const (
	cpuPerServerSecond = 47900e-6 - cpuSettling // With its 2,000 tablets, and its share of the storage nodes.
	cpuPerRow          = 1.73e-6
	cpuPerShare        = 6.48e-6 // The rows of one batch for one server.
	cpuPerRelayCall    = 63.2e-6
	cpuPerDelivery     = 329e-6 // A relay's call to a server, with its log record and its share of the syncs.
	cpuPerScan         = 727e-6
)

// cpuSettling is what a server takes more in the fitted runs, which are the first 8 s after every tablet's first flush,
// than in runs of 30 s. It is the least of three pairs of runs, of 30 and 60 servers: see journal/1022.
const cpuSettling = 3620e-6

// Unit sizes: README.md says where each is from.
const (
	bytesPerRow      = 16.4
	rewrites         = 3.0
	idleTabletBytes  = 30500 // With a year of time windows.
	footerBytes      = 336
	topIndexShare    = 0.51e-3 // Of the stored bytes, as are the next two.
	blockIndexShare  = 30.5e-3
	filterShare      = 84e-3
	masterRowBytes   = 1130 // For each tablet, at the peak of a cold start.
	largestOfVolumes = 0.18 // Its share of a storage node's bytes, in a simulation of files.Pick.
)

// The program's own constants.
const (
	copies          = 3
	slices          = 70
	volumesPerStore = 8
	repairRate      = 64 << 20
	lostAfter       = 300.0
	groupServers    = 30
	beatsPerSecond  = 100
	bufferBytes     = 1 << 30
	memoryPerBudget = 3 // By default a server's buffer and cache have a third of its memory.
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
type traffic struct{ servers, tablets, rows, scans, shares, relayCalls, deliveries, syncs float64 }

func (t traffic) cores() float64 {
	return t.servers*cpuPerServerSecond + t.rows*cpuPerRow + t.scans*cpuPerScan +
		t.shares*cpuPerShare + t.relayCalls*cpuPerRelayCall + t.deliveries*cpuPerDelivery
}

// batched fills in what unsorted batches take on their way through relays. It takes the worst case, of so many clients that no two batches share a call.
func (t traffic) batched(rowsEach, beats float64) traffic {
	met := func(places float64) float64 { return t.rows / rowsEach * places * (1 - math.Pow(1-1/places, rowsEach)) }
	busyBeats := func(places float64) float64 {
		return places * beats * (1 - math.Exp(-met(places)/places/beats))
	}
	groups := math.Ceil(t.servers / groupServers)
	t.shares, t.relayCalls, t.deliveries, t.syncs = met(t.servers), met(groups), busyBeats(t.servers), copies*busyBeats(groups)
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
	return cluster{t.batched(batchRows, beatsPerSecond), bytes, stores, math.Ceil(stores * volumesPerStore / copies)}
}

// topIndexes is the bytes of one server's, as is lastDay.
func (c cluster) topIndexes() float64 { return c.bytes / c.servers * topIndexShare }

func (c cluster) lastDay() float64 {
	return c.rows / c.servers * 86400 * bytesPerRow * (1 + blockIndexShare)
}

// warmMemory is the least with which a server's default cache holds both.
func (c cluster) warmMemory() float64 {
	return memoryPerBudget * (bufferBytes + c.topIndexes() + c.lastDay())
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
