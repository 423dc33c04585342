package tern

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// Cell is one version of one column.
type Cell struct {
	Family    string
	Qualifier []byte
	Timestamp Timestamp
	Value     []byte
	Label     string // Set by the [Label] filter.
}

// Row is a key and its cells, ordered by family, by qualifier, and then newest
// first. A row that is absent has no cells.
type Row struct {
	Key   []byte
	Cells []Cell
}

// Value returns the newest value of a column, and whether there is one.
func (r Row) Value(family string, qualifier []byte) ([]byte, bool) {
	for i := range r.Cells {
		if c := &r.Cells[i]; c.Family == family && bytes.Equal(c.Qualifier, qualifier) {
			return c.Value, true
		}
	}
	return nil, false
}

// Clone returns a copy that shares no memory with r.
func (r Row) Clone() Row {
	size := len(r.Key)
	for i := range r.Cells {
		size += len(r.Cells[i].Qualifier) + len(r.Cells[i].Value)
	}
	buf := make([]byte, 0, size)
	keep := func(b []byte) []byte {
		buf = append(buf, b...)
		return slices.Clip(buf[len(buf)-len(b):])
	}
	clone := Row{Key: keep(r.Key), Cells: slices.Clone(r.Cells)}
	for i := range clone.Cells {
		c := &clone.Cells[i]
		c.Qualifier, c.Value = keep(c.Qualifier), keep(c.Value)
	}
	return clone
}

// RowSet is a set of row keys. It refers to the slices it was made from. The
// zero RowSet is empty: it never stands for the whole table.
type RowSet struct{ ranges []keys.Range }

// All is the set of all keys.
func All() RowSet { return Range(nil, nil) }

// Range is the keys with start <= key < end. An empty end is none.
func Range(start, end []byte) RowSet { return RowSet{[]keys.Range{{Start: start, End: end}}} }

// Prefix is the keys that begin with prefix.
func Prefix(prefix []byte) RowSet { return RowSet{[]keys.Range{keys.Prefix(prefix)}} }

// Keys is the set of just these keys.
func Keys(rows ...[]byte) RowSet {
	ranges := make([]keys.Range, len(rows))
	for i, row := range rows {
		ranges[i] = keys.Single(row)
	}
	return RowSet{ranges}
}

// Union is the keys that are in any of the sets.
func Union(sets ...RowSet) RowSet {
	var union RowSet
	for _, s := range sets {
		union.ranges = append(union.ranges, s.ranges...)
	}
	return union
}

// After returns the least key that is greater than key. As the start of a
// [Range] it leaves key out, and as the end it takes key in.
func After(key []byte) []byte { return keys.After(key) }

func (s RowSet) set() (keys.Set, error) {
	for _, r := range s.ranges {
		if len(r.End) > 0 && bytes.Compare(r.Start, r.End) > 0 {
			return nil, invalid("the range starts at %s, after its end at %s: give the lower key first, even to read in reverse",
				keys.Quote(r.Start), keys.Quote(r.End))
		}
	}
	return keys.NewSet(s.ranges...), nil
}
