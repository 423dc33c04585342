package bench

import (
	"cmp"
	"time"

	"github.com/terntables/tern/internal/bench/fleet"
	"github.com/terntables/tern/internal/bench/load"
	"github.com/terntables/tern/internal/bench/meter"
)

// mark is the state of the meters between two phases.
type mark struct {
	at            time.Time
	nodes, client meter.Usage
}

// fleetRecord is what a run saw. A phase that did not run leaves nil.
type fleetRecord struct {
	began, filled, stopped, settled mark

	fill, steady        *load.Writes
	scans, probes, idle *load.Scans
	backlog             []backlog // Through the steady phase.
	storedBytes         int64
}

// report works the figures out. Those of a phase that did not run come to 0/0.
func (r *fleetRun) report() *fleetReport {
	const gib, million = 1 << 30, 1e6
	var (
		rec          = &r.record
		fill, steady = cmp.Or(rec.fill, new(load.Writes)), cmp.Or(rec.steady, new(load.Writes))
		scans, idle  = cmp.Or(rec.scans, new(load.Scans)), cmp.Or(rec.idle, new(load.Scans))
		all          = fleet.Tally{Readings: fill.Readings + steady.Readings, Bytes: fill.Bytes + steady.Bytes}
		cpu          = func(from, to mark) figure { return figure(to.nodes.CPUSeconds - from.nodes.CPUSeconds) }
		clientCPU    = figure(rec.stopped.client.CPUSeconds - rec.filled.client.CPUSeconds)
		seconds      = func(d time.Duration) figure { return figure(d.Seconds()) }
		steadyWall   = seconds(max(steady.Elapsed, scans.Elapsed))
	)
	out := &fleetReport{
		OK: true, Scenario: "fleet", Seed: r.seed, Devices: r.devices, Tablets: r.tablets, API: r.api, Messy: r.messy,
		ServerCPUs: r.rig.serverCPUs, ClientCPUs: r.rig.clientCPUs, AskedPerS: r.rate, Readings: all.Readings,

		FillS:            seconds(fill.Elapsed),
		FillReadingsPerS: figure(fill.Readings) / seconds(fill.Elapsed),
		SteadyS:          seconds(steady.Elapsed),
		ReadingsPerS:     figure(steady.Readings) / seconds(steady.Elapsed),
		BytesPerS:        figure(steady.Bytes) / seconds(steady.Elapsed),
		ScansPerS:        figure(scans.Waits.Summary().Count) / seconds(scans.Elapsed),
		SettleS:          seconds(rec.settled.at.Sub(rec.stopped.at)),

		FillCPUSPerMillion:   cpu(rec.began, rec.filled) * million / figure(fill.Readings),
		SteadyCPUSPerMillion: cpu(rec.filled, rec.stopped) * million / figure(steady.Readings),
		CPUSPerMillion:       cpu(rec.filled, rec.settled) * million / figure(steady.Readings),
		TotalCPUSPerMillion:  cpu(rec.began, rec.settled) * million / figure(all.Readings),
		ServerCores:          cpu(rec.filled, rec.stopped) / steadyWall,
		ClientCPUSPerMillion: clientCPU * million / figure(steady.Readings),
		ClientCores:          clientCPU / steadyWall,

		DiskBytesPerByte:      positive(rec.settled.nodes.DiskBytes-rec.began.nodes.DiskBytes) / figure(all.Bytes),
		StoredBytesPerReading: positive(float64(rec.storedBytes)) / figure(all.Readings),
		PeakMemoryGiB:         figure(rec.settled.nodes.PeakBytes / gib),
		ClientPeakMemoryGiB:   figure(rec.settled.client.PeakBytes / gib),

		PeakDebtBytes: unmeasured, MaxFilesPerTablet: unmeasured, MaxFilesPerRead: unmeasured,
	}
	batchWaits, scanWaits := steady.Waits.Summary(), scans.Waits.Summary()
	out.BatchP50, out.BatchP99, out.BatchP999, out.BatchWorst = millis(batchWaits)
	out.ScanP50, out.ScanP99, out.ScanP999, out.ScanWorst = millis(scanWaits)
	out.IdleScanP50, out.IdleScanP99, out.IdleScanP999, out.IdleScanWorst = millis(idle.Waits.Summary())
	_, out.ClientLatenessP99, _, _ = millis(cmp.Or(scans.Lateness.Summary(), steady.Lateness.Summary()))
	if told := cmp.Or(rec.probes, rec.scans); told != nil {
		out.MaxFilesPerRead = figure(told.MostFiles)
	}
	if rec.steady != nil {
		out.KeptUp = new(!steady.Behind && !scans.Behind)
		out.LimitsHeld = new(*out.KeptUp && batchWaits.P99 <= batchP99Limit && scanWaits.P99 <= scanP99Limit)
		out.DebtGrew = debtGrew(rec.backlog, steady.Bytes)
		var worst backlog
		for _, b := range rec.backlog {
			worst.debtBytes, worst.mostFiles = max(worst.debtBytes, b.debtBytes), max(worst.mostFiles, b.mostFiles)
		}
		out.PeakDebtBytes, out.MaxFilesPerTablet = figure(worst.debtBytes), figure(worst.mostFiles)
	}
	return out
}

// positive takes zero for a counter that does not count, as that of disk bytes
// does not on a file system in memory.
func positive(count float64) figure {
	if count > 0 {
		return figure(count)
	}
	return unmeasured
}
