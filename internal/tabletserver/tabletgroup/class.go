package tabletgroup

import (
	"context"
	"io"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
)

// Clients need not say which of their reads are bulk work. This file tells.

const (
	// A read is bulk work after so many cells. A device's day has a tenth to a half as many.
	longReadCells = 100_000
	// sweepCells takes its place for a read that looks long from the start. It spares small tables, and pages of rows.
	sweepCells = 4096
	// yieldCells is how many cells a read takes between two looks at the clock.
	yieldCells = 256
)

// scanned is what a snapshot's scans have read.
type scanned struct {
	cells, yielded int                        // How many, and how many at their last yield.
	blocks         struct{ cells, bytes int } // The sums over the blocks of their spans.
}

// isSweep reports whether a scan is a piece of one that is too long to be interactive: it takes all of its tablet, or has no end.
func isSweep(set keys.Set, of keys.Range, reverse bool) bool {
	if len(set) != 1 {
		return false
	}
	end := set[0].End
	if reverse {
		end = set[0].Start
	}
	return len(end) == 0 || set[0].Intersect(of).Equal(of)
}

// classedCursor makes a scan take turns with other work, and a long one yield to it.
type classedCursor struct {
	block.Cursor
	ctx       context.Context
	ticket    *admit.Ticket
	scanned   *scanned
	bulkAfter int // Cells.
}

func (c *classedCursor) Next() (block.Span, error) {
	s := c.scanned
	if s.cells-s.yielded >= yieldCells {
		if s.yielded < c.bulkAfter && s.cells >= c.bulkAfter {
			c.ticket.Demote()
		}
		s.yielded = s.cells
		if waited := c.ticket.Yield(c.ctx); waited > 0 {
			slowlog.Of(c.ctx).Within("bulk", waited)
		}
	}
	span, err := c.Cursor.Next()
	s.cells += span.To - span.From
	if span.Block != nil {
		s.blocks.cells, s.blocks.bytes = s.blocks.cells+span.Block.Len(), s.blocks.bytes+span.Block.Size()
	}
	if err == io.EOF && c.bulkAfter == sweepCells { // Only its tablet was short. Others need not make way for it.
		c.ticket.Demote()
	}
	return span, err
}
