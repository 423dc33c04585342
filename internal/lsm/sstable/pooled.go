package sstable

import (
	"io"
	"sync"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// A read opens a cursor for each of its ranges in each layer. They would be most of its garbage.
var cursors = sync.Pool{New: func() any { return new(cursor) }}

// pooledCursor is what callers hold, so that a stray second Close cannot reach a cursor that has gone back to the pool.
type pooledCursor struct{ open *cursor }

func (p *pooledCursor) Next() (block.Span, error) {
	if p.open == nil {
		return block.Span{}, io.ErrClosedPipe
	}
	return p.open.Next()
}

// Ready implements mergeiter.Waiter.
func (p *pooledCursor) Ready() bool { return p.open == nil || p.open.Ready() }

// Skip implements mergeiter.Skipper.
func (p *pooledCursor) Skip(spent *cell.Cell, wholeRow bool) {
	if p.open != nil {
		p.open.Skip(spent, wholeRow)
	}
}

func (p *pooledCursor) Close() {
	if c := p.open; c != nil {
		c.Close()
		*c, p.open = cursor{}, nil
		cursors.Put(c)
	}
}
