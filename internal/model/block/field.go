package block

import (
	"bytes"

	"github.com/terntables/tern/internal/model/cell"
)

// What follows is for reductions, which look at a small part of each of many cells.

// field is the bytes from <= i < to of each item. The zero field is all of them.
type field struct{ from, to int }

// needsLane reports whether the field has a byte of the word at an offset.
func (f field) needsLane(at int) bool { return f.to == 0 || at < f.to && f.from < at+wordBytes }

// NarrowValues says of an opened block that only the bytes from <= i < to of each value
// will be used, so Load need not decode the others. Those may then hold anything.
func (b *Block) NarrowValues(from, to int) {
	if b.missing != missingNothing && !b.summary.Deletes { // A merge needs the value of a delete.
		b.valueField = field{from, to}
	}
}

// skipNumbers passes over what numbers would decode.
func (d *decoder) skipNumbers(count int) {
	p := d.packing()
	if p.flags&packJumps != 0 {
		d.readJumps(count)
	}
	d.bytes(packedBytes(count, p.width))
}

// OneColumn reports whether all the cells are known to have one family and one qualifier. It needs Load.
func (b *Block) OneColumn() bool { return b.families.constant() && b.qualifiers.constant() }

// InColumn reports whether cell i has this family and qualifier. It needs Load.
func (b *Block) InColumn(i int, family, qualifier []byte) bool {
	return bytes.Equal(b.qualifiers.at(i), qualifier) && bytes.Equal(b.families.at(i), family)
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
func (s Span) CountRows() int {
	const longCells = 16 // Enough to be worth a look through the rest of the block.
	rows, count := &s.Block.rows, s.To-s.From
	for i := s.From + 1; i < s.To; i++ {
		switch {
		case rows.uneven() && rows.places[i] == rows.places[i-1]:
			count--
		case s.To-i >= longCells:
			if i = rows.nextRepeat(i); i < s.To {
				count--
			}
		case bytes.Equal(rows.at(i), rows.at(i-1)):
			count--
		}
	}
	return count
}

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
