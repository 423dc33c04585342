// Package memtable holds a tablet's recent writes in memory, and reads them back
// in order. It has the newest cells unpacked, and the others in packed runs.
//
// A write only appends: its cells to an arena, and a small entry for each row to the
// tail. Sorting is done later and in bulk: the tail becomes a run of entries, and runs of
// like size are merged so that there are never many. A run is never changed, so a
// reader needs a lock only to take its Snapshot. It finds its range in each run
// by binary search, and in the tail by looking at every entry.
//
// An unpacked cell takes some 60 bytes more than its own size. So when they have outgrown
// their share of the Budget, the durable ones are packed: sorted and compressed into an
// SSTable that stays in memory. Packed runs are merged only if they are many, or often read.
// If most reads are for single rows, the runs are rewritten in small blocks that are quick to decode.
package memtable

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// The tail is due to be sorted at maxTailEntries, or at maxTailCells if its rows are wide.
	// Every read looks through its entries; a short one makes for more merging.
	maxTailEntries = 2048
	maxTailCells   = 4 * maxTailEntries
	// Readers sort a shorter tail themselves, if it has minTailCells and they
	// have looked through it maxTailReads times, which costs about as much.
	minTailCells = 32
	maxTailReads = 8

	// Runs of one tier are within a factor of fanIn in size, and are merged when
	// there are fanIn of them.
	tierBits = 3
	fanIn    = 1 << tierBits
	// A run that has maxMergedCells is left alone, which bounds the time that one
	// Tidy takes. A reader merges no run that has maxTailEntries.
	maxMergedCells = 1 << 17

	// searchCostEntries could be merged for what it costs a read to search one more run. All the runs are merged
	// when reads have spent as much on that as the merge will cost, unless they have over fanIn times maxMergedCells.
	searchCostEntries = 8

	// A row that has hotRowCells in one run has the dead ones looked for and taken
	// out. So may one that has over half as many.
	hotRowCells = 16

	// maxSortedCells is the most puts to a row that Append will put in order, so that they need only one entry.
	maxSortedCells = 32

	markBytes  = 16
	sliceBytes = 24
)

// Memtable is safe for concurrent use.
type Memtable struct {
	mu sync.Mutex // Guards the fields below. Not held while sorting or packing.
	// With thousands of memtables, an Append mostly waits for memory. So the fields that it usually needs come first, as far as hotBytes.
	marks         []mark  // Where each record starts that is not known to be durable.
	fewMarks      [2]mark // The memory of marks, while it is enough.
	unpackedCells int32
	tailCells     int32 // Followers included.
	last          ids.Position
	size          Size // As the budget has been told, unless released.
	budget        *Budget
	oldest        uint32 // The earliest timestamp that it has been given: see seconds.
	deletes       bool
	untidy        bool // A reader has left work for Tidy.
	tidying       bool // Somebody is sorting the tail or packing. Nobody else may replace runs.
	released      bool
	index

	first       ids.Position
	runBytes    int64   // The memory of runs,
	packedBytes int64   // and of packed.
	merging     bool    // Somebody is merging packed runs. Others may only append to packed.
	packsPoorly bool    // See leastShrinkage.
	tailReads   int16   // Snapshots since the tail was last sorted, up to maxTailReads.
	jitter      float32 // See newJitter.

	// packed is oldest first, and all of it is older than the cells in the arena. Each run is a layer:
	// its deletes apply only to what is older. The slice is replaced, never changed in place.
	packed []*sstable.Resident

	// readers counts the open snapshots and cursors. It rises from zero only under mu. While
	// it is zero and nobody is tidying, memory that has left the index can go back to the pools.
	readers atomic.Int32

	// These need no lock. The counts are since the last Pack.
	pointReads  atomic.Int32 // Those of packedReads that were for one row.
	families    schema.Families
	reads       atomic.Int64
	packedReads atomic.Uint32 // Or since the last merge of packed runs.
	runReads    atomic.Uint32 // Or since all the runs of entries were last merged.
	scanned     atomic.Int64  // The bytes that long scans have copied from the unpacked cells.
}

const hotBytes = unsafe.Offsetof(Memtable{}.bytes)

// index is the unpacked cells. It is a value: a copy stays valid for as long as
// its holder is one of the memtable's readers, or is tidying.
type index struct {
	tail []entry // The newest cells, in write order. These rows may lack the prefix.
	order
	runs      [][]entry // The others, oldest first. Each covers one stretch of the arena.
	hasPrefix bool      // Some tail has been sorted.
}

// seconds shortens a timestamp, and never reverses the order of two. A server has thousands of memtables.
func seconds(micros int64) uint32 { return uint32(min(max(micros/1e6, 0), math.MaxUint32)) }

