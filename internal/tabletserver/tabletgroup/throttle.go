package tabletgroup

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/admission"
)

// admit holds a write back while the lane is short of memory. It can be held back
// again by awaitThrottles, while one of its tablets is behind with compaction.
func (l *Lane) admit(ctx context.Context, size int) (release func(), _ error) {
	if err := l.available(); err != nil {
		return nil, err
	}
	return l.admission.Admit(ctx, size)
}

// awaitThrottles keeps a record waiting as long as its tablets' throttles ask. It returns
// the refusals of those that would ask for too long.
func (l *Lane) awaitThrottles(ctx context.Context, rec *record, patience func() time.Duration) (refusals map[*held]error) {
	var longest time.Duration
	for _, p := range rec.parts {
		wait, admitted := admission.MaxDelay, !l.maintenance.AtWall(&p.Tablet)
		if throttle := p.Throttle(); admitted && throttle == nil {
			continue
		} else if admitted {
			wait, admitted = throttle.Admit(time.Now(), p.bytes, patience())
		}
		if admitted {
			longest = max(longest, wait)
			continue
		}
		if refusals == nil {
			refusals = map[*held]error{}
		}
		busy := errs.New(errs.Busy, "the tablet is being written faster than %s can merge its files: slow down", l.Owner.Name)
		busy.RetryAfter = max(wait, admission.MaxDelay/4)
		refusals[p.held] = busy
	}
	if longest > 0 {
		l.admission.Delay(ctx, rec.cells.Size(), longest)
	}
	return refusals
}
