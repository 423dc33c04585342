package replay

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/storage/wal"
)

// fleetLog returns a plan of 2,000 tablets, and the records of a log in which each of their devices has some readings.
func fleetLog(shape blocktest.Shape, readings uint64) (_ *Plan, records [][]byte, rows int) {
	const tablets, devicesEach, batchRows = 2000, 33, 1000
	var firstRows [][]byte
	for n := range readings {
		var turn [][]cell.Cell
		for device := range uint64(tablets * devicesEach) {
			turn = append(turn, shape(device, n))
			if n == 0 {
				firstRows = append(firstRows, turn[device][0].Row)
			}
		}
		slices.SortFunc(turn, func(a, b []cell.Cell) int { return cmp.Compare(a[0].Timestamp, b[0].Timestamp) })
		for batch := range slices.Chunk(turn, batchRows) {
			r := Record{Table: 5}
			records = append(records, blocktest.Block(slices.Concat(batch...)).Encode(r.AppendHeader(nil), block.Fast))
		}
		rows += len(turn)
	}
	slices.SortFunc(firstRows, slices.Compare)
	p := &Plan{Workers: make([]string, 1), Segments: make([]wal.Segment, 1), Assignments: make([]Assignment, tablets)}
	for i := range p.Assignments {
		p.Assignments[i].Table = 5
		if i > 0 {
			p.Assignments[i].Range.Start = firstRows[i*devicesEach]
			p.Assignments[i-1].Range.End = firstRows[i*devicesEach]
		}
	}
	return p, records, rows
}

// BenchmarkRecovery times the two halves of a recovery's work, on one core and with no I/O.
func BenchmarkRecovery(b *testing.B) {
	b.Run("tidy", func(b *testing.B) { benchmarkRecovery(b, blocktest.Fleet, 60) })
	b.Run("messy", func(b *testing.B) { benchmarkRecovery(b, blocktest.Messy, 15) })
	b.Run("noise", func(b *testing.B) { benchmarkRecovery(b, blocktest.Noise, 8) })
}

func benchmarkRecovery(b *testing.B, shape blocktest.Shape, readings uint64) {
	p, records, rows := fleetLog(shape, readings)
	w := NewWorker(b.Context(), Config{Cores: 1, Now: func() int64 { return now }})
	w.tasks[p.ID] = new(SplitTask) // So that sorters are used again.
	w.Read = func(_ context.Context, _ wal.Segment, each func(ids.Position, []byte) error) error {
		for i, r := range records {
			testkit.Check(b, each(ids.Position(i+1), r))
		}
		return nil
	}
	byTablet, bytes := make([]EditSet, len(p.Assignments)), int64(0)
	pieces, err := w.cut(b.Context(), p, 0, everyWorker)
	testkit.Check(b, err)
	for _, r := range pieces[0] {
		byTablet[r.Assignment].runs = append(byTablet[r.Assignment].runs, r)
		bytes += r.bytes()
	}
	run := func(half string, work func() error) {
		b.Run(half, func(b *testing.B) {
			for b.Loop() {
				testkit.Check(b, work())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
			b.ReportMetric(float64(bytes)/float64(rows), "B/row")
		})
	}
	run("split", func() error {
		_, err := w.cut(b.Context(), p, 0, everyWorker)
		return err
	})
	run("merge", func() (err error) {
		for i := 0; i < len(byTablet) && err == nil; i++ {
			var layers []mergeiter.Layer
			for _, cursor := range byTablet[i].Layers() {
				layers = append(layers, mergeiter.Layer{Cursor: cursor, Versions: true})
			}
			_, err = sstable.NewResident(mergeiter.New(b.Context(), layers, mergeiter.Options{KeepDeletes: true}), sstable.Layout{})
		}
		return err
	})
}
