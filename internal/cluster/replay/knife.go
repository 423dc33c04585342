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
)

const (
	// sortBytes bounds the cells that a knife holds decoded. Less makes for more
	// and shorter runs, which compress worse and take longer to merge.
	sortBytes = 64 << 20
	// blockBytes is small because a merge holds a decoded block of every run.
	blockBytes = 32 << 10
	// overheadBytes is about what it takes to keep track of a run, or a block.
	overheadBytes = 48
)

// run is what a stretch of the log holds for one tablet, sorted. It is a layer:
// its deletes apply only to what came before that stretch.
type run struct {
	_       struct{} `cbor:",toarray"`
	Bequest int
	Clock   int64 // No timestamp that the dead server chose for a cell is later.
	Blocks  [][]byte
}

func (r *run) bytes() int64 {
	size := overheadBytes
	for _, b := range r.Blocks {
		size += overheadBytes + len(b)
	}
	return int64(size)
}

// piece is the part of a segment that one heir needs. Each tablet's runs are oldest first.
type piece []run

// knife cuts a segment into pieces.
//
// It does not look for each cell's tablet. It sorts all the cells of a table
// together, which has to be done anyway, and that leaves each tablet's in a row.
type knife struct {
	plan   *Plan
	heir   int // The only one whose piece is wanted, or everyHeir.
	tables map[ids.Table]*table
	held   int64            // By the tables' sorters.
	spare  *cellsort.Sorter // An empty one, or nil.
	pieces []piece          // By heir.
	now    int64            // The cluster time when the work began.
	clocks []int64          // By bequest, the latest time after now of a record with cells for it.

	task    workclass.Task
	in, out block.Block
	needed  []int32
	encoded []byte
}

// table is what a knife has for one table.
type table struct {
	bequests []int            // In key order.
	flushed  ids.Position     // No bequest has a later record in its files.
	cells    *cellsort.Sorter // Nil while it has none.
	clock    int64            // The latest time of a record, of those up to knife.now.
}

const everyHeir = -1

func newKnife(plan *Plan, heir int) *knife {
	k := &knife{
		plan: plan, heir: heir, tables: map[ids.Table]*table{},
		pieces: make([]piece, len(plan.Heirs)), clocks: make([]int64, len(plan.Bequests)),
	}
	for i, b := range plan.Bequests {
		if heir != everyHeir && heir != b.Heir {
			continue
		}
		t := k.tables[b.Table]
		if t == nil {
			t = new(table)
			k.tables[b.Table] = t
		}
		t.bequests, t.flushed = append(t.bequests, i), max(t.flushed, b.After)
	}
	for _, t := range k.tables {
		slices.SortFunc(t.bequests, func(a, b int) int { return bytes.Compare(plan.Bequests[a].Range.Start, plan.Bequests[b].Range.Start) })
	}
	return k
}

// add takes the next record.
func (k *knife) add(pos ids.Position, stored []byte) error {
	k.task.Yield()
	record, err := Parse(stored)
	t := k.tables[record.Table]
	if err != nil || t == nil {
		return err
	}
	if err := k.in.Decode(record.Cells); err != nil {
		return err
	}
	k.needed = k.needed[:0]
	for i := range k.in.Len() {
		if pos > t.flushed && k.heir == everyHeir || k.needs(t, k.in.Row(i), pos) {
			k.needed = append(k.needed, int32(i))
		}
	}
	if len(k.needed) == 0 {
		return nil
	}
	if k.held+int64(k.in.Size()) > sortBytes {
		k.sort()
	}
	if t.cells == nil {
		t.cells = cmp.Or(k.spare, newSorter())
		k.spare = nil
	}
	Stamp(&k.in, record.Now)
	k.held -= t.cells.Bytes()
	t.cells.Add(&k.in, k.needed)
	k.held += t.cells.Bytes()
	k.raiseClocks(t, record.Now)
	return nil
}

// raiseClocks gives a record's time to the tablets that it wrote. A time that has passed
// goes to the whole table, which does no harm and saves a search for each cell.
func (k *knife) raiseClocks(t *table, stamp int64) {
	if stamp <= k.now {
		t.clock = max(t.clock, stamp)
		return
	}
	for _, i := range k.needed {
		if b := k.bequestOf(t, k.in.Row(int(i))); b >= 0 {
			k.clocks[b] = max(k.clocks[b], stamp)
		}
	}
}

// needs reports whether a row is a bequest's, and its files lack the record.
func (k *knife) needs(t *table, row []byte, pos ids.Position) bool {
	b := k.bequestOf(t, row)
	return b >= 0 && pos > k.plan.Bequests[b].After
}

// bequestOf returns the index in the plan of the tablet that holds a row, or -1.
func (k *knife) bequestOf(t *table, row []byte) int {
	all := k.plan.Bequests
	at := sort.Search(len(t.bequests), func(i int) bool { return bytes.Compare(all[t.bequests[i]].Range.Start, row) > 0 }) - 1
	if at < 0 || !all[t.bequests[at]].Range.Contains(row) {
		return -1
	}
	return t.bequests[at]
}

// sort turns what has been added into runs. That leaves out the rows of tablets
// that the dead server had given up.
func (k *knife) sort() {
	var largest int64
	for _, id := range slices.Sorted(maps.Keys(k.tables)) {
		t := k.tables[id]
		if t.cells == nil {
			continue
		}
		k.sortTable(t)
		if size := t.cells.Bytes(); size > largest && size <= 2*sortBytes { // One huge record must not be paid for ever.
			largest, k.spare = size, t.cells
		}
		t.cells.Reset()
		t.cells = nil
	}
	k.held = 0
}

func (k *knife) sortTable(t *table) {
	t.cells.Sort()
	for _, i := range t.bequests {
		r := run{Bequest: i, Clock: max(t.clock, k.clocks[i])}
		b := &k.plan.Bequests[i]
		t.cells.Blocks(b.Range, blockBytes, &k.out, func(sorted *block.Block) {
			k.encoded = sorted.Encode(k.encoded[:0], block.Fast)
			r.Blocks = append(r.Blocks, bytes.Clone(k.encoded))
			k.task.Yield()
		})
		if len(r.Blocks) > 0 {
			k.pieces[b.Heir] = append(k.pieces[b.Heir], r)
		}
	}
}

func newSorter() *cellsort.Sorter { return &cellsort.Sorter{Limit: sortBytes} }
