package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/errs"
)

// Writes pile up during a recovery, and each attempt routes and encodes all their rows.
// Thousands at once would starve the very look-ups that could find the new servers. So
// those that have long had no server take turns.
const (
	// backlogAfter is more than a tablet takes to move. It also ends a turn, so that
	// calls to a frozen server keep nobody else from trying.
	backlogAfter = 250 * time.Millisecond
	// backlogRows may be tried at once, and a write counts as at least leastRows.
	backlogRows = 64 << 10
	leastRows   = 16
)

type backlog struct{ rows *semaphore.Weighted }

func newBacklog() backlog { return backlog{semaphore.NewWeighted(backlogRows)} }

// turn returns when a write that was last refused in that way may try again, or ctx has ended.
func (b backlog) turn(ctx context.Context, refusal error, began time.Time, rows int) (end func()) {
	weight := int64(min(max(rows, leastRows), backlogRows))
	if refusal == nil || errs.Is(refusal, errs.Busy) || time.Since(began) < backlogAfter || b.rows.Acquire(ctx, weight) != nil {
		return func() {}
	}
	release := sync.OnceFunc(func() { b.rows.Release(weight) })
	limit := time.AfterFunc(backlogAfter, release)
	return func() { limit.Stop(); release() }
}
