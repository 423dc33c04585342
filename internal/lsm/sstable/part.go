package sstable

import (
	"bytes"
	"sort"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/gallop"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// A scan that needs few of a block's cells decodes only those, as a part.
const (
	// partShare is the most of a block that is taken as a part. A client may be sent the block itself for any more: see scanreply.
	partShare = 3
	// maxParts cost about as much as their whole block. A multi-get that needs more of one decodes it all.
	maxParts = 8
	// spareCells is how far a merge looks beyond the cells that it wants of a row, before it skips the rest.
	spareCells = 16
	// wideRowCells is the fewest cells of a row among which the wanted columns are looked for.
	wideRowCells = 64
)

// decodedParts are kept apart from decodedBlocks, since they need far less memory.
var decodedParts = sync.Pool{New: func() any { return new(block.Block) }}

// cellRange is the cells from <= i < to of a block.
type cellRange struct{ from, to int }

func (r cellRange) len() int { return r.to - r.from }

// choose finds the cells to yield of the block that has just been opened.
func (c *cursor) choose(e *entry) error {
	b := c.block
	if c.whole || e.within(c.walk.rows) && c.few == 0 && c.rowCells() == 0 {
		if err := b.LoadRows(); err != nil {
			return err
		}
	}
	var all, first cellRange
	listed, oneRow := false, false
	err := b.SearchRows(func(row func(int) []byte) {
		if listed = b.Len() > 0 && bytes.Equal(row(0), e.first) && bytes.Equal(row(b.Len()-1), e.last); listed {
			all = findRows(row, b.Len(), e, c.walk.rows)
			first = c.likeliest(row, all)
			oneRow = c.mayNarrow(e, all) && inOneRow(row, all)
		}
	})
	if err == nil && oneRow {
		all, err = c.wantedColumns(all)
		first = all
	}
	switch {
	case err != nil:
		return err
	case !listed:
		return errs.New(errs.Corrupt, "block does not hold the rows that the index says")
	case first.len() == 0 || first.len()*partShare >= b.Len() || c.whole || !b.Divisible():
		c.later = all
		return c.yieldLater()
	case c.walk.backward:
		c.later = cellRange{all.from, first.from}
	default:
		c.later = cellRange{first.to, all.to}
	}
	err = c.openPart(first)
	c.yielding, c.from, c.to = c.part, 0, first.len()
	return err
}

func (c *cursor) openPart(cells cellRange) error {
	if c.part == nil {
		c.part = decodedParts.Get().(*block.Block)
	}
	return c.part.OpenPart(c.block, cells.from, cells.to)
}

// mayNarrow reports whether wantedColumns is right, and worth its cost, if some cells of the block of e are of one row.
func (c *cursor) mayNarrow(e *entry, cells cellRange) bool {
	return cells.len() >= wideRowCells && c.wanted.LimitsColumns() && (e.columns == nil || !c.wanted.Columns.Covers(*e.columns)) &&
		!c.reverse && !c.block.Summary().Deletes && c.block.Divisible()
}

func inOneRow(row func(int) []byte, cells cellRange) bool {
	var room [128]byte
	first := append(room[:0], row(cells.from)...)
	return bytes.Equal(first, row(cells.to-1))
}

// wantedColumns narrows some puts of one row.
func (c *cursor) wantedColumns(cells cellRange) (cellRange, error) {
	if err := c.openPart(cells); err != nil {
		return cellRange{}, err
	}
	if err := c.part.LoadKeys(); err != nil {
		return cellRange{}, err
	}
	var put cell.Cell
	from, to := c.wanted.ColumnsAmong(cells.len(), func(i int) *cell.Cell {
		c.part.Cell(i, &put)
		return &put
	})
	return cellRange{cells.from + from, cells.from + to}, nil
}

// yieldLater goes on with the block itself.
func (c *cursor) yieldLater() error {
	c.yielding, c.from, c.to, c.later = c.block, c.later.from, c.later.to, cellRange{}
	if c.from == c.to {
		return nil
	}
	if c.few = 0; c.handed == (extent{}) && c.to-c.from < c.block.Len() {
		c.block.Narrow(c.from, c.to)
	}
	return c.block.LoadRows()
}

// findRows returns the cells that lie in r, of the count that the block of e has.
func findRows(row func(int) []byte, count int, e *entry, r keys.Range) cellRange {
	found := cellRange{0, count}
	if bytes.Compare(e.first, r.Start) < 0 {
		found.from = sort.Search(count, func(i int) bool { return bytes.Compare(row(i), r.Start) >= 0 })
	}
	if !keys.Below(e.last, r.End) {
		found.to = found.from + gallop.Search(count-found.from, func(i int) bool { return !keys.Below(row(found.from+i), r.End) })
	}
	return found
}

// rowCells returns how many cells of its one row the scan is likely to need, or zero.
func (c *cursor) rowCells() int {
	if c.wanted == nil || c.wanted.RowCells == 0 || !c.rows.IsSingle() {
		return 0
	}
	return min(c.wanted.RowCells, block.MaxCells) + spareCells
}

// likeliest returns those of some cells that come first on the way, and will probably be enough. Going backwards they are whole rows.
func (c *cursor) likeliest(row func(int) []byte, all cellRange) cellRange {
	if n := c.rowCells(); n > 0 {
		return cellRange{all.from, min(all.from+n, all.to)}
	} else if c.few == 0 || c.few >= all.len() {
		return all
	}
	on := func(i int) []byte { return row(all.from + i) }
	if c.walk.backward {
		on = func(i int) []byte { return row(all.to - 1 - i) }
	}
	var room [128]byte
	rowEnd := func(from int) int {
		key := append(room[:0], on(from)...)
		return from + gallop.Search(all.len()-from, func(i int) bool { return !bytes.Equal(on(from+i), key) })
	}
	// A reader looks at one more row, to see that its last has ended.
	n := rowEnd(min(rowEnd(0)*c.few, all.len()-1))
	if c.walk.backward {
		return cellRange{all.to - n, all.to}
	}
	return cellRange{all.from, all.from + n}
}
