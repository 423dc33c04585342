// Package reduce turns the cells of a scan into a small answer: a count of rows, the
// first row that passes a filter, or a numeric column's figures by bucket of time.
//
// A tablet's owner folds its cells, and the client adds up the owners' answers.
package reduce

import (
	"bytes"
	"io"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
)

// Reducer takes in the cells of one range after another.
type Reducer interface {
	// Begin says that the cells to come are of another range.
	Begin()
	// Add takes cells in scan order. Their block may have only its rows loaded.
	Add(block.Span) error
}

// Folder passes cursors through a filter to a Reducer.
type Folder struct {
	Reducer Reducer
	Filter  *filter.Program // May be nil.
	// Enough reports whether to stop at the end of the present row.
	Enough func() bool

	Cells int64 // How many it has seen, before the filter.

	filtered block.Block
	row      []byte // The last that was seen in this range, or empty.
}

// Fold reduces whole rows of a cursor: at least one, unless it has none. If it stops
// before their end, it returns the key of the first row that it has left out.
func (f *Folder) Fold(cells block.Cursor) (next []byte, err error) {
	f.Reducer.Begin()
	f.row = f.row[:0]
	for {
		span, err := cells.Next()
		if err == io.EOF { // A wrapped EOF is a failure, not the end.
			return nil, f.endRow()
		}
		if err == nil {
			next, err = f.take(span)
		}
		if next != nil || err != nil {
			return next, err
		}
	}
}

func (f *Folder) take(s block.Span) (next []byte, err error) {
	if s.Mark {
		return bytes.Clone(s.Block.Row(s.From)), f.endRow()
	}
	first, byRow := f.Reducer.(*FirstRows)
	enough := f.Enough()
	if !byRow && !enough {
		return nil, f.feed(s, s.To)
	}
	if len(f.row) == 0 {
		f.row = append(f.row, s.Block.Row(s.From)...)
	}
	for {
		end := s.SkipRow(s.From, f.row)
		if err := f.feed(s, end); err != nil || end == s.To {
			return nil, err
		}
		if err := f.endRow(); err != nil {
			return nil, err
		}
		if enough || byRow && first.Found() {
			return bytes.Clone(s.Block.Row(end)), nil
		}
		s.From, f.row = end, append(f.row[:0], s.Block.Row(end)...)
	}
}

// feed passes on the cells of s before end.
func (f *Folder) feed(s block.Span, end int) error {
	if s.To = end; s.From == end {
		return nil
	}
	f.Cells += int64(end - s.From)
	f.row = append(f.row[:0], s.Block.Row(end-1)...)
	if f.Filter == nil {
		return f.Reducer.Add(s)
	}
	if whole, err := f.Filter.Sift(s, &f.filtered); err != nil {
		return err
	} else if whole {
		return f.Reducer.Add(s)
	}
	return f.drain()
}

func (f *Folder) endRow() error {
	if err := f.Filter.End(&f.filtered); err != nil {
		return err
	}
	return f.drain()
}

func (f *Folder) drain() error {
	if f.filtered.Len() == 0 {
		return nil
	}
	defer f.filtered.Reset()
	return f.Reducer.Add(block.Span{Block: &f.filtered, To: f.filtered.Len()})
}
