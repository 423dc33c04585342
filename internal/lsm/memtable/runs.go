package memtable

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/keys"
)

// A merge of packed runs decodes and encodes every cell once more, so it is put off. Most
// memtables are flushed without one.
const (
	// maxPackedRuns is how many runs there are when a merge is due for their number alone.
	maxPackedRuns = 32
	// openCostCells is how many cells could be merged for what it costs a read to open one more
	// run. A merge is due when reads have spent on opening runs as much as it will cost.
	openCostCells = 8
	// maxMergeBytes bounds the input of a merge, and so its time and its memory.
	maxMergeBytes = 64 << 20
)

// MergeDue reports whether MergeRuns has work to do.
func (m *Memtable) MergeDue() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	from, to := m.nextMerge()
	return from < to || m.readsHavePaid()
}

// nextMerge returns the runs that should be rewritten as one, which are packed[from:to].
func (m *Memtable) nextMerge() (from, to int) {
	if m.merging {
		return 0, 0
	}
	if n := m.runsToMerge(); n > 1 {
		return len(m.packed) - n, len(m.packed)
	}
	// One run is rewritten alone once point reads have spent on decoding large blocks what that will cost.
	repaidCells := int64(m.pointReads.Load()) * cellsPerRead
	for i, run := range slices.Backward(m.packed) {
		if run.Layout != sstable.ForPointReads && run.Cells <= repaidCells && m.suitPointReads(m.packed[i:i+1]) {
			return i, i + 1
		}
	}
	return 0, 0
}

// suitPointReads reports whether some runs should be rewritten in the layout for point reads.
// That needs room for their cells even if those do not compress at all.
func (m *Memtable) suitPointReads(runs []*sstable.Resident) bool {
	var bytes, cells, rows int64
	for _, run := range runs {
		bytes, cells, rows = bytes+run.CellBytes, cells+run.Cells, rows+run.Rows
	}
	return cells <= rows*wideRowCells && int64(m.pointReads.Load()) > int64(m.packedReads.Load())/2 && m.budget.hasRoomFor(bytes)
}

// runsToMerge returns how many of the newest packed runs should be merged.
func (m *Memtable) runsToMerge() int {
	var bytes, cells int64
	balanced, repaid := 0, 0
	reads := int64(m.packedReads.Load())
	for n := 1; n <= len(m.packed); n++ {
		run := m.packed[len(m.packed)-n]
		bytes += run.MemoryBytes()
		if bytes > maxMergeBytes {
			break
		}
		// A run joins only as many cells as it has, so that each is rewritten few times.
		if n <= 2 || balanced == n-1 && run.Cells <= cells {
			balanced = n
		}
		cells += run.Cells
		if reads*int64(n-1)*openCostCells >= cells {
			repaid = n
		}
	}
	if len(m.packed) >= maxPackedRuns {
		return max(balanced, repaid)
	}
	return repaid
}

// MergeRuns rewrites one or more packed runs as one, if that is due, and likewise the runs of entries. Otherwise it is like Pack.
func (m *Memtable) MergeRuns(ctx context.Context, fine bool) error {
	m.mu.Lock()
	if m.readsHavePaid() {
		m.reindex(mergeAll)
		m.runReads.Store(0)
	}
	from, to := m.nextMerge()
	if from == to {
		m.mu.Unlock()
		return nil
	}
	m.merging = true
	inputs := m.packed[from:to]
	layout := sstable.Layout{Fine: fine}
	if len(inputs) == 1 || m.suitPointReads(inputs) {
		layout = sstable.ForPointReads
	}
	m.mu.Unlock()

	run, err := m.writeRun(ctx, appendPacked(nil, inputs, keys.Range{}, sstable.ScanOptions{}), layout)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.merging = false
	if err != nil {
		return err
	}
	m.replacePacked(from, to, run)
	m.packedReads.Store(0)
	m.pointReads.Store(0)
	return nil
}

// replacePacked puts a run, unless it is nil, in the place of packed[from:to].
func (m *Memtable) replacePacked(from, to int, run *sstable.Resident) {
	var output []*sstable.Resident
	if run != nil {
		output = append(output, run)
	}
	m.packed = slices.Concat(m.packed[:from], output, m.packed[to:])
	m.packedBytes = 0
	for _, run := range m.packed {
		m.packedBytes += run.MemoryBytes()
	}
	m.account(0)
}

func appendPacked(layers []mergeiter.Layer, runs []*sstable.Resident, r keys.Range, o sstable.ScanOptions) []mergeiter.Layer {
	for _, run := range runs {
		if !run.Excludes(r) {
			layers = append(layers, mergeiter.Layer{Cursor: run.Scan(r, o), Versions: run.Versions})
		}
	}
	return layers
}
