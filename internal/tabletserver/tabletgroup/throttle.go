package tabletgroup

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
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
func (l *Lane) awaitThrottles(ctx context.Context, rec *record) (refusals map[*held]error) {
	var longest time.Duration
	for _, p := range rec.parts {
		wait, admitted := admission.MaxDelay, !l.atWall(p.held)
		if throttle := p.throttle.Load(); admitted && throttle == nil {
			continue
		} else if admitted {
			wait, admitted = throttle.Admit(time.Now(), p.bytes, l.admission.Patience())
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

// adjustThrottle reports whether the tablet's writers are then being held back.
func (l *Lane) adjustThrottle(h *held, backlog backpressure.Backlog, tablets int, elapsed time.Duration) bool {
	var next *backpressure.Throttle
	if old, n := h.throttle.Load(), h.currentNeed(); l.advice.Load().Pushback && (old != nil || n.overdue() && !l.canMergeFaster(n)) {
		next = backpressure.Adjust(old, backpressure.Debt{
			Depth:      n.depth,
			Overdue:    n.overdue(),
			Buffered:   h.buffered(),
			FlushBytes: max(h.lastFlush.buffered.Load(), l.admission.FlushAbove()/int64(max(tablets, 1))),
			Backlog:    backlog,
			Written:    h.meter.Rates().BytesPerS,
		}, elapsed)
	}
	h.throttle.Store(next)
	return next != nil || l.atWall(h)
}

// canMergeFaster reports whether merging is only taking its time. The backlog is
// then no measure of how long a tablet would wait, were its need to grow pressing.
func (l *Lane) canMergeFaster(n *need) bool {
	return n.depth <= pressingDepth && int(l.merges.Load()) < l.Workers && !l.pacer.Limited()
}

// atWall reports whether a tablet is too deep to take any write.
func (l *Lane) atWall(h *held) bool {
	return h.merging.depth.Load() >= backpressure.MaxDepth && l.advice.Load().Pushback
}

// tooDeepToFlush bounds the files of a read. It allows one flush at the wall, so
// that a tablet there keeps no memory from the others, and no log from being trimmed.
func (l *Lane) tooDeepToFlush(h *held) bool {
	return l.atWall(h) && h.merging.depth.Load() > backpressure.MaxDepth
}
