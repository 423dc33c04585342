package replay

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/lsm/cellsort"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

const (
	// These bound the cells that a log splitter holds decoded: see Plan.sortBytes.
	minSortBytes, maxSortBytes = 16 << 20, 64 << 20
	// blockBytes is small because a merge holds a decoded block of every run.
	blockBytes = 32 << 10
	// overheadBytes is about what it takes to keep track of a run, or a block.
	overheadBytes = 48
)

// sortBytes is how many bytes of cells are sorted at once. Less makes for more and shorter runs, which matters for
// many tablets or a long log. More takes fresh memory, and the collection that follows holds up the server's own requests.
func (p *Plan) sortBytes() int64 {
	const perTablet, perSegment = 128 << 10, 1 << 20
	return int64(min(max(perTablet*len(p.Assignments), perSegment*len(p.Segments), minSortBytes), maxSortBytes))
}

// run is what a stretch of the log holds for one tablet, sorted. It is a layer:
// its deletes apply only to what came before that stretch.
type run struct {
	_          struct{} `cbor:",toarray"`
	Assignment int
	Clock      int64        // No timestamp that the dead server chose for a cell is later.
	Stamp      stream.Stamp // No record for the tablet has a later one. A run with no blocks is there only for this.
	Blocks     [][]byte
}

func (r *run) bytes() int64 {
	size := overheadBytes
	for _, b := range r.Blocks {
		size += overheadBytes + len(b)
	}
	return int64(size)
}

// piece is the part of a segment that one worker needs. Each tablet's runs are oldest first.
type piece []run

// logSplitter cuts a segment into pieces.
//
// It does not look for each cell's tablet. It sorts all the cells of a table
// together, which has to be done anyway, and that leaves each tablet's in a row.
type logSplitter struct {
	plan   *Plan
	worker int // The only one whose piece is wanted, or everyWorker.
	tables map[ids.Table]*table
	held   int64            // By the tables' sorters.
	spare  *cellsort.Sorter // An empty one, or nil.
	pieces []piece          // By worker.
	now    int64            // The cluster time when the work began.
	clocks []int64          // By assignment, the latest time after now of a record with cells for it.

	task    workclass.Task
	in, out block.Block
	needed  []int32
	encoded []byte
}

// table is what a log splitter has for one table.
type table struct {
	assignments []int            // In key order.
	prefix      []byte           // Of the start keys of all those but the first.
	words       []uint64         // The keys.FirstWord after it of each of those keys.
	flushed     ids.Position     // No assignment has a later record in its files.
	cells       *cellsort.Sorter // Nil while it has none.
	clock       int64            // The latest time of a record, of those up to logSplitter.now.
	stamp       stream.Stamp     // The latest of any record.
}

const everyWorker = -1

func newSplitter(plan *Plan, worker int) *logSplitter {
	ls := &logSplitter{
		plan: plan, worker: worker, tables: map[ids.Table]*table{},
		pieces: make([]piece, len(plan.Workers)), clocks: make([]int64, len(plan.Assignments)),
	}
	for i, a := range plan.Assignments {
		if worker != everyWorker && worker != a.WorkerIndex {
			continue
		}
		t := ls.tables[a.Table]
		if t == nil {
			t = new(table)
			ls.tables[a.Table] = t
		}
		t.assignments, t.flushed = append(t.assignments, i), max(t.flushed, a.After)
	}
	for _, t := range ls.tables {
		slices.SortFunc(t.assignments, func(a, b int) int {
			return bytes.Compare(plan.Assignments[a].Range.Start, plan.Assignments[b].Range.Start)
		})
		if later := t.assignments[1:]; len(later) > 0 {
			second, last := plan.Assignments[later[0]].Range.Start, plan.Assignments[later[len(later)-1]].Range.Start
			t.prefix = second[:keys.Shared(second, last)]
			for _, i := range later {
				t.words = append(t.words, keys.FirstWord(plan.Assignments[i].Range.Start[len(t.prefix):]))
			}
		}
	}
	return ls
}