type mark struct {
	pos   ids.Position
	start address
}

// New returns an empty memtable, which counts towards a budget until it is released. It uses
// the families' version limits to forget cells early, so no rule may change while it is in use.
func New(families schema.Families, budget *Budget) *Memtable {
	budget.memtables.Add(1)
	return &Memtable{families: families, budget: budget, jitter: newJitter(), oldest: math.MaxUint32}
}

// Release takes the memtable out of its budget. Its snapshots stay valid.
func (m *Memtable) Release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.released = true
	m.budget.add(Size{}.Minus(m.size))
	m.budget.memtables.Add(-1)
}

// Due is the work that a write leaves for the background.
type Due struct{ Tidy, Pack bool }

// Hint is where the next Append to a memtable will probably write.
type Hint struct{ memtable, chunk, cell, entry prefetch.Address }

// Prefetch starts to fetch that memory. With thousands of memtables, a record has a
// cell or two for each, and an Append would otherwise mostly wait for cache misses.
func (h *Hint) Prefetch() {
	const usualCellBytes = 128
	prefetch.ForWrite(h.memtable, hotBytes)
	prefetch.ForWrite(h.chunk, sliceBytes)
	prefetch.ForWrite(h.cell, usualCellBytes)
	prefetch.ForWrite(h.entry, entryBytes)
}

func (m *Memtable) hint() Hint {
	chunk, offset := m.end.split()
	return Hint{prefetch.Of(m), prefetch.End(m.chunks, chunk), prefetch.End(m.chunks[chunk], offset), prefetch.End(m.tail, len(m.tail))}
}

// Append copies one or more cells of a loaded block, which must be within the limits of
// package cell. Positions never decrease. Durable is before pos, and as for Settle.
func (m *Memtable) Append(pos, durable ids.Position, from *block.Block, cells []int32) (Due, Hint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.size.Written == 0 {
		m.first = pos
	}
	chunks, room := len(m.chunks), [...]int{cap(m.tail), cap(m.marks)}
	if m.last <= durable {
		m.marks = m.fewMarks[:0]
	}
	m.last = pos
	m.marks = append(m.marks, mark{pos, m.end})
	written := 0
	for rest := cells; len(rest) > 0; {
		n := 1
		if first := int(rest[0]); len(rest) > 1 && rest[1] == rest[0]+1 {
			for end := from.RowEnd(first, min(first+1+maxFollowers, from.Len())); n < min(len(rest), end-first) && int(rest[n]) == first+n; {
				n++
			}
		}
		written, rest = written+m.appendRow(from, rest[:n], len(cells) == n), rest[n:]
	}
	m.unpackedCells += int32(len(cells))
	m.tailCells += int32(len(cells))
	due := Due{Tidy: m.tidyDue()}
	if chunks == len(m.chunks) && room == [...]int{cap(m.tail), cap(m.marks)} {
		m.grow(Size{Written: int64(written)})
	} else {
		due.Pack = m.account(int64(written)) && m.dueForSize()
	}
	return due, m.hint()
}

// appendRow adds cells of one row, and returns their part of Size.Written.
func (m *Memtable) appendRow(from *block.Block, cells []int32, alone bool) (written int) {
	together, uniform := false, false
	if len(cells) > 1 {
		uniform = from.Uniform(int(cells[0]), int(cells[0])+len(cells))
		cells, together = from.SortPuts(cells, make([]int32, 0, maxSortedCells))
	}
	var c cell.Cell
	var leader address
	for n, i := range cells {
		if n > 0 && uniform {
			c.Qualifier, c.Value = from.Qualifier(int(i)), from.Value(int(i))
		} else {
			from.Cell(int(i), &c)
			m.deletes = m.deletes || c.Kind != cell.Put
			m.oldest = min(m.oldest, seconds(c.Timestamp))
		}
		written += c.Size() + CellOverheadBytes
		at := m.end
		if n == 0 || !m.follow(leader, &c) {
			leader = m.add(&c)
			at = leader
		} else if together {
			m.tail[len(m.tail)-1].ref += oneFollower
			continue
		}
		if m.tail == nil && alone { // It may be the only row until the flush.
			m.tail = make([]entry, 0, 1)
		} else if len(m.tail) == cap(m.tail) {
			m.replaceTail(m.tail, len(m.tail)*3/2)
		}
		m.tail = append(m.tail, m.entry(c.Row, at))
	}
	return written
}

// unshared reports whether nobody has a copy of the index.
func (m *Memtable) unshared() bool { return !m.tidying && m.readers.Load() == 0 }

