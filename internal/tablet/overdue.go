package tablet

import (
	"time"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/cell"
	"github.com/terntables/tern/internal/errs"
)

// overdueRetry is about how often the watermark is published.
const overdueRetry = 250 * time.Millisecond

// refuseOverdue makes a cursor fail at a cell that has passed its age limit since the watermark stopped moving. To return the cell
// would be wrong. So would hiding it, since only a published watermark keeps the next owner from bringing it back.
func (v *View) refuseOverdue(cells block.Cursor) block.Cursor {
	if v.t.env.OverdueFor == nil {
		return cells
	}
	horizon := v.t.clock.overdue()
	if horizon <= v.horizon {
		return cells
	}
	return &overdueCursor{Cursor: cells, view: v, horizon: horizon}
}

type overdueCursor struct {
	block.Cursor
	view    *View
	horizon int64
}

func (c *overdueCursor) Next() (block.Span, error) {
	s, err := c.Cursor.Next()
	if err == nil {
		err = s.Block.Load()
	}
	var one cell.Cell
	for i := s.From; err == nil && i < s.To; i++ {
		s.Block.Cell(i, &one)
		if f := c.view.edition.Families.Find(one.Family); f != nil && f.Rule.Expired(0, one.Timestamp, c.horizon) {
			refusal := errs.New(errs.Busy, "a cell is due to expire, and this server has not heard from etcd that it has")
			refusal.RetryAfter = overdueRetry
			err = refusal
		}
	}
	return s, err
}