// add takes the next record.
func (ls *logSplitter) add(pos ids.Position, stored []byte) error {
	ls.task.Yield()
	record, err := Parse(stored)
	t := ls.tables[record.Table]
	if err != nil || t == nil {
		return err
	}
	if t.stamp = max(t.stamp, record.Stamp); record.Dropped != nil {
		ls.passStamp(t, *record.Dropped)
		return nil
	}
	if err := ls.in.Decode(record.Cells); err != nil {
		return err
	}
	ls.needed = ls.needed[:0]
	for i := range ls.in.Len() {
		if pos > t.flushed && ls.worker == everyWorker || ls.needs(t, ls.in.Row(i), pos) {
			ls.needed = append(ls.needed, int32(i))
		}
	}
	if len(ls.needed) == 0 {
		return nil
	}
	if ls.held+int64(ls.in.Size()) > ls.plan.sortBytes() {
		ls.sort()
	}
	if t.cells == nil {
		t.cells = cmp.Or(ls.spare, new(cellsort.Sorter))
		ls.spare, t.cells.Limit = nil, ls.plan.sortBytes()
	}
	Stamp(&ls.in, record.Now)
	ls.held -= t.cells.Bytes()
	t.cells.Add(&ls.in, ls.needed)
	ls.held += t.cells.Bytes()
	ls.raiseClocks(t, record.Now)
	return nil
}

// passStamp gives the stamp of a drop to the tablets that had its rows. Their files already lack those.
func (ls *logSplitter) passStamp(t *table, dropped keys.Range) {
	for _, i := range t.assignments {
		if a := &ls.plan.Assignments[i]; a.Range.Overlaps(dropped) {
			ls.pieces[a.WorkerIndex] = append(ls.pieces[a.WorkerIndex], run{Assignment: i, Stamp: t.stamp})
		}
	}
}

// raiseClocks gives a record's time to the tablets that it wrote. A time that has passed
// goes to the whole table, which does no harm and saves a search for each cell.
func (ls *logSplitter) raiseClocks(t *table, stamp int64) {
	if stamp <= ls.now {
		t.clock = max(t.clock, stamp)
		return
	}
	for _, i := range ls.needed {
		row := ls.in.Row(int(i))
		if b := ls.nearest(t, row); ls.plan.Assignments[b].Range.Contains(row) {
			ls.clocks[b] = max(ls.clocks[b], stamp)
		}
	}
}

// needs reports whether a row is an assignment's, and its files lack the record.
func (ls *logSplitter) needs(t *table, row []byte, pos ids.Position) bool {
	b := &ls.plan.Assignments[ls.nearest(t, row)]
	return pos > b.After && b.Range.Contains(row)
}

// nearest returns the index in the plan of the only tablet that may hold a row.
func (ls *logSplitter) nearest(t *table, row []byte) int {
	from, to := 0, len(t.words) // Of those after the first, the ones that may start on either side of the row.
	if rest, ok := bytes.CutPrefix(row, t.prefix); ok && to > 0 {
		word := keys.FirstWord(rest)
		if from = keys.CountBelow(t.words, word); from == to || t.words[from] != word {
			return t.assignments[from]
		}
	}
	startsLater := func(i int) bool {
		return bytes.Compare(ls.plan.Assignments[t.assignments[1+from+i]].Range.Start, row) > 0
	}
	return t.assignments[from+sort.Search(to-from, startsLater)]
}

// sort turns what has been added into runs. That leaves out the rows of tablets
// that the dead server had given up.
func (ls *logSplitter) sort() {
	var largest int64
	for _, id := range slices.Sorted(maps.Keys(ls.tables)) {
		t := ls.tables[id]
		if t.cells == nil {
			continue
		}
		ls.sortTable(t)
		if size := t.cells.Bytes(); size > largest && size <= 2*maxSortBytes { // One huge record must not be paid for ever.
			largest, ls.spare = size, t.cells
		}
		t.cells.Reset()
		t.cells = nil
	}
	ls.held = 0
}

// shed sorts, and lets go of the buffers.
func (ls *logSplitter) shed() {
	ls.sort()
	ls.in, ls.out, ls.encoded, ls.spare = block.Block{}, block.Block{}, nil, nil
}

func (ls *logSplitter) sortTable(t *table) {
	t.cells.Sort()
	for _, i := range t.assignments {
		r := run{Assignment: i, Clock: max(t.clock, ls.clocks[i]), Stamp: t.stamp}
		a := &ls.plan.Assignments[i]
		t.cells.Blocks(a.Range, blockBytes, &ls.out, func(sorted *block.Block) {
			ls.encoded = sorted.Encode(ls.encoded[:0], block.Fast)
			r.Blocks = append(r.Blocks, bytes.Clone(ls.encoded))
			ls.task.Yield()
		})
		if len(r.Blocks) > 0 {
			ls.pieces[a.WorkerIndex] = append(ls.pieces[a.WorkerIndex], r)
		}
	}
}
