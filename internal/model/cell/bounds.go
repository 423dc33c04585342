package cell

import (
	"bytes"

	"github.com/terntables/tern/internal/model/keys"
)

// ColumnKey returns a key that sorts as the column does within a row.
func ColumnKey(family, qualifier []byte) []byte {
	key := append(make([]byte, 0, len(family)+1+len(qualifier)), family...)
	return append(append(key, 0), qualifier...)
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

// Misses reports whether b holds no timestamp from oldest to newest.
func (b *Bounds) Misses(oldest, newest int64) bool { return newest < b.From || oldest >= b.Until }

// HasEveryRow reports whether b holds some cell of any row that has one.
func (b *Bounds) HasEveryRow() bool {
	return b.From <= 0 && b.Until == Forever && b.Columns.Equal(keys.Range{})
}
