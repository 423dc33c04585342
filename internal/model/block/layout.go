package block

import (
	"slices"

	"github.com/terntables/tern/internal/base/unchecked"
)

// Layout says where the parts of some puts lie in memory, for a loop over very many of them. It is read-only, and valid as long as their cells are.
type Layout struct {
	Rows, Families, Qualifiers, Values Items
	OneFamily                          bool

	// The timestamp of put i is the little-endian word at i*TimeStride.
	Times      []byte
	TimeStride int
}

// Items is one part of each put. Equal places have equal items, and so may different ones.
type Items struct {
	Data   []byte // It goes on for unchecked.SpillBytes after any item.
	Places []Place

	own []Place // For a column that has none.
}

// Place is where an item lies in the bytes of its column.
type Place = place

// Offset returns where the item begins.
func (p place) Offset() int { return int(p.from) }

// Len returns that of the item.
func (p place) Len() int { return int(p.to - p.from) }

// Set makes l that of a span. It reports false if that may have other cells than puts, or its block is huge. It needs Load.
func (l *Layout) Set(s Span) bool {
	b := s.Block
	if !b.onlyPuts() || b.size > maxPooledBytes {
		return false
	}
	l.Rows.set(&b.rows, s.From, s.To)
	l.Families.set(&b.families, s.From, s.To)
	l.Qualifiers.set(&b.qualifiers, s.From, s.To)
	l.Values.set(&b.values, s.From, s.To)
	l.Times, l.TimeStride = b.timestamps.data[s.From*b.timestamps.stride:], b.timestamps.stride
	l.OneFamily = b.OneFamily()
	return true
}

// Forget lets go of the block.
func (l *Layout) Forget() {
	for _, items := range [...]*Items{&l.Rows, &l.Families, &l.Qualifiers, &l.Values} {
		items.Data, items.Places = nil, nil
	}
	l.Times = nil
}

func (x *Items) set(c *column, from, to int) {
	c.data = slices.Grow(c.data, unchecked.SpillBytes)
	if x.Data = c.data[:len(c.data)+unchecked.SpillBytes]; c.uneven() {
		x.Places = c.places[from:to]
		return
	}
	x.own = resize(x.own, to-from)
	x.Places = x.own
	c.spreadEvenly(x.own, 1, uint32(from*c.stride))
}
