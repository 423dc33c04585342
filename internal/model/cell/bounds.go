package cell

import (
	"bytes"
	"sort"

	"github.com/terntables/tern/internal/model/keys"
)

// ColumnKey returns a key that sorts as the column does within a row.
func ColumnKey(family, qualifier []byte) []byte {
	key := append(make([]byte, 0, len(family)+1+len(qualifier)), family...)
	return append(append(key, 0), qualifier...)
}

// Before reports whether the cell's ColumnKey is less than a key.
func (c *Cell) Before(columnKey []byte) bool {
	var room [64]byte
	return string(append(append(append(room[:0], c.Family...), 0), c.Qualifier...)) < string(columnKey)
}

// FamilyColumns returns the keys of all the columns of a family.
func FamilyColumns(family []byte) keys.Range { return keys.Prefix(ColumnKey(family, nil)) }

// Bounds holds all the puts that a read has a use for, and perhaps others.
type Bounds struct {
	From, Until int64      // From <= timestamp < Until.
	Columns     keys.Range // By ColumnKey.
	Versions    int        // Unless it is zero, only so many of each column's newest live versions.
	RowCells    int        // Unless it is zero, only so many of each row's first live cells. The fields above must then leave out none of those.
}

// Unbounded returns the Bounds that hold every put.
func Unbounded() Bounds { return Bounds{Until: Forever} }

// Hull returns the least Bounds that hold both b and o, if there is an o.
func (b Bounds) Hull(o *Bounds) Bounds {
	if o == nil {
		return b
	}
	b.From, b.Until = min(b.From, o.From), max(b.Until, o.Until)
	if b.Versions != o.Versions {
		b.Versions = 0
	}
	if b.RowCells != o.RowCells {
		b.RowCells = 0
	}
	if bytes.Compare(o.Columns.Start, b.Columns.Start) < 0 {
		b.Columns.Start = o.Columns.Start
	}
	if keys.CompareEnds(o.Columns.End, b.Columns.End) > 0 {
		b.Columns.End = o.Columns.End
	}
	return b
}

// ColumnsAmong returns which of n puts of one row, in their order, are in b.Columns.
func (b *Bounds) ColumnsAmong(n int, put func(i int) *Cell) (from, to int) {
	from = sort.Search(n, func(i int) bool { return !put(i).Before(b.Columns.Start) })
	return from, from + sort.Search(n-from, func(i int) bool { return len(b.Columns.End) > 0 && !put(from+i).Before(b.Columns.End) })
}

// LimitsColumns reports whether b, which may be nil, leaves any out.
func (b *Bounds) LimitsColumns() bool { return b != nil && len(b.Columns.Start)+len(b.Columns.End) > 0 }

// Misses reports whether b holds no timestamp from oldest to newest.
func (b *Bounds) Misses(oldest, newest int64) bool { return newest < b.From || oldest >= b.Until }

// HasEveryRow reports whether b holds some cell of any row that has one.
func (b *Bounds) HasEveryRow() bool {
	return b.From <= 0 && b.Until == Forever && b.Columns.Equal(keys.Range{})
}
