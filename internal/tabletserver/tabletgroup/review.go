package tabletgroup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/tabletserver/split"
)

// A review looks at every tablet: it turns counts into rates, sets the throttles, and wakes the goroutines that
// split, flush, tier and trim. With thousands of tablets that is milliseconds of cache misses. So requests
// pay for reviews: one is due when they have done several times its work. This is the group's only regular timer.

const (
	// A review is due after so much work for each tablet, but no more than makes one tablet worth splitting in a second.
	// A written cell is a unit of work, and so are bytesPerWork bytes.
	workPerTablet = 8
	maxReviewWork = 2 * minPieceLoad
	bytesPerWork  = 1 << 10

	// With less work, reviews are only for what time brings about: tablets go idle, and the log's records expire.
	quietPerTablet = 2 * time.Millisecond
	shortestQuiet  = time.Second
	longestQuiet   = 4 * time.Second
)

// reviewSchedule says when the next review is due. It is safe for concurrent use.
type reviewSchedule struct {
	workLeft atomic.Int64
	due      notify.Signal // Also raised when tablets or settings have changed.
}

// worked counts the work of a request.
func (s *reviewSchedule) worked(work int) {
	if left := s.workLeft.Add(-int64(work)); left <= 0 && left+int64(work) > 0 {
		s.due.Raise()
	}
}

// await returns when the next review of so many tablets is due, which is no sooner than split.Period from now.
func (s *reviewSchedule) await(ctx context.Context, tablets int) error {
	began := time.Now()
	s.workLeft.Store(int64(min(1+workPerTablet*tablets, maxReviewWork)))
	select {
	case <-s.due:
		return backoff.Sleep(ctx, split.Period-time.Since(began))
	case <-time.After(min(max(quietPerTablet*time.Duration(tablets), shortestQuiet), longestQuiet)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (tg *Group) reviewInBackground() {
	var generation uint64
	var followedUp time.Time
	for last := time.Now(); tg.reviews.await(tg.ctx, tg.layout.Load().count()) == nil; {
		now := time.Now()
		tg.measure(now.Sub(last))
		last = now
		t := tg.totals.Load()
		if t.throttled > 0 || t.judging || tg.maintenance.Busy() {
			tg.reviews.due.Raise()
		} else if !t.hot && tg.generation.Load() == generation && now.Sub(followedUp) < followUpAfter(tg.layout.Load().count()) {
			continue
		}
		generation, followedUp = tg.generation.Add(1), now
		tg.splitDue.Raise()
		tg.keeper.trimDue.Raise()
		tg.maintenance.Review()
	}
}

// followUpAfter is the least time between the walks that reviews wake, while no tablet is hot and nothing has changed.
// Those cost five times the review itself. Reviews that only time brings about always have them.
func followUpAfter(tablets int) time.Duration {
	return min(quietPerTablet*time.Duration(tablets), longestQuiet) / 4
}
