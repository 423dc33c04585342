package tabletgroup

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/admission"
)

// admit holds a write back while the group is short of memory. It can be held back
// again by awaitThrottles, while one of its tablets is behind with compaction.
func (tg *Group) admit(ctx context.Context, size int, longest time.Duration) (release func(), _ error) {
	if err := tg.available(); err != nil {
		return nil, err
	}
	return tg.admission.Admit(ctx, size, longest)
}

// awaitThrottles keeps a record waiting as long as its tablets' throttles ask. It returns
// the refusals of those that would ask for too long.
func (tg *Group) awaitThrottles(ctx context.Context, rec *record, timeout func() time.Duration) (refusals map[*tabletState]error) {
	var longest time.Duration
	for _, p := range rec.parts {
		wait, admitted := admission.MaxDelay, !tg.maintenance.AtWall(&p.Tablet)
		if throttle := p.Throttle(); admitted && throttle == nil {
			continue
		} else if admitted {
			wait, admitted = throttle.Admit(time.Now(), p.bytes, timeout())
		}
		if admitted {
			longest = max(longest, wait)
			continue
		}
		if refusals == nil {
			refusals = map[*tabletState]error{}
		}
		busy := errs.New(errs.Busy, "the tablet is being written faster than %s can merge its files: slow down", tg.Owner.Name)
		busy.RetryAfter = max(wait, admission.MaxDelay/4)
		refusals[p.tabletState] = busy
	}
	if longest > 0 {
		tg.admission.Delay(ctx, rec.Cells.Size(), longest)
	}
	return refusals
}
