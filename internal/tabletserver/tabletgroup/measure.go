package tabletgroup

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/observe/heat"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/split"
)

// totals is what the last period showed of the whole lane.
type totals struct {
	writesPerS, readsPerS float64
	throttled             int
	judging               bool // A tablet has become too busy, and its keys are being sampled.
	notes                 []string
	flooded               []ids.Table // Their writes are bulk work.
}

// maxObstacles bounds the notes about tablets that splitting cannot help.
const maxObstacles = 3

func (l *Lane) measure(elapsed time.Duration) {
	var t totals
	byTable := tableRates{}
	piece := l.advice.Load().pieceLoad()
	backlog, tablets := l.maintenance.Backlog(elapsed, l.totals.Load().throttled > 0)
	for h := range l.all() {
		h.Meter.EndPeriod(elapsed)
		rates, sum := h.Meter.Rates(), byTable[h.Table]
		byTable[h.Table] = split.Rates{WritesPerS: sum.WritesPerS + rates.WritesPerS, ReadsPerS: sum.ReadsPerS + rates.ReadsPerS}
		t.writesPerS += rates.WritesPerS
		t.readsPerS += rates.ReadsPerS
		judging, note := h.Meter.Watch(h.Keys, piece)
		if t.judging = t.judging || judging; note != "" && len(t.notes) < maxObstacles {
			t.notes = append(t.notes, note)
		}
		if l.maintenance.AdjustThrottle(&h.Tablet, backlog, tablets, elapsed) {
			t.throttled++
		}
	}
	if t.throttled > 0 {
		t.notes = append(t.notes, fmt.Sprintf(
			"compaction is %v behind, so writes to %d tablets are being slowed: add servers, or check the disks and `tern settings`",
			backlog.Lately.Round(time.Second), t.throttled))
	}
	t.flooded = byTable.flooded()
	l.totals.Store(&t)
}

// Load sums up the lane's tablets.
func (l *Lane) Load() wire.Load {
	// In this order, so that a flush which ends meanwhile shows either as running or by its debt.
	flushing, size := l.maintenance.Flushing(), l.Env.Memtables.Size()
	load, t := l.summarize().load, l.totals.Load()
	load.WritesPerS, load.ReadsPerS = t.writesPerS, t.readsPerS
	load.BufferBytes, load.UnflushedBytes, load.LogBytes = size.Memory, size.Written, l.Log.BytesAfter(l.flushedThrough())
	load.Flushing, load.MergedBytes = flushing, l.maintenance.MergedBytes()
	load.ReadCells, load.ReadMemtableCells = l.readCells.Load(), l.readMemtableCells.Load()
	return load
}

// note records how some background work went.
func (l *Lane) note(chore string, err error) {
	if l.ctx.Err() == nil {
		l.trouble.Report(l.Logger, chore, err)
	}
}

// Notes returns what a person should know about the lane.
func (l *Lane) Notes() []string { return slices.Concat(l.trouble.Notes(), l.totals.Load().notes) }

// Heat returns a sample of the tablets of some lanes, with their loads.
func Heat(lanes ...*Lane) []heat.Band {
	tables := layout{}
	for _, l := range lanes {
		maps.Copy(tables, *l.layout.Load())
	}
	var all []*held
	for _, table := range slices.Sorted(maps.Keys(tables)) {
		all = append(all, tables[table].tablets...)
	}
	loads := make([]float32, len(all))
	for i, h := range all {
		loads[i] = float32(h.Meter.Load())
		if loads[i] == 0 && h.Meter.Unused() < 2*split.Period {
			loads[i] = heat.Unmeasured
		}
	}
	return heat.Sample(loads, func(i int) []byte { return wire.CatalogKey(all[i].Table, all[i].Keys.Start) })
}

// Examine tells how a tablet is doing.
func (l *Lane) Examine(at *wire.Location) (*wire.Condition, error) {
	h := l.find(at)
	if h == nil {
		return nil, l.notServing()
	}
	return h.Condition(), nil
}
