package tern

import (
	"bytes"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// A sink that has held a row larger than this is not worth pooling.
const (
	keptRowBytes = 1 << 20
	keptRowCells = 1 << 12
)

// names turns families and labels into strings, allocating once for each.
type names struct {
	family string // Of the last cell, and most likely of the next.
	known  map[string]string
}

func (n *names) intern(name []byte) string {
	s, ok := n.known[string(name)]
	if !ok {
		if n.known == nil || len(n.known) > 2*schema.MaxFamilies {
			n.known = map[string]string{}
		}
		s = string(name)
		n.known[s] = s
	}
	return s
}

func (n *names) convert(from *cell.Cell, to *Cell) {
	if string(from.Family) != n.family {
		n.family = n.intern(from.Family)
	}
	to.Family, to.Qualifier, to.Timestamp, to.Value, to.Label = n.family, from.Qualifier, Timestamp(from.Timestamp), from.Value, ""
	if from.Kind == cell.Labelled {
		label, value := from.Label()
		to.Label, to.Value = n.intern(label), value
	}
}

// rowSink yields rows that point into the block they came in. Only the last row
// of a span is copied, since more of it may follow.
type rowSink struct {
	yield      func(Row, error) bool
	yieldBlock func(Block, error) bool // Takes its place, unless nil.
	names      names
	cells      []Cell
	held       block.Block // The cells so far of a row that is not known to be whole.
	large      bool
}

var rowSinks = sync.Pool{New: func() any { return new(rowSink) }}

func newRowSink(yield func(Row, error) bool) *rowSink {
	s := rowSinks.Get().(*rowSink)
	s.yield = yield
	return s
}

func (s *rowSink) release() {
	if !s.large && cap(s.cells) <= keptRowCells {
		s.yield, s.yieldBlock = nil, nil
		s.held.Reset()
		clear(s.cells[:cap(s.cells)])
		rowSinks.Put(s)
	}
}

// Cells implements client.Sink.
func (s *rowSink) Cells(span block.Span) error {
	b, from, tail := span.Block, span.From, span.RowStart(span.To-1)
	if s.held.Len() > 0 {
		from = span.SkipRow(from, s.held.Row(0))
		s.hold(b, span.From, from)
		if key := s.held.Row(0); int64(s.held.Size()-s.held.Len()*len(key)) > block.MaxHeldBytes {
			return errs.New(errs.Precondition, "row %s has over 4 GiB, too much to hold whole: filter it, or use ScanCells", keys.Quote(key))
		}
		if from == span.To {
			return nil
		}
		if err := s.Whole(nil); err != nil {
			return err
		}
	}
	if err := s.yieldRows(b, from, tail); err != nil {
		return err
	}
	s.hold(b, tail, span.To)
	return nil
}

func (s *rowSink) hold(b *block.Block, from, to int) {
	if from < to {
		s.held.AddSpan(block.Span{Block: b, From: from, To: to})
		s.large = s.large || s.held.Size() > keptRowBytes
	}
}

// yieldRows yields cells that make up whole rows.
func (s *rowSink) yieldRows(b *block.Block, from, to int) error {
	if s.yieldBlock != nil {
		if from < to && !s.yieldBlock(Block{b, from, to, &s.names}, nil) {
			return errStopped
		}
		return nil
	}
	var c cell.Cell
	for i, n := from, 0; i < to; i++ {
		if n == len(s.cells) {
			s.cells = append(s.cells, Cell{})
		}
		b.Cell(i, &c)
		s.names.convert(&c, &s.cells[n])
		if n++; i+1 < to && bytes.Equal(b.Row(i+1), c.Row) {
			continue
		}
		if !s.yield(Row{Key: c.Row, Cells: s.cells[:n:n]}, nil) {
			return errStopped
		}
		n = 0
	}
	return nil
}

// Whole implements client.Sink.
func (s *rowSink) Whole(*keys.Range) error {
	defer s.held.Reset()
	return s.yieldRows(&s.held, 0, s.held.Len())
}

// Restart implements client.Sink.
func (s *rowSink) Restart() error {
	s.held.Reset()
	return nil
}

// cellSink yields cells as they come.
type cellSink struct {
	yield func(RowCell, error) bool
	names names
}

// Cells implements client.Sink.
func (s *cellSink) Cells(span block.Span) error {
	var c cell.Cell
	for i := span.From; i < span.To; i++ {
		span.Block.Cell(i, &c)
		out := RowCell{Key: c.Row}
		if s.names.convert(&c, &out.Cell); !s.yield(out, nil) {
			return errStopped
		}
	}
	return nil
}

// Whole implements client.Sink.
func (s *cellSink) Whole(*keys.Range) error { return nil }

// Restart implements client.Sink.
func (s *cellSink) Restart() error {
	if !s.yield(RowCell{}, ErrRowRestarted) {
		return errStopped
	}
	return nil
}
