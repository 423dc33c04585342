package block

import (
	"bytes"
	"io"
	"iter"

	"github.com/terntables/tern/internal/model/cell"
)

// Span is the cells From <= i < To of a block. It is never empty, and the block
// has at least its rows loaded.
type Span struct {
	Block    *Block
	From, To int
	// Private says that the block's other cells may be dead, so a client must not be sent any that is in no span.
	Private bool
	// Mark says only that the scan has reached a row, of which it has yielded nothing. The span's one cell is a
	// cell.DeleteRow of that, which hides nothing. Only a cursor that was given a Patience yields marks.
	Mark bool
}

// RowStart returns the first cell in s of the row that has cell i.
func (s Span) RowStart(i int) int {
	for row := s.Block.Row(i); i > s.From && bytes.Equal(s.Block.Row(i-1), row); {
		i--
	}
	return i
}

// SkipRow returns the first cell in s, from i on, that is not of the row; or else To.
func (s Span) SkipRow(i int, row []byte) int {
	if i < s.To && bytes.Equal(s.Block.Row(i), row) {
		return s.Block.RowEnd(i, s.To)
	}
	return i
}

// Cursor yields cells in scan order: rows ascending, or descending if reversed,
// and within a row always in the order of cell.CompareInRow. A row may continue
// over any number of spans.
type Cursor interface {
	// Next returns io.EOF at the end. The span is valid until the next call, and what
	// its block's Encoded returns is valid for ever, unless the block is Borrowed.
	Next() (Span, error)
	Close()
}

// Spans yields the spans that a cursor has left, loaded. If it fails, the last pair holds
// the error. The cursor is still to be closed.
func Spans(cursor Cursor) iter.Seq2[Span, error] {
	return func(yield func(Span, error) bool) {
		for {
			span, err := cursor.Next()
			if err == io.EOF { // A wrapped EOF is a failure, not the end.
				return
			}
			if err == nil {
				err = span.Block.Load()
			}
			if !yield(span, err) || err != nil {
				return
			}
		}
	}
}

// Cells is Spans a cell at a time. Each is valid until the next.
func Cells(cursor Cursor) iter.Seq2[*cell.Cell, error] {
	return func(yield func(*cell.Cell, error) bool) {
		var c cell.Cell
		for span, err := range Spans(cursor) {
			if err != nil {
				yield(nil, err)
				return
			}
			for i := span.From; i < span.To; i++ {
				if span.Block.Cell(i, &c); !yield(&c, nil) {
					return
				}
			}
		}
	}
}
