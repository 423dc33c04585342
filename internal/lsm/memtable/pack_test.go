package memtable

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// reading returns the nth reading of a device: a key of 16 bytes, and 80 bytes of which 13 are random.
func reading(device, n int) cell.Cell {
	value := make([]byte, 0, 80)
	for field := range 9 {
		value = binary.LittleEndian.AppendUint64(value, mix(device+field)>>40+uint64(n*field)+mix(n*9+field)&15)
	}
	value = binary.LittleEndian.AppendUint64(value, mix(device<<32+n))
	at := 1_800_000_000_000 + n*20_000 + device
	return put(words(uint64(device), uint64(at)), int64(at)*1000, value)
}

func puts(cells []cell.Cell) []cell.Cell {
	return slices.DeleteFunc(cells, func(c cell.Cell) bool { return c.Kind != cell.Put })
}

func FuzzPackingChangesNoAnswer(f *testing.F) {
	const pointReadsFrom = 10 // With later seeds, some runs are rewritten for point reads.
	for seed := range uint64(pointReadsFrom + 4) {
		f.Add(seed)
	}
	names := slices.Sorted(maps.Keys(shapes))
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		key, rows := shapes[names[seed%uint64(len(names))]], []int{2, 100, 5000}[seed%3]
		w := writer{Memtable: New(nil, new(Budget))}
		var written []cell.Cell
		ends := []int{0} // How much had been written at each position.
		var durable ids.Position
		var checkEarlier func()
		merged := false
		for range 400 {
			var record []cell.Cell
			for range 1 + rng.IntN(8) {
				record = append(record, randomWrite(rng, key(rng.IntN(rows)))...)
			}
			var b block.Block
			var all []int32
			for i := range record {
				b.Add(&record[i])
				all = append(all, int32(i))
			}
			w.pos++
			w.Append(w.pos, durable, &b, all)
			written = append(written, record...)
			ends = append(ends, len(written))

			if rng.IntN(3) == 0 {
				durable += ids.Position(rng.IntN(int(w.pos-durable) + 1))
			}
			switch rng.IntN(8) {
			case 0, 1:
				if seed >= pointReadsFrom && w.pos%3 == 0 {
					w.budget.Limit = 1 << 40
					w.Settle(durable)
					w.pointReads.Add(1000)
					if err := w.MergeRuns(t.Context(), false); err != nil {
						t.Fatal(err)
					}
				}
				before := w.packed
				w.pack(durable)
				merged = merged || len(before) > 0 && !slices.Contains(w.packed, before[len(before)-1])
			case 2:
				w.Tidy(durable)
			case 3:
				for range maxTailReads {
					w.Snapshot(durable)
				}
				w.BeforeRead()
			}
			if rng.IntN(15) > 0 {
				continue
			}
			upTo := durable + ids.Position(rng.IntN(int(w.pos-durable)+1))
			s, row, reverse := w.Snapshot(upTo), key(rng.IntN(rows)), rng.IntN(2) == 0
			r := []keys.Range{{}, {Start: row}, keys.Single(row)}[rng.IntN(3)]
			want := puts(sifted(written[:ends[upTo]], r, reverse))
			check := func() {
				if got := puts(read(s, r, reverse)); !slices.EqualFunc(got, want, blocktest.Equal) {
					t.Fatalf("scanning %v (reverse %v) up to %d: got %d cells, want %d, or they differ", r, reverse, upTo, len(got), len(want))
				}
			}
			check()
			if checkEarlier != nil {
				checkEarlier()
			}
			checkEarlier = check
		}
		if !merged {
			t.Fatal("no packed runs were merged")
		}
	})
}

