package tablet

import (
	"bytes"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// overdueAfter is how long after its expiry a cell may still be returned, beyond clock.Margin. Servers advance the watermark sooner.
	overdueAfter = 900 * time.Millisecond
	// overdueRetry is about how often the watermark is published.
	overdueRetry = 250 * time.Millisecond
)

// HoldAt is for a tablet whose rule version may be about to end at an earlier horizon. Its contents must not have changed since.
// The view then shows the cells that have expired meanwhile, since they may be live in the next rule version.
func (v *View) HoldAt(horizon clock.Horizon) {
	v.horizon, v.held = v.horizon.Min(horizon, v.edition.ages), true
}

// refuseOverdue makes a cursor fail at a cell that has passed its age limit since the watermark stopped moving, as while etcd has no quorum.
// To return the cell would be wrong. So would hiding it, since only a published watermark keeps the next owner from bringing it back.
func (v *View) refuseOverdue(cells block.Cursor, wanted *cell.Bounds) block.Cursor {
	if v.t.env.Time == nil || len(v.edition.ages) == 0 || v.held {
		return cells
	}
	due := v.t.env.Time.Awaited(overdueAfter)
	if due == nil {
		return cells
	}
	c := &overdueCursor{Cursor: cells, wanted: wanted}
	c.families, c.horizon = underOneHorizon(v.edition.Families, due.Horizon(v.edition.ages))
	return c
}

type overdueCursor struct {
	block.Cursor
	families schema.Families
	horizon  int64
	wanted   *cell.Bounds
	stopped  bool // The next cell is overdue.

	row, family, qualifier []byte // Of the last cell,
	rank                   int    // and how many live versions came before it.
}

// rankOf must be given every cell, in order.
func (c *overdueCursor) rankOf(one *cell.Cell) int {
	c.rank++
	if !bytes.Equal(one.Row, c.row) || !bytes.Equal(one.Family, c.family) || !bytes.Equal(one.Qualifier, c.qualifier) {
		c.row, c.family, c.qualifier = append(c.row[:0], one.Row...), append(c.family[:0], one.Family...), append(c.qualifier[:0], one.Qualifier...)
		c.rank = 0
	}
	return c.rank
}

// Next first yields what comes before an overdue cell, since the reader may want no more.
func (c *overdueCursor) Next() (block.Span, error) {
	if c.stopped {
		refusal := errs.New(errs.Busy, "a cell is due to expire, and this server has not heard from etcd that it has: if this lasts, see tern status")
		refusal.RetryAfter, refusal.Scope, refusal.Tell = overdueRetry, errs.OfTablet, true
		return block.Span{}, refusal
	}
	s, err := c.Cursor.Next()
	if err == nil {
		err = s.Block.Load()
	}
	var one cell.Cell
	for i := s.From; err == nil && i < s.To; i++ {
		s.Block.Cell(i, &one)
		if c.stopped = c.overdue(&one); c.stopped && i == s.From {
			return c.Next()
		} else if c.stopped {
			s.To = i
		}
	}
	s.Private = true // The block's other cells may be overdue.
	return s, err
}

// overdue must be given every cell, in order.
func (c *overdueCursor) overdue(one *cell.Cell) bool {
	rank, f := c.rankOf(one), c.families.Find(one.Family)
	if f == nil || !f.Rule.Expired(rank, one.Timestamp, c.horizon) || c.wanted != nil && c.wanted.Versions > 0 && rank >= c.wanted.Versions {
		return false
	}
	return c.wanted == nil || !c.wanted.Misses(one.Timestamp, one.Timestamp) && c.wanted.Columns.Contains(cell.ColumnKey(one.Family, one.Qualifier))
}
