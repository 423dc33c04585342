package changes

import (
	"context"
	"iter"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

// pageBytes of pieces are a few thousand readings. A page ends only where a batch's pieces in one partition do, so it may have more.
const pageBytes = 64 << 10

// Page is some whole changes, in order. Nothing else uses its memory.
type Page struct {
	Bookmark Bookmark // Just after them.

	stored []byte // The pieces, end to end.
	rows   []row
	pieces []stream.Piece
}

type row struct {
	key   stream.Key
	start int // In stored.
}

func (p *Page) decode() error {
	p.pieces = make([]stream.Piece, len(p.rows))
	for i, r := range p.rows {
		end := len(p.stored)
		if i+1 < len(p.rows) {
			end = p.rows[i+1].start
		}
		if before := r.key; before.Number > 0 {
			if before.Number--; i == 0 || p.rows[i-1].key != before {
				return errs.New(errs.Corrupt, "piece %+v of a stream is missing", before)
			}
		}
		if err := p.pieces[i].Decode(r.key, p.stored[r.start:end:end]); err != nil {
			return err
		}
	}
	return nil
}

// Changes yields them in order. One that is Continued has more cells in the next.
func (p *Page) Changes() iter.Seq[stream.Change] {
	return func(yield func(stream.Change) bool) {
		for i := range p.pieces {
			for _, change := range p.pieces[i].Changes() {
				if !yield(change) {
					return
				}
			}
		}
	}
}

// pager is the client.Sink that cuts a window into pages.
type pager struct {
	page  *Page
	turn  func(full *Page, next stream.Key) bool
	bytes int // Of all its pages.
}

// Cells implements client.Sink.
func (s *pager) Cells(span block.Span) error {
	var c cell.Cell
	for i := span.From; i < span.To; i++ {
		span.Block.Cell(i, &c)
		key, err := stream.ParseKey(c.Row)
		if err != nil {
			return err
		}
		if rows := s.page.rows; len(rows) == 0 || rows[len(rows)-1].key != key {
			if key.Number == 0 && len(s.page.stored) >= pageBytes {
				if !s.turn(s.page, key) {
					return context.Canceled
				}
				s.page = new(Page)
			}
			s.page.rows = append(s.page.rows, row{key, len(s.page.stored)})
		}
		s.page.stored = append(s.page.stored, c.Value...)
		s.bytes += len(c.Value)
	}
	return nil
}

// Whole implements client.Sink.
func (s *pager) Whole(*keys.Range) error { return nil }

// Restart implements client.Sink.
func (s *pager) Restart() error {
	p := s.page
	last := len(p.rows) - 1
	p.stored, p.rows = p.stored[:p.rows[last].start], p.rows[:last]
	return nil
}
