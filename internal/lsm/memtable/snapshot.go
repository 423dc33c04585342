package memtable

import (
	"io"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/gallop"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// A cursor's batches start small, since many readers want only a row's first
	// cell, and grow until they are large enough to overlap their cache misses.
	minBatchCells = 16
	maxBatchCells = 1024
	// maxUselessCells of a column are passed one by one, before its other old versions are skipped.
	maxUselessCells = 3
	// spanBytes is the size at which a span is handed out.
	spanBytes = 128 << 10
	// maxPooledBytes keeps a block that once held a huge value out of the pool.
	maxPooledBytes = 1 << 20
	// prefetchCells is how far ahead of the copying cells are fetched: enough to cover a cache miss.
	prefetchCells = 16
)

// Snapshot is a memtable at one moment. While it or one of its cursors is
// open, the memtable leaves its old memory to the garbage collector.
type Snapshot struct {
	index
	limit   address // Unpacked cells from here on are not seen.
	packed  []*sstable.Resident
	of      *Memtable // Only for counting reads and readers. Nil once closed, and in Pack's own snapshot.
	then    Size      // The memtable's, at that moment.
	oldest  uint32
	deletes bool

	ends []end // From the last call of LateRows.
}

// Close ends the use of the snapshot and its copies, and of the rows from Samples. Its open cursors stay valid.
func (s *Snapshot) Close() {
	if s.of != nil {
		s.of.readers.Add(-1)
		s.of = nil
	}
}

// Shed is Close for a snapshot that is kept. It holds no memory afterwards, and can only tell of its deletes and its timestamps.
func (s *Snapshot) Shed() {
	s.Close()
	*s = Snapshot{oldest: s.oldest, deletes: s.deletes}
}

// OutdatedMemory returns at most how much memory the snapshot holds that its memtable's budget no longer counts.
// Any goroutine may call it, until the snapshot is closed.
func (s *Snapshot) OutdatedMemory() (bytes int64) {
	m := s.of
	if m == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.size != s.then { // It may have packed since.
		bytes = s.then.Memory
	}
	if m.released {
		bytes += m.size.Memory
	}
	return bytes
}

// HasDeletes reports whether the memtable held a delete, even one that the
// snapshot does not see.
func (s Snapshot) HasDeletes() bool { return s.deletes }

// MayReachBackTo reports whether some cell may have this timestamp, or an earlier one.
func (s *Snapshot) MayReachBackTo(micros int64) bool { return s.oldest <= seconds(micros) }

// ExpectScans lets the snapshot make ready for scans of the ranges of a set.
func (s *Snapshot) ExpectScans(set keys.Set) {
	if len(set) >= maxTailReads && len(s.tail) > 0 {
		run := s.sortedTail(make([]entry, 0, len(s.tail)), keys.Range{Start: set[0].Start, End: set[len(set)-1].End})
		s.runs, s.tail = append(slices.Clip(s.runs), run), nil
	}
}

// sortedTail returns the tail's entries in r, reusing the memory of list.
func (s *Snapshot) sortedTail(list []entry, r keys.Range) []entry {
	list = list[:0]
	start, end := s.entry(r.Start, 0), s.entry(r.End, 0)
	if len(r.End) == 0 {
		end = entry{hi: math.MaxUint64, lo: math.MaxUint64}
	}
	for i := range s.tail {
		// In one test, whose outcome is seldom in doubt: the processor would guess each half wrongly.
		if e := &s.tail[i]; borrow(e, &start)|borrow(&end, e) == 0 && e.address() < s.limit &&
			(!tied(e, &start) && !tied(e, &end) || r.Contains(s.row(e.address()))) {
			list = append(list, *e)
		}
	}
	return s.sorted(list)
}

// clip returns the part of a run that lies in r.
func (s *Snapshot) clip(run []entry, r keys.Range) []entry {
	run = run[s.search(run, r.Start):]
	if len(r.End) == 0 {
		return run
	}
	end := s.entry(r.End, 0)
	return run[:gallop.Search(len(run), func(i int) bool { return s.reaches(&run[i], &end, r.End) })]
}

// inColumns narrows the entries of one row's puts, unless wanted is nil.
func (s *Snapshot) inColumns(row []entry, wanted *cell.Bounds) []entry {
	if wanted == nil || len(row) == 0 {
		return row
	}
	var put cell.Cell
	from, to := wanted.ColumnsAmong(len(row), func(i int) *cell.Cell {
		readBesideRow(s.from(row[i].address()), &put)
		return &put
	})
	if from == len(row) && row[from-1].followers() > 0 { // Those may be wanted.
		from--
	}
	return row[from:to]
}

