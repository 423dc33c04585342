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

	fill        *load.Writes
	steps       []*step // Of the steady phase.
	idle        *load.Scans
	storedBytes int64
	tablets     int

	readBack int64
	alone    load.Summary
	zstd     fleet.Tally
	cold     *coldReport
	long     *longReport
	disturb  *disturbReport
}

const million = 1e6

func cpuBetween(from, to mark) figure { return figure(to.nodes.CPUSeconds - from.nodes.CPUSeconds) }

// report works the figures out. Those of a phase that did not run come to 0/0.
func (r *fleetRun) report() *fleetReport {
	const gib = 1 << 30
	rec, steady := &r.record, &step{rate: r.rate}
	if len(rec.steps) > 0 {
		steady = joinSteps(rec.steps)
	}
	fill, idle := cmp.Or(rec.fill, new(load.Writes)), cmp.Or(rec.idle, new(load.Scans))
	all := fleet.Tally{Readings: fill.Readings + steady.writes.Readings, Bytes: fill.Bytes + steady.writes.Bytes}
	out := &fleetReport{
		OK: true, Scenario: "fleet", Seed: r.seed, Devices: r.devices, Tablets: r.tablets, API: r.api, Messy: r.messy,
		ServerCPUs: r.rig.serverCPUs, ClientCPUs: r.rig.clientCPUs, Readings: all.Readings,

		FillS:            figure(fill.Elapsed.Seconds()),
		FillReadingsPerS: figure(fill.Readings) / figure(fill.Elapsed.Seconds()),
		steadyFigures:    steady.figures(),
		SettleS:          figure(rec.settled.at.Sub(rec.stopped.at).Seconds()),

		FillCPUSPerMillion:  cpuBetween(rec.began, rec.filled) * million / figure(fill.Readings),
		CPUSPerMillion:      cpuBetween(rec.filled, rec.settled) * million / figure(steady.writes.Readings),
		TotalCPUSPerMillion: cpuBetween(rec.began, rec.settled) * million / figure(all.Readings),

		DiskBytesPerByte:      positive(rec.settled.nodes.DiskBytes-rec.began.nodes.DiskBytes) / figure(all.Bytes),
		StoredBytesPerReading: positive(float64(rec.storedBytes)) / figure(all.Readings),
		PeakMemoryGiB:         figure(rec.settled.nodes.PeakBytes / gib),
		ClientPeakMemoryGiB:   figure(rec.settled.client.PeakBytes / gib),

		TabletsAtEnd: rec.tablets, Unbatched: r.unbatched, RowsReadBack: positive(float64(rec.readBack)),
		ZstdBytesPerReading: figure(rec.zstd.Bytes) / figure(rec.zstd.Readings),
		Cold:                rec.cold, Long: rec.long, Disturb: rec.disturb,
	}
	out.IdleScanP50, out.IdleScanP99, out.IdleScanP999, out.IdleScanWorst = millis(idle.Waits.Summary())
	out.LoneWriteP50, out.LoneWriteP99, _, _ = millis(rec.alone)
	if len(r.steps) > 0 || r.disturb != "" {
		for _, s := range rec.steps {
			out.Steps = append(out.Steps, s.figures())
		}
	}
	if rec.long != nil {
		rec.long.judge(out.DebtGrew)
		out.StoredBytesPerReading = unmeasured // Most have expired.
	}
	return out
}

func (s *step) figures() steadyFigures {
	var (
		writes, scans = &s.writes, &s.scans
		cpu           = cpuBetween(s.from, s.to)
		clientCPU     = figure(s.to.client.CPUSeconds - s.from.client.CPUSeconds)
		wall          = figure(max(writes.Elapsed, scans.Elapsed).Seconds())
	)
	out := steadyFigures{
		AskedPerS:    s.rate,
		SteadyS:      figure(writes.Elapsed.Seconds()),
		ReadingsPerS: figure(writes.Readings) / figure(writes.Elapsed.Seconds()),
		BytesPerS:    figure(writes.Bytes) / figure(writes.Elapsed.Seconds()),
		ScansPerS:    unmeasured,
		waitFigures:  newWaitFigures(&writes.Waits, &scans.Waits),

		SteadyCPUSPerMillion: cpu * million / figure(writes.Readings),
		ServerCores:          cpu / wall,
		ClientCPUSPerMillion: clientCPU * million / figure(writes.Readings),
		ClientCores:          clientCPU / wall,

		PeakDebtBytes: unmeasured, MaxFilesPerTablet: unmeasured, MaxFilesPerRead: unmeasured,
	}
	_, out.ClientLatenessP99, _, _ = millis(cmp.Or(scans.Lateness.Summary(), writes.Lateness.Summary()))
	if out.Scans > 0 {
		out.ScansPerS, out.MaxFilesPerRead = figure(out.Scans)/figure(scans.Elapsed.Seconds()), figure(scans.MostFiles)
	}
	if writes.Elapsed > 0 {
		out.KeptUp = new(!writes.Behind && !scans.Behind)
		out.LimitsHeld = new(*out.KeptUp && writes.Waits.Summary().P99 <= batchP99Limit && scans.Waits.Summary().P99 <= scanP99Limit)
		out.DebtGrew = debtGrew(s.backlog, writes.Bytes)
		var worst backlog
		for _, b := range s.backlog {
			worst.debtBytes, worst.mostFiles = max(worst.debtBytes, b.debtBytes), max(worst.mostFiles, b.mostFiles)
		}
		out.PeakDebtBytes, out.MaxFilesPerTablet = figure(worst.debtBytes), figure(worst.mostFiles)
	}
	return out
}

func newWaitFigures(batches, scans *load.Waits) waitFigures {
	b, s := batches.Summary(), scans.Summary()
	out := waitFigures{Batches: b.Count, Scans: s.Count}
	out.BatchP50, out.BatchP99, out.BatchP999, out.BatchWorst = millis(b)
	out.ScanP50, out.ScanP99, out.ScanP999, out.ScanWorst = millis(s)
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
