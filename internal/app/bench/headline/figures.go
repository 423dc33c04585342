package headline

import (
	"cmp"
	"slices"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/model/cell"
)

// mark is the state of the meters between two phases.
type mark struct {
	at            time.Time
	nodes, client meter.Usage
	stolen        float64
}

// record is what a run saw. A phase that did not run leaves nil.
type record struct {
	began, filled, stopped, settled, flushed mark

	fill        *load.Writes
	steps       []*step // Of the steady phase.
	idle        *load.Scans
	storedBytes int64
	tablets     int

	readBack   int64
	chattyRows int64
	alone      load.Summary
	zstd       fleet.Tally
	cold       *coldReport
	long       *longReport
	disturb    *disturbReport
	stream     *streamReport
}

const million = 1e6

func cpuBetween(from, to mark) report.Figure {
	return report.Figure(to.nodes.CPUSeconds - from.nodes.CPUSeconds)
}

// result works the figures out. Those of a phase that did not run come to 0/0.
func (r *run) result() *result {
	const gib = 1 << 30
	rec, steady := &r.record, &step{rate: r.rate}
	if len(rec.steps) > 0 {
		steady = joinSteps(rec.steps)
	}
	fill, idle := cmp.Or(rec.fill, new(load.Writes)), cmp.Or(rec.idle, new(load.Scans))
	all := fleet.Tally{Readings: fill.Readings + steady.writes.Readings, Bytes: fill.Bytes + steady.writes.Bytes}
	out := &result{
		OK: true, Scenario: "fleet", Seed: r.Seed, Devices: r.devices, Tablets: r.tablets, API: r.api, Messy: r.messy,
		ServerCPUs: r.rig.ServerCPUs, ClientCPUs: r.rig.ClientCPUs, Readings: all.Readings,

		FillS:            report.Seconds(fill.Elapsed),
		FillReadingsPerS: report.Figure(fill.Readings) / report.Seconds(fill.Elapsed),
		steadyFigures:    steady.figures(),
		SettleS:          report.Seconds(rec.settled.at.Sub(rec.stopped.at)),

		FillCPUSPerMillion:  cpuBetween(rec.began, rec.filled) * million / report.Figure(fill.Readings),
		CPUSPerMillion:      cpuBetween(rec.filled, rec.settled) * million / report.Figure(steady.writes.Readings),
		TotalCPUSPerMillion: cpuBetween(rec.began, rec.settled) * million / report.Figure(all.Readings),

		DiskBytesPerByte:        positive(rec.settled.nodes.DiskBytes-rec.began.nodes.DiskBytes) / report.Figure(all.Bytes),
		FlushedDiskBytesPerByte: positive(rec.flushed.nodes.DiskBytes-rec.began.nodes.DiskBytes) / report.Figure(all.Bytes),
		StoredBytesPerReading:   positive(float64(rec.storedBytes)) / report.Figure(all.Readings),
		PeakMemoryGiB:           report.Figure(rec.settled.nodes.PeakBytes / gib),
		ClientPeakMemoryGiB:     report.Figure(rec.settled.client.PeakBytes / gib),

		MemtableScanShare:       memtableShare(steady.backlog),
		MemtableBytesPerReading: r.memtableBytesPerReading(steady.backlog),

		TabletsAtEnd: rec.tablets, Unbatched: r.unbatched, RowsReadBack: positive(float64(rec.readBack)),
		ChattyRowsReadBack:  rec.chattyRows,
		ZstdBytesPerReading: report.Figure(rec.zstd.Bytes) / report.Figure(rec.zstd.Readings),
		Cold:                rec.cold, Long: rec.long, Disturb: rec.disturb, Stream: rec.stream,
	}
	out.IdleScanP50, out.IdleScanP99, out.IdleScanP999, out.IdleScanWorst = report.Percentiles(idle.Waits.Summary())
	out.LoneWriteP50, out.LoneWriteP99, _, _ = report.Percentiles(rec.alone)
	if len(r.steps) > 0 || r.disturb != "" {
		for _, s := range rec.steps {
			out.Steps = append(out.Steps, s.figures())
		}
	}
	if rec.long != nil {
		rec.long.judge(out.DebtGrew)
		out.StoredBytesPerReading = report.Unmeasured // Most have expired.
	}
	return out
}