// Samples yields about n evenly spaced rows of r from each run, in no order, each
// with the bytes of the cells that it stands for. The rows are read-only.
func (s *Snapshot) Samples(r keys.Range, n int) iter.Seq2[[]byte, int64] {
	return func(yield func([]byte, int64) bool) {
		for _, run := range s.packed {
			for _, sample := range run.Samples(r, n) {
				if !yield(sample.Row, sample.Bytes) {
					return
				}
			}
		}
		for _, run := range append(slices.Clip(s.runs), s.sortedTail(nil, r)) {
			run = s.clip(run, r)
			for part := range slices.Chunk(run, len(run)/n+1) {
				at := part[0].address()
				if !yield(s.row(at), int64(len(part)*(1+part[0].followers()))*int64(s.size(at))) {
					return
				}
			}
		}
	}
}

// AppendLayers appends the layers that have the cells of r, oldest first. The options may limit versions only if no later layer has a delete.
func (s *Snapshot) AppendLayers(layers []mergeiter.Layer, r keys.Range, o sstable.ScanOptions) []mergeiter.Layer {
	s.of.reads.Add(1)
	s.of.packedReads.Add(1)
	s.of.runReads.Add(1)
	short := shortScanCells
	if r.IsSingle() {
		s.of.pointReads.Add(1)
		short = wideRowCells
	}
	layers = appendPacked(layers, s.packed, r, o)
	if len(s.tail)+len(s.runs) == 0 {
		return layers
	}
	unpacked := s.scanUnpacked(r, o.Reverse, o.Wanted)
	unpacked.sc.memory.Account, unpacked.uncounted = o.Account, short
	if unpacked.sc.garbageFilter.Reset(versionLimits(s.of.families)); o.Wanted != nil {
		unpacked.sc.garbageFilter.Limit(mergeiter.Limits{Versions: o.Wanted.Versions})
	}
	if o.Rows > 0 {
		unpacked.sc.batchCells = min(max(o.Rows, minBatchCells), maxBatchCells)
	}
	return append(layers, mergeiter.Layer{Cursor: unpacked, Versions: true})
}

// scanUnpacked yields the unpacked cells of r as one layer: the deletes are there for older layers to feel,
// and the puts that they or later puts hide are not.
func (s *Snapshot) scanUnpacked(r keys.Range, reverse bool, wanted *cell.Bounds) *cursor {
	sc := scanners.Get().(*scanner)
	sc.reset(&s.order, reverse)
	sc.limit, sc.batch, sc.batchCells = s.limit, nil, maxBatchCells
	if r.IsSingle() || reverse {
		sc.batchCells = minBatchCells
	}
	sc.garbageFilter.Reset(mergeiter.Rules{})
	runs, all := s.runsWith(r)
	if s.deletes || !wanted.LimitsColumns() || !r.IsSingle() {
		wanted = nil
	}
	for _, run := range runs {
		sc.add(s.inColumns(s.clip(run, r), wanted))
	}
	if !all {
		sc.tail = s.sortedTail(sc.tail, r)
		sc.add(s.inColumns(sc.tail, wanted))
	}
	if s.of != nil {
		s.of.readers.Add(1)
	}
	return &cursor{sc: sc, of: s.of, uncounted: math.MaxInt}
}

// cursor is what callers hold, so that a stray second Close cannot reach a
// scanner that has gone back to the pool.
type cursor struct {
	sc        *scanner
	of        *Memtable // Counts the cursor as a reader, unless nil.
	uncounted int       // After so many more cells, what it copies is added to of.scanned.
}

func (c *cursor) Next() (block.Span, error) {
	if c.sc == nil {
		return block.Span{}, io.EOF
	}
	if err := c.sc.fill(); err != nil {
		return block.Span{}, err
	}
	if c.uncounted -= c.sc.out.Len(); c.uncounted < 0 {
		c.of.scanned.Add(int64(c.sc.out.Size()))
	}
	return block.Span{Block: &c.sc.out, To: c.sc.out.Len()}, nil
}

// Skip implements mergeiter.Skipper.
func (c *cursor) Skip(spent *cell.Cell, wholeRow bool) {
	if c.sc != nil {
		c.sc.skip(spent, wholeRow)
	}
}