// replaceTail makes a new tail of some entries, with room for so many in all.
func (m *Memtable) replaceTail(entries []entry, room int) {
	old := m.tail
	m.tail = append(entryPool.get(max(room, len(entries))), entries...)
	if m.unshared() {
		entryPool.put(old)
	}
}

// replaceRuns puts new runs in the place of the old. The two lists may begin with the same runs.
func (m *Memtable) replaceRuns(runs [][]entry) {
	for i, old := range m.runs {
		kept := i < len(runs) && unsafe.SliceData(runs[i]) == unsafe.SliceData(old)
		if !kept && m.unshared() {
			entryPool.put(old)
		}
	}
	m.runs = runs
}

func (m *Memtable) tidyDue() bool {
	return !m.tidying && (m.untidy || len(m.tail) >= maxTailEntries || m.tailCells >= maxTailCells)
}

// unpackedBytes returns the memory of the unpacked cells. It counts capacities, not lengths.
func (m *Memtable) unpackedBytes() int64 {
	held := cap(m.chunks)*sliceBytes + cap(m.tail)*entryBytes
	if unsafe.SliceData(m.marks) != &m.fewMarks[0] { // Those are part of the struct.
		held += cap(m.marks) * markBytes
	}
	return m.bytes + m.runBytes + int64(held)
}

func (m *Memtable) measureRuns() {
	m.runBytes = int64(cap(m.runs) * sliceBytes)
	for _, run := range m.runs {
		m.runBytes += int64(cap(run) * entryBytes)
	}
}

// account follows every change to the memory that is held, and reports whether that grew.
func (m *Memtable) account(written int64) (grew bool) {
	memory := int64(unsafe.Sizeof(*m)) + m.unpackedBytes() + m.packedBytes
	change := Size{Memory: memory - m.size.Memory, Written: written}
	m.grow(change)
	return change.Memory > 0
}

func (m *Memtable) grow(change Size) {
	m.size = m.size.Plus(change)
	if !m.released {
		m.budget.add(change)
	}
}

// Size returns the memtable's part of its budget's.
func (m *Memtable) Size() Size {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.size
}

// HasDeletes reports whether it has been given any, even one that is not yet durable.
func (m *Memtable) HasDeletes() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.deletes
}

// Positions returns those of the first and the last Append.
func (m *Memtable) Positions() (first, last ids.Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.first, m.last
}

// Snapshot returns the records up to upTo, or up to the furthest position that
// Tidy or Settle was given if that is further. The caller should close the snapshot.
func (m *Memtable) Snapshot(upTo ids.Position) Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tailReads = min(m.tailReads+1, maxTailReads)
	m.readers.Add(1)
	return Snapshot{index: m.index, packed: m.packed, of: m, limit: m.startOf(m.marksUpTo(upTo)), then: m.size, oldest: m.oldest, deletes: m.deletes}
}

func (m *Memtable) marksUpTo(pos ids.Position) int {
	n := len(m.marks)
	for n > 0 && m.marks[n-1].pos > pos {
		n--
	}
	return n
}

func (m *Memtable) startOf(mark int) address {
	if mark == len(m.marks) {
		return m.end
	}
	return m.marks[mark].start
}

// Settle says that the records up to a position are durable. Every later snapshot has
// them, so they may be packed, and the cells that they have made dead may be forgotten.
func (m *Memtable) Settle(durable ids.Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.marks = slices.Delete(m.marks, 0, m.marksUpTo(durable))
}

// Tidy calls Settle, and then sorts and merges runs of entries if that is due, and
// nobody else is doing it.
func (m *Memtable) Tidy(durable ids.Position) {
	m.Settle(durable)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tidyDue() {
		m.untidy = false
		m.reindex(maxMergedCells)
	}
}

// readsHavePaid reports whether all the runs of entries should be merged. See searchCostEntries.
func (m *Memtable) readsHavePaid() bool {
	entries := 0
	for _, run := range m.runs {
		entries += len(run)
	}
	return !m.tidying && len(m.runs) > 1 && entries <= fanIn*maxMergedCells &&
		int64(m.runReads.Load())*int64(len(m.runs)-1)*searchCostEntries >= int64(entries+maxTailEntries)
}

// BeforeRead sorts the tail if it is being read often. It takes microseconds.
func (m *Memtable) BeforeRead() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.tidying && m.tailReads >= maxTailReads && m.tailCells >= minTailCells {
		m.untidy = true
		m.reindex(maxTailEntries)
	}
}

// mergeAll, for reindex, leaves one run.
const mergeAll = math.MaxInt