func (s *step) figures() steadyFigures {
	var (
		writes, scans = &s.writes, &s.scans
		cpu           = cpuBetween(s.from, s.to)
		clientCPU     = report.Figure(s.to.client.CPUSeconds - s.from.client.CPUSeconds)
		wall          = report.Seconds(max(writes.Elapsed, scans.Elapsed))
	)
	out := steadyFigures{
		AskedPerS:    s.rate,
		SteadyS:      report.Seconds(writes.Elapsed),
		ReadingsPerS: report.Figure(writes.Readings) / report.Seconds(writes.Elapsed),
		BytesPerS:    report.Figure(writes.Bytes) / report.Seconds(writes.Elapsed),
		ScansPerS:    report.Unmeasured,
		Waits:        report.NewWaits(&writes.Waits, &scans.Waits),

		SteadyCPUSPerMillion: cpu * million / report.Figure(writes.Readings),
		ServerCores:          cpu / wall,
		ClientCPUSPerMillion: clientCPU * million / report.Figure(writes.Readings),
		ClientCores:          clientCPU / wall,
		StolenCores:          report.Figure(s.to.stolen-s.from.stolen) / wall,
		SlowestCall:          1000 * positive(max(writes.Waits.SlowestCall(), scans.Waits.SlowestCall()).Seconds()),

		SyncsPerS: positive(s.syncs.Count()) / wall,
		SyncMean:  1000 * report.Figure(s.syncs.Mean()),
		SyncP99:   1000 * report.Figure(s.syncs.Within(0.99)),
		SyncWorst: 1000 * report.Figure(s.syncs.Within(1)),

		PeakDebtBytes: report.Unmeasured, MaxFilesPerTablet: report.Unmeasured, MaxFilesPerRead: report.Unmeasured,
	}
	_, out.ClientLatenessP99, _, _ = report.Percentiles(cmp.Or(scans.Lateness.Summary(), writes.Lateness.Summary()))
	if out.Scans > 0 {
		out.ScansPerS, out.MaxFilesPerRead = report.Figure(out.Scans)/report.Seconds(scans.Elapsed), report.Figure(scans.MostFiles)
	}
	if writes.Elapsed > 0 {
		out.KeptUp = new(!writes.Behind && !scans.Behind)
		out.LimitsHeld = new(*out.KeptUp && writes.Waits.Summary().P99 <= batchP99Limit && scans.Waits.Summary().P99 <= scanP99Limit)
		out.DebtGrew = debtGrew(s.backlog, writes.Bytes)
		var worst scenario.Backlog
		for _, b := range s.backlog {
			worst.DebtBytes, worst.MostFiles = max(worst.DebtBytes, b.DebtBytes), max(worst.MostFiles, b.MostFiles)
		}
		out.PeakDebtBytes, out.MaxFilesPerTablet = report.Figure(worst.DebtBytes), report.Figure(worst.MostFiles)
	}
	return out
}

// memtableShare returns the share of the cells read between the first and the last
// sample that came from memtables.
func memtableShare(samples []scenario.Backlog) report.Figure {
	if len(samples) == 0 {
		return report.Unmeasured
	}
	first, last := samples[0], samples[len(samples)-1]
	return report.Figure(last.ReadMemtableCells-first.ReadMemtableCells) / positive(float64(last.ReadCells-first.ReadCells))
}

// memtableBytesPerReading divides the memtables' memory by the readings in them, over all samples.
// The servers report uncompressed bytes, and one reading's tell how many readings that makes.
func (r *run) memtableBytesPerReading(samples []scenario.Backlog) report.Figure {
	var memory, buffered, each float64
	for _, b := range samples {
		memory += float64(b.MemtableBytes)
		buffered += float64(b.UnflushedBytes)
	}
	if buffered == 0 {
		return report.Unmeasured
	}
	row := fleet.NewRow(r.shape)
	r.shape.Fill(row, r.fleet.Device(r.devices-1), fleet.DayRows)
	for i, qualifier := range r.shape.Columns() {
		c := cell.Cell{Row: row.Key, Family: []byte(fleet.Family), Qualifier: []byte(qualifier), Value: row.Values[i]}
		each += float64(c.Size() + memtable.CellOverheadBytes)
	}
	return report.Figure(memory / (buffered / each))
}

// positive takes zero for a counter that does not count, as that of disk bytes
// does not on a file system in memory.
func positive(count float64) report.Figure {
	if count > 0 {
		return report.Figure(count)
	}
	return report.Unmeasured
}

// debtGrew reports whether merging fell behind while some bytes were ingested,
// or nil if there are too few samples to say.
//
// Debt is a saw-tooth even in health, so its peaks say nothing. What counts is
// whether it still comes down: its low point in the last third of the time is
// compared with its low point before.
func debtGrew(samples []scenario.Backlog, ingested int64) *bool {
	const tolerance = 100 // A rise below this fraction of the last third's bytes is noise.
	third := len(samples) / 3
	if third == 0 {
		return nil
	}
	lowest := func(samples []scenario.Backlog) int64 {
		return slices.MinFunc(samples, func(a, b scenario.Backlog) int { return cmp.Compare(a.DebtBytes, b.DebtBytes) }).DebtBytes
	}
	rise := lowest(samples[len(samples)-third:]) - lowest(samples[:len(samples)-third])
	return new(rise > ingested/3/tolerance)
}
