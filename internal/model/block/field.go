package block

import (
	"bytes"
	"math"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
)

// What follows is for reductions, which look at a small part of each of many cells.

// field is the part of a block's values that will be used: see NarrowValues.
type field struct {
	cells    []int
	from, to int
}

// needsGroups returns a bit for each group that has some of the field, given each cell's group.
func (f field) needsGroups(labels []byte) (needed uint64) {
	if f.cells == nil {
		return math.MaxUint64
	}
	for _, i := range f.cells {
		needed |= 1 << labels[i]
	}
	return needed
}

// within returns what is known of the field among the items of a column with an encoding. Most change the places of items or of bytes.
func (f field) within(encoding byte) field {
	switch encoding {
	case asGroups:
		return f
	case asLanes, asRuns:
		return field{from: f.from, to: f.to}
	}
	return field{}
}

// needsLane reports whether the field has a byte of the word at an offset.
func (f field) needsLane(at int) bool { return f.to == 0 || at < f.to && f.from < at+wordBytes }

// NarrowValues says of an opened block that only the bytes from <= i < to of the values of some cells will be used, so Load need not
// decode the others. Those may then hold anything, and other cells' values may be empty. Nil stands for all the cells, and a to of zero for all the bytes.
func (b *Block) NarrowValues(cells []int, from, to int) {
	if b.missing != missingNothing && !b.summary.Deletes { // A merge needs the value of a delete.
		b.valueField = field{cells, from, to}
	}
}

// LoadValuesOf follows LoadKeys, and lets Cell return the values of some cells. If they are of few of the table's columns, it is quicker than Load.
func (b *Block) LoadValuesOf(cells []int) error {
	if b.missing == missingValues && b.values.size() == 0 && b.valueField.cells == nil && !b.OneColumn() {
		d := b.decoder()
		defer b.release(d)
		if b.loadValues(d, field{cells: cells}); !d.failed {
			return nil
		}
	} else if b.missing == missingValues && !slices.ContainsFunc(cells, func(i int) bool { return b.values.length(i) == 0 }) {
		return nil // Those that were left out are empty.
	}
	return b.Load()
}

// Loaded reports whether Load has nothing left to do.
func (b *Block) Loaded() bool { return b.missing == missingNothing }

// skipNumbers passes over what numbers would decode.
func (d *decoder) skipNumbers(count int) {
	p := d.packing()
	if p.flags&packJumps != 0 {
		d.readJumps(count, window{})
	}
	d.bytes(packedBytes(count, p.width))
}

// OneColumn reports whether all the cells are known to have one family and one qualifier. It needs LoadKeys.
func (b *Block) OneColumn() bool { return b.families.constant() && b.qualifiers.constant() }

// InColumn reports whether cell i has this family and qualifier. It needs LoadKeys.
func (b *Block) InColumn(i int, family, qualifier []byte) bool {
	return bytes.Equal(b.qualifiers.at(i), qualifier) && bytes.Equal(b.families.at(i), family)
}

// AppendColumn appends the index of each cell of the span that has this family and qualifier. It needs LoadKeys.
func (s Span) AppendColumn(cells []int, family, qualifier []byte) []int {
	b := s.Block
	if b.OneFamily() && b.qualifiers.scattered { // Cells with one qualifier then mostly share its bytes.
		for i, match := s.From, (place{1, 0}); i < s.To; i++ {
			if p := b.qualifiers.places[i]; p == match || int(p.to-p.from) == len(qualifier) && b.InColumn(i, family, qualifier) {
				cells, match = append(cells, i), p
			}
		}
		return cells
	}
	for i := s.From; i < s.To; i++ {
		if b.InColumn(i, family, qualifier) {
			cells = append(cells, i)
		}
	}
	return cells
}

// PutValue returns the value of cell i, without the label that a filter may have given it. It needs Load.
func (b *Block) PutValue(i int) []byte {
	value := b.values.at(i)
	if b.kind(i) == cell.Labelled {
		_, value = (&cell.Cell{Kind: cell.Labelled, Value: value}).Label()
	}
	return value
}

// CountRows returns how many rows have a cell in the span.
func (s Span) CountRows() int { return s.Block.rows.countRuns(s.From, s.To) }

// FirstRow closes a cursor, and returns the key of its first row. That is nil if it has none, or fails.
func FirstRow(cells Cursor) []byte {
	defer cells.Close()
	s, err := cells.Next()
	if err != nil {
		return nil
	}
	return bytes.Clone(s.Block.Row(s.From))
}

// FixedValues returns the span's values end to end, and their width, if they are known to lie so and have no labels.
// Otherwise the width is zero. It needs Load.
func (s Span) FixedValues() (values []byte, width int) {
	b := s.Block
	if width = b.values.stride; b.values.uneven() || !b.kinds.constant() || b.kind(0) != cell.Put {
		return nil, 0
	}
	return b.values.data[s.From*width : s.To*width], width
}

// AppendTimestamps appends those of the span's cells. It needs LoadKeys.
func (s Span) AppendTimestamps(times []int64) []int64 {
	data, stride := s.Block.timestamps.data, s.Block.timestamps.stride
	for i := s.From; i < s.To; i++ {
		times = append(times, int64(getWord(data, i*stride)))
	}
	return times
}