// reindex is called with the lock held, and lets go of it while it works.
func (m *Memtable) reindex(mergeBelow int) {
	x, settled := m.index, m.startOf(0)
	taken, cells := len(x.tail), int(m.tailCells)
	m.tidying = true
	m.mu.Unlock()

	x.runs = slices.Clone(x.runs)
	if cells >= minTailCells {
		x.sortTail()
		x.prune(m.families, settled)
	}
	for x.mergeTier(mergeBelow) {
		x.prune(m.families, settled)
	}

	m.mu.Lock()
	rekeyed := len(x.prefix) != len(m.prefix)
	m.tidying, m.tailReads = false, 0
	m.prefix, m.hasPrefix = x.prefix, x.hasPrefix
	m.replaceRuns(x.runs)
	if cells >= minTailCells {
		// The next tail will likely be as long, and a writer may overshoot by a batch.
		m.replaceTail(m.tail[taken:], min(taken, maxTailEntries)*9/8)
		m.tailCells -= int32(cells)
	}
	if rekeyed {
		m.rekey(m.tail)
	}
	m.measureRuns()
	m.account(0)
}

// sortTail turns the tail into a run. If its rows shorten the shared
// prefix, all the older runs are remade; that can happen only a few times.
func (x *index) sortTail() {
	old, run := len(x.prefix), append(entryPool.get(len(x.tail)), x.tail...)
	if !x.hasPrefix {
		x.prefix = bytes.Clone(x.row(run[0].address())) // It outlives its chunk.
	}
	for i := range run {
		if e := &run[i]; !x.hasPrefix || e.mayLackPrefix() {
			x.prefix = sharedPrefix(x.prefix, x.row(e.address()))
		}
	}
	if len(x.prefix) != old {
		x.rekey(run)
		for i := range x.runs {
			x.runs[i] = slices.Clone(x.runs[i])
			x.rekey(x.runs[i])
		}
	}
	x.runs, x.tail, x.hasPrefix = append(x.runs, x.sorted(run)), nil, true
}

func tier(cells int) int { return bits.Len(uint(cells)) / tierBits }

// mergeTier merges the newest runs if fanIn of them are of one tier, with any
// smaller ones among them, and reports whether it did.
func (x *index) mergeTier(mergeBelow int) bool {
	if mergeBelow == mergeAll && len(x.runs) > 1 {
		x.mergeFrom(0)
		return true
	}
	top, peers := 0, 0
	for from, run := range slices.Backward(x.runs) {
		if len(run) >= mergeBelow {
			break
		}
		if t := tier(len(run)); t > top {
			top, peers = t, 1
		} else if t == top {
			peers++
		}
		if peers == fanIn {
			x.mergeFrom(from)
			return true
		}
	}
	return false
}

// mergeFrom merges the runs from one on.
func (x *index) mergeFrom(from int) {
	h, cells := heads{order: &x.order}, 0
	for _, run := range x.runs[from:] {
		h.add(run)
		cells += len(run)
	}
	merged := h.read(entryPool.get(cells)[:cells])
	for len(h.heap) > 0 { // A row that several runs had now has an entry for each cell.
		merged = slices.Grow(merged, cells/4+1)
		merged = merged[:len(merged)+len(h.read(merged[len(merged):cap(merged)]))]
	}
	x.runs = slices.Replace(x.runs, from, len(x.runs), merged)
}

// prune takes the dead cells of hot rows out of the newest run, which nobody has
// seen yet. Without it, every read of a counter would pass all its old values.
// Cells from settled on are left out of account, as some reader may not see them.
func (x *index) prune(families schema.Families, settled address) {
	run := x.runs[len(x.runs)-1]
	var garbageFilter mergeiter.GarbageFilter
	garbageFilter.Reset(versionLimits(families))
	var c cell.Cell
	kept := 0
	for i := 0; i < len(run); {
		// Comparing long rows takes a visit to the arena, so we look for hot ones in strides.
		const stride = hotRowCells / 2
		if end := min(i+stride, len(run)); end == len(run) || !x.sameRow(&run[i], &run[end]) {
			kept, i = kept+copy(run[kept:], run[i:end]), end
			continue
		}
		first := run[i]
		c.Row = x.row(first.address())
		for ; kept > 0 && x.sameRow(&run[kept-1], &first); kept-- {
			i--
			run[i] = run[kept-1]
		}
		for ; i < len(run) && x.sameRow(&first, &run[i]); i++ {
			e := run[i]
			if ahead := i + prefetchCells; ahead < len(run) {
				x.prefetch(run[ahead : ahead+1])
			}
			if readBesideRow(x.from(e.address()), &c); e.address() >= settled || e.followers() > 0 || garbageFilter.Keep(&c, e.age()) {
				run[kept] = e
				kept++
			}
		}
	}
	x.runs[len(x.runs)-1] = run[:kept]
}
