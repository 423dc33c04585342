package memtable

import (
	"context"
	"math"
	"math/rand/v2"
	"sort"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// A read of a packed run decodes a whole block. So a memtable stays unpacked while
	// it has more than one read for every cellsPerRead cells that are written.
	cellsPerRead = 64
	// Packing costs about as much as a compaction, and saves some only by making flushes
	// larger. So it stops if the runs are not this many times smaller than what was written.
	leastShrinkage = 3
	// Cells of largeCellBytes stay unpacked too: they would get a block each.
	largeCellBytes = 16 << 10

	// A scan that takes more than shortScanCells from the unpacked cells would have had
	// them far cheaper from a packed run, whose blocks go to the client as they are. Packing
	// is due when such scans have copied as much as it will, plus runCostBytes.
	shortScanCells = 32
	runCostBytes   = 512 << 10
	// A read of over wideRowCells from one row, such as a bucket of time, counts as a scan.
	wideRowCells = 256
)

// versionLimits returns rules under which nothing is too old, so only limits on versions apply.
func versionLimits(families schema.Families) mergeiter.Rules {
	const longAgo = math.MinInt64 / 2
	return mergeiter.Rules{Families: families, Horizon: longAgo, RankedHorizon: longAgo}
}

// newJitter returns a factor for the size at which a memtable packs. Without it,
// thousands of tablets that are written alike would all pack at the same moment.
func newJitter() float32 { return 0.5 + rand.Float32() }

// PackDue reports whether Pack is worth its cost.
func (m *Memtable) PackDue() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.dueForSize() || m.scanned.Load() > runCostBytes+m.unpackedBytes()
}

func (m *Memtable) dueForSize() bool {
	unpacked := m.unpackedBytes()
	if m.budget.PackBytes > 0 {
		return unpacked >= m.budget.PackBytes
	}
	if m.budget.Limit == 0 || float32(unpacked) < m.jitter*float32(m.budget.packAbove(m.packedBytes)) {
		return false
	}
	cells := int64(m.unpackedCells)
	return !m.packsPoorly && unpacked < cells*largeCellBytes && m.reads.Load()*cellsPerRead <= cells
}

// Pack turns the records that Tidy or Settle was told are durable into a packed run. It holds up
// no reader or writer, and does nothing while another caller is packing or sorting. Fine is as
// for sstable.Writer. After an error the memtable is as good as before.
func (m *Memtable) Pack(ctx context.Context, fine bool) error {
	m.mu.Lock()
	if m.tidying || m.startOf(0) == 0 {
		m.mu.Unlock()
		return nil
	}
	m.tidying = true
	s := Snapshot{index: m.index, limit: m.startOf(0)}
	written, forSize := m.size.Written, m.budget.PackBytes == 0 && m.dueForSize()
	m.mu.Unlock()

	run, err := m.writeRun(ctx, []mergeiter.Layer{{Cursor: s.scanUnpacked(keys.Range{}, false, nil), Versions: true}}, sstable.Layout{Fine: fine})
	laterRuns := s.runsFrom(s.limit)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.tidying = false
	if err != nil {
		return err
	}
	if forSize && run != nil && m.packedBytes+run.MemoryBytes() > written/leastShrinkage {
		m.packsPoorly = true // The run is dropped too, since unpacked cells are quicker to read.
		return nil
	}
	m.replaceRuns(laterRuns)
	m.dropBefore(s.limit)
	m.replacePacked(len(m.packed), len(m.packed), run)
	m.jitter = newJitter()
	m.reads.Store(0)
	m.packedReads.Store(0)
	m.pointReads.Store(0)
	m.runReads.Store(0)
	m.scanned.Store(0)
	return nil
}

func (m *Memtable) writeRun(ctx context.Context, layers []mergeiter.Layer, layout sstable.Layout) (*sstable.Resident, error) {
	cells := mergeiter.New(ctx, layers, mergeiter.Options{Rules: versionLimits(m.families), KeepDeletes: true})
	if m.budget.GiveWay != nil {
		return sstable.NewResident(&givingWay{Cursor: cells, giveWay: m.budget.GiveWay}, layout)
	}
	return sstable.NewResident(cells, layout)
}

// stintCells take a few hundred microseconds to pack.
const stintCells = 1024

type givingWay struct {
	block.Cursor
	giveWay func()
	cells   int
}

func (c *givingWay) Next() (block.Span, error) {
	if c.cells >= stintCells {
		c.cells = 0
		c.giveWay()
	}
	span, err := c.Cursor.Next()
	c.cells += span.To - span.From
	return span, err
}

// runsFrom returns copies of the runs, with only the entries of the cells from an address on.
func (x *index) runsFrom(from address) (runs [][]entry) {
	for _, run := range x.runs {
		var kept []entry
		for _, e := range run {
			if e.address() >= from {
				kept = append(kept, e)
			}
		}
		if len(kept) > 0 {
			runs = append(runs, kept)
		}
	}
	return runs
}

// dropBefore forgets the unpacked cells before the start of a record, and renumbers
// the others. The runs must hold only those others, and no snapshot may share them.
func (m *Memtable) dropBefore(start address) {
	later := sort.Search(len(m.tail), func(i int) bool { return m.tail[i].address() >= start })
	m.replaceTail(m.tail[later:], 0)
	m.marks = append(m.fewMarks[:0], m.marks...)

	chunks := m.chunks
	shift := m.dropChunksBefore(start)
	if m.unshared() {
		for _, chunk := range chunks[:len(chunks)-len(m.chunks)] {
			chunkPool.put(chunk)
		}
	}
	for i := range m.marks {
		m.marks[i].start -= shift
	}
	m.tailCells = 0
	for i := range m.tail {
		m.tail[i].ref -= uint64(shift) << addressShift
		m.tailCells += int32(1 + m.tail[i].followers())
	}
	m.unpackedCells = m.tailCells
	for _, run := range m.runs {
		for i := range run {
			run[i].ref -= uint64(shift) << addressShift
			m.unpackedCells += int32(1 + run[i].followers())
		}
	}
	m.measureRuns()
}
