package tablet

import (
	"bytes"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// overdueRetry is about how often the watermark is published.
const overdueRetry = 250 * time.Millisecond

// HoldAt is for a tablet that may go on elsewhere, or under other rules, from an earlier horizon. Its contents must not have changed since.
// ScanForClient then treats a cell that has expired meanwhile as overdue.
func (v *View) HoldAt(horizon int64) { v.reached, v.horizon = v.horizon, min(v.horizon, horizon) }

// refuseOverdue makes a cursor fail at a cell that has passed its age limit since the watermark stopped moving. To return the cell
// would be wrong. So would hiding it, since only a published watermark keeps the next owner from bringing it back.
func (v *View) refuseOverdue(cells block.Cursor, wanted *cell.Bounds) block.Cursor {
	horizon := v.reached
	if v.t.env.OverdueFor != nil {
		horizon = max(horizon, v.t.clock.overdue())
	}
	if horizon <= v.horizon {
		return cells
	}
	return &overdueCursor{Cursor: cells, view: v, horizon: horizon, wanted: wanted}
}

type overdueCursor struct {
	block.Cursor
	view    *View
	horizon int64
	wanted  *cell.Bounds
	stopped bool // The next cell is overdue.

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
		refusal.RetryAfter = overdueRetry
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
			s.To, s.Private = i, true
		}
	}
	return s, err
}

// overdue must be given every cell, in order.
func (c *overdueCursor) overdue(one *cell.Cell) bool {
	rank, f := c.rankOf(one), c.view.edition.Families.Find(one.Family)
	if f == nil || !f.Rule.Expired(rank, one.Timestamp, c.horizon) || c.wanted != nil && c.wanted.Versions > 0 && rank >= c.wanted.Versions {
		return false
	}
	return c.wanted == nil || !c.wanted.Misses(one.Timestamp, one.Timestamp) && c.wanted.Columns.Contains(cell.ColumnKey(one.Family, one.Qualifier))
}
