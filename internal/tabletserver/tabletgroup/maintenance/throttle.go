package maintenance

import (
	"time"

	"github.com/terntables/tern/internal/tabletserver/backpressure"
)

// AdjustThrottle reports whether the tablet's writers are then being held back.
func (m *Manager) AdjustThrottle(t *Tablet, backlog backpressure.Backlog, tablets int, elapsed time.Duration) bool {
	var next *backpressure.Throttle
	if old, n := t.throttle.Load(), t.currentNeed(); m.pushback.Load() && (old != nil || n.overdue() && !m.canMergeFaster(n)) {
		next = backpressure.Adjust(old, backpressure.Debt{
			Depth:      n.depth,
			Overdue:    n.overdue(),
			Buffered:   t.Buffered(),
			FlushBytes: max(t.lastFlush.buffered.Load(), m.cfg.Admission.FlushAbove()/int64(max(tablets, 1))),
			Backlog:    backlog,
			Written:    t.Meter.Rates().BytesPerS,
		}, elapsed)
	}
	t.throttle.Store(next)
	return next != nil || m.AtWall(t)
}

// canMergeFaster reports whether merging is only taking its time. The backlog is
// then no measure of how long a tablet would wait, were its need to grow pressing.
func (m *Manager) canMergeFaster(n *need) bool {
	return n.depth <= pressingDepth && int(m.merges.Load()) < m.cfg.Workers && !m.pacer.Limited()
}

// AtWall reports whether a tablet is too deep to take any write.
func (m *Manager) AtWall(t *Tablet) bool {
	return t.depth.Load() >= backpressure.MaxDepth && m.pushback.Load()
}

// tooDeepToFlush bounds the files of a read. It allows one flush at the wall, so
// that a tablet there keeps no memory from the others, and no log from being trimmed.
func (m *Manager) tooDeepToFlush(t *Tablet) bool {
	return m.AtWall(t) && t.depth.Load() > backpressure.MaxDepth
}

// Throttle returns what paces the tablet's writes, or nil unless compaction is behind.
func (t *Tablet) Throttle() *backpressure.Throttle { return t.throttle.Load() }