func TestEachSnapshotHasExactlyItsRecordsWhileOthersPack(t *testing.T) {
	const records = 20_000
	m := New(nil, new(Budget))
	var durable atomic.Int64
	var running sync.WaitGroup
	repeat := func(work func()) {
		running.Go(func() {
			for durable.Load() < records && !t.Failed() {
				work()
				runtime.Gosched()
			}
		})
	}
	for range 2 {
		repeat(func() { (&writer{Memtable: m}).pack(ids.Position(durable.Load())) })
	}
	repeat(func() { m.Tidy(ids.Position(durable.Load())) })
	repeat(func() {
		m.BeforeRead()
		least := durable.Load()
		s := m.Snapshot(ids.Position(least))
		most := durable.Load()
		got := read(s, keys.Range{}, false)
		s.Close()
		n := int64(len(got))
		if n < least || n > most || slices.ContainsFunc(got, func(c cell.Cell) bool { return c.Timestamp > n }) {
			t.Errorf("with %d to %d records durable, a snapshot has %d, or not the first ones", least, most, n)
		}
	})
	for pos := range int64(records + 2) {
		var b block.Block
		b.Add(new(put(shapes["text"](int(pos)), pos+1, nil)))
		m.Append(ids.Position(pos+1), ids.Position(durable.Load()), &b, []int32{0})
		durable.Store(max(pos-1, 0))
	}
	running.Wait()
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestReadingsOfManyTabletsTake40BytesAndTheBudgetKnows(t *testing.T) {
	// A tenth of a server with 2,000 tablets and 1 GiB, when it is a third full.
	const tablets, devicesEach, readingsEach = 200, 11, 500
	for name, limit := range map[string]int64{"packed": 1 << 30 / 10, "unpacked": 0} {
		before := liveHeap()
		budget := &Budget{Limit: limit}
		writers := make([]writer, tablets)
		for i := range writers {
			writers[i].Memtable = New(nil, budget)
		}
		for n := range readingsEach {
			for device := range tablets * devicesEach {
				writers[device/devicesEach].write(reading(device, n))
			}
		}
		held, counted := liveHeap()-before, budget.Size().Memory
		each := held / (tablets * devicesEach * readingsEach)
		t.Logf("%s: %d bytes held, %d counted, %d for each reading", name, held, counted, each)
		if held > counted*103/100 || held < counted*97/100 {
			t.Errorf("%s: the memtables hold %d bytes, and the budget counts %d", name, held, counted)
		}
		if limit > 0 && each > 40 {
			t.Errorf("a reading takes %d bytes", each)
		}
		for i := range writers {
			writers[i].Release()
		}
		if budget.Size() != (Size{}) {
			t.Errorf("%s: with all released, the budget counts %+v", name, budget.Size())
		}
	}
}

func TestPackingIsLeftOutWhereItWouldNotPay(t *testing.T) {
	noise := func(size int) []byte {
		value := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", testkit.Dice.Int()))).Read(value)
		return value
	}
	for name, write := range map[string]func(w *writer, i int){
		"half noise":   func(w *writer, i int) { w.write(put(words(mix(i), 0), 1, append(noise(500), make([]byte, 500)...))) },
		"large values": func(w *writer, i int) { w.write(put(words(mix(i), 0), 1, make([]byte, largeCellBytes))) },
		"often read": func(w *writer, i int) {
			w.write(reading(i%10, i/10))
			if s := w.Snapshot(w.pos); i%10 == 0 {
				mergeiter.New(t.Context(), s.AppendLayers(nil, keys.Single([]byte("row")), sstable.ScanOptions{}), mergeiter.Options{}).Close()
			}
		},
	} {
		const rows = 2000
		w := writer{Memtable: New(nil, &Budget{Limit: 256 << 10})}
		for i := range rows {
			write(&w, i)
		}
		if got := read(w.Snapshot(w.pos), keys.Range{}, false); len(w.packed) > 0 || len(got) != rows {
			t.Errorf("%s: there are %d packed runs, and %d rows", name, len(w.packed), len(got))
		}
	}
}

func TestLongScansMakePackingDue(t *testing.T) {
	w := writer{Memtable: New(nil, new(Budget))}
	for i := range 2000 {
		w.write(reading(i%10, i/10))
	}
	scan := func(r keys.Range, times int) {
		for range times {
			s := w.Snapshot(w.pos)
			cells := mergeiter.New(t.Context(), s.AppendLayers(nil, r, sstable.ScanOptions{}), mergeiter.Options{})
			for _, err := range block.Spans(cells) {
				if err != nil {
					t.Fatal(err)
				}
			}
			cells.Close()
		}
	}
	scan(keys.Range{Start: reading(0, 0).Row, End: reading(0, shortScanCells).Row}, 1000)
	if w.PackDue() {
		t.Fatal("short scans made packing due")
	}
	scan(keys.Range{}, 10)
	if !w.PackDue() {
		t.Fatal("long scans did not make packing due")
	}
	w.pack(w.pos)
	scan(keys.Range{}, 10)
	if w.PackDue() {
		t.Fatal("scans of a packed run made packing due")
	}
}

func TestReadsOfAWideRowCountAsScans(t *testing.T) {
	w, row := writer{Memtable: New(nil, &Budget{Limit: 1 << 30})}, []byte("a day")
	for i := range 8 * wideRowCells {
		w.write(put(row, int64(i), []byte("value")))
	}
	get := func() {
		for range 100 {
			s := w.Snapshot(w.pos)
			cells := mergeiter.New(t.Context(), s.AppendLayers(nil, keys.Single(row), sstable.ScanOptions{}), mergeiter.Options{})
			for _, err := range block.Spans(cells) {
				if err != nil {
					t.Fatal(err)
				}
			}
			cells.Close()
		}
	}
	if get(); !w.PackDue() {
		t.Fatal("they did not make packing due")
	}
	w.pack(w.pos)
	if get(); w.MergeDue() {
		t.Fatal("the row is to be rewritten in blocks for point reads")
	}
}

func TestPackedRunsAreMergedWhenManyOrOftenRead(t *testing.T) {
	w := writer{Memtable: New(nil, new(Budget))}
	written := 0
	addRun := func() {
		for range 100 {
			w.write(reading(written%10, written/10))
			written++
		}
		w.pack(w.pos)
	}
	for range maxPackedRuns - 1 {
		addRun()
	}
	if len(w.packed) != maxPackedRuns-1 {
		t.Fatalf("with no reads, %d runs were merged into %d", maxPackedRuns-1, len(w.packed))
	}
	for range 3 * maxPackedRuns {
		addRun()
		if len(w.packed) >= maxPackedRuns {
			t.Fatalf("there are %d runs", len(w.packed))
		}
	}
	for range written / openCostCells {
		read(w.Snapshot(w.pos), keys.Single(reading(0, 0).Row), false)
	}
	w.pack(w.pos)
	if got := read(w.Snapshot(w.pos), keys.Range{}, false); len(w.packed) != 1 || len(got) != written {
		t.Fatalf("after many reads there are %d runs, with %d cells of %d", len(w.packed), len(got), written)
	}
}

func TestPointReadsGetSmallBlocksIfTheyAreMostReadsAndThereIsRoom(t *testing.T) {
	const rows, reads = 4000, 4 * 4000 / cellsPerRead
	for name, c := range map[string]struct {
		runs, pointReads, scans int
		limit                   int64
		small                   bool
	}{
		"one run":      {runs: 1, pointReads: reads, limit: 1 << 30, small: true},
		"many runs":    {runs: 20, pointReads: reads, limit: 1 << 30, small: true},
		"few reads":    {runs: 1, pointReads: rows/cellsPerRead - 1, limit: 1 << 30},
		"mostly scans": {runs: 20, pointReads: reads, scans: 2, limit: 1 << 30},
		"no room":      {runs: 1, pointReads: reads, limit: 800 << 10},
	} {
		w := writer{Memtable: New(nil, new(Budget))}
		var written []cell.Cell
		for i := range rows {
			written = append(written, reading(i%10, i/10))
			w.write(written[i])
			if (i+1)%(rows/c.runs) == 0 {
				w.pack(w.pos)
			}
		}
		w.budget.Limit = c.limit
		for i := range c.pointReads {
			for range c.scans {
				read(w.Snapshot(w.pos), keys.Prefix(written[i].Row), false)
			}
			got := read(w.Snapshot(w.pos), keys.Single(written[i].Row), false)
			if len(got) != 1 || !blocktest.Equal(got[0], written[i]) {
				t.Fatalf("%s: read %d gave %v", name, i, got)
			}
			if w.MergeDue() {
				w.pack(w.pos)
			}
		}
		largest := 0
		for _, run := range w.packed {
			cursor := run.Scan(keys.Range{}, sstable.ScanOptions{})
			for span, err := range block.Spans(cursor) {
				if err != nil {
					t.Fatal(err)
				}
				largest = max(largest, span.Block.Size())
			}
			cursor.Close()
		}
		if small := largest < 8<<10; small != c.small || w.MergeDue() {
			t.Errorf("%s: the largest block has %d bytes, and a merge is due: %v", name, largest, w.MergeDue())
		}
		if !slices.EqualFunc(read(w.Snapshot(w.pos), keys.Range{}, false), blocktest.Sort(written), blocktest.Equal) {
			t.Errorf("%s: the cells have changed", name)
		}
	}
}

func TestASnapshotKnowsWhatItHoldsOutsideTheBudget(t *testing.T) {
	budget := new(Budget)
	w := writer{Memtable: New(nil, budget)}
	for n := range 1000 {
		w.write(reading(1, n))
	}
	s := w.Snapshot(w.pos)
	defer s.Close()
	unpacked := budget.Size().Memory
	testkit.Equal(t, "the outdated memory at first", s.OutdatedMemory(), 0)
	w.pack(w.pos)
	packed := budget.Size().Memory
	testkit.Equal(t, "that after packing", s.OutdatedMemory(), unpacked)
	freed := budget.Freed()
	w.Release()
	testkit.Equal(t, "that after a flush", s.OutdatedMemory(), unpacked+packed)
	testkit.Equal(t, "what the flush has freed", budget.Freed()-freed, packed)
}