func (c *cursor) Close() {
	if c.sc != nil {
		c.sc.memory.Drop()
	}
	if c.sc != nil && !c.sc.large {
		c.sc.reset(nil, false)
		c.sc.batch = nil
		clear(c.sc.cells[:cap(c.sc.cells)])
		scanners.Put(c.sc)
	}
	if c.of != nil {
		c.of.readers.Add(-1)
	}
	c.sc, c.of = nil, nil
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

type scanner struct {
	heads
	limit address
	tail  []entry

	batch      []entry // Merged, and not yet in out.
	batchCells int     // The size of the next batch.
	room       [maxBatchCells]entry

	cells     []cell.Cell // Those of the last copyRow,
	copied    int         // and where they end in out.
	rowGoesOn bool        // The next entry may be of the same row as the last.

	garbageFilter mergeiter.GarbageFilter
	out           block.Block
	large         bool // out has grown past maxPooledBytes.

	memory charge.Buffer // For out.
}

// fill puts the next cells in out, or returns io.EOF if there are none.
func (sc *scanner) fill() error {
	sc.out.Reset()
	sc.copied = 0
	for sc.out.Len() == 0 {
		if len(sc.batch) == 0 {
			if sc.batch = sc.read(sc.room[:sc.batchCells]); len(sc.batch) == 0 {
				return io.EOF
			}
			sc.batchCells = min(4*sc.batchCells, maxBatchCells)
			sc.prefetch(sc.batch[:min(len(sc.batch), prefetchCells)])
		}
		if err := sc.copyBatch(); err != nil {
			return err
		}
	}
	sc.large = sc.large || sc.out.Size() > maxPooledBytes
	return nil
}

func (sc *scanner) copyBatch() error {
	var c cell.Cell
	i := 0
	for ; i < len(sc.batch) && sc.out.Size() < spanBytes; i++ {
		if ahead := i + prefetchCells; ahead < len(sc.batch) {
			sc.prefetch(sc.batch[ahead : ahead+1])
		}
		e := &sc.batch[i]
		if e.address() >= sc.limit {
			continue
		}
		// A row that has only one entry hides none of its own cells.
		alone := !sc.rowGoesOn
		sc.rowGoesOn = i+1 == len(sc.batch) || sc.sameRow(e, &sc.batch[i+1])
		alone = alone && !sc.rowGoesOn
		if alone && e.followers() > 0 {
			if err := sc.copyRow(e); err != nil {
				return err
			}
			continue
		}
		c.Row = sc.row(e.address())
		for n, at := 0, e.address(); n <= e.followers(); n++ {
			age := ageAt(at)
			at += address(readBesideRow(sc.from(at), &c))
			if !alone && !sc.garbageFilter.Keep(&c, age) {
				continue
			}
			if err := sc.memory.Fit(len(c.Value), 2); err != nil { // Twice, while it grows.
				return err
			}
			sc.out.Add(&c)
		}
		if !alone && sc.garbageFilter.Spent(maxUselessCells) {
			sc.batch, i = sc.batch[i+1:], -1
			sc.skip(&c, false)
		}
	}
	sc.batch = sc.batch[i:]
	return nil
}

func (sc *scanner) skip(spent *cell.Cell, wholeRow bool) {
	if sc.batch, sc.batchCells = sc.beyond(sc.batch, spent, wholeRow), minBatchCells; len(sc.batch) == 0 {
		sc.heads.skip(spent, wholeRow)
	}
}

// copyRow adds all the cells of an entry.
func (sc *scanner) copyRow(e *entry) error {
	n, stored, largest := 1+e.followers(), sc.from(e.address()), 0
	alike := n == len(sc.cells) && sc.out.Len() == sc.copied && sc.copied > 0
	sc.cells = slices.Grow(sc.cells[:0], n)[:n]
	for i := range sc.cells {
		c := &sc.cells[i]
		size := 0
		if alike {
			size = readAlike(stored, c)
		}
		if alike = size > 0; !alike {
			size = readBesideRow(stored, c)
		}
		stored, largest = stored[size:], max(largest, len(c.Value))
	}
	if err := sc.memory.Fit(largest, 2); err != nil {
		return err
	}
	if sc.cells[0].Row = sc.row(e.address()); alike {
		sc.out.AddAlike(sc.cells)
	} else {
		sc.out.AddRow(sc.cells)
	}
	sc.copied = sc.out.Len()
	return nil
}
