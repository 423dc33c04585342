package sstable

import (
	"io"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/keys"
)

// wholeBlock is a cursor with one span.
type wholeBlock struct{ cells *block.Block }

func (w *wholeBlock) Close() {}

func (w *wholeBlock) Next() (block.Span, error) {
	b := w.cells
	if w.cells = nil; b == nil {
		return block.Span{}, io.EOF
	}
	return block.Span{Block: b, To: b.Len()}, nil
}

func TestAResidentsTailsExcludeLaterTimesAndNoRow(t *testing.T) {
	cells := blocktest.Sort(blocktest.Shape(blocktest.Fleet).Rows(20, 0, 300))
	r, err := NewResident(&wholeBlock{blocktest.Block(cells)}, Layout{})
	testkit.Check(t, err)
	onFrom := func(row []byte) keys.Range { return keys.Range{Start: row, End: keys.Prefix(row[:8]).End} }
	later := onFrom(blocktest.Fleet(7, 302)[0].Row)
	testkit.Equal(t, "excluded without tails", r.Excludes(later), false)
	r.FindTails()
	testkit.Equal(t, "excluded with tails", r.Excludes(later), true)
	testkit.Equal(t, "due again", r.TailsDue(1000), false)
	for _, c := range cells {
		if r.Excludes(onFrom(c.Row)) || r.Excludes(keys.Single(c.Row)) {
			t.Fatalf("row %x is excluded", c.Row)
		}
	}
}
