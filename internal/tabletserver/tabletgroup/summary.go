package tabletgroup

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/rpc/wire"
)

// summary is what reports say of all the lane's tablets. It changes only with a review, or with the tablets' rows
// or the settings. So it is kept until then: the master asks more often, and each look at every tablet is dear.
type summary struct {
	generation uint64 // Lane.generation, from before it was made.
	load       wire.Load
	busyness   float64
	cold       []*held // The small, unused ones that have a right neighbour.
	movable    []*held // Those that can afford the flushes of a move, the busiest first.
}

// changed follows whatever outdates the summary, other than a review.
func (l *Lane) changed() {
	l.generation.Add(1)
	l.reviews.due.Raise()
}

func (l *Lane) summarize() *summary {
	generation := l.generation.Load()
	if s := l.summary.Load(); s != nil && s.generation == generation {
		return s
	}
	s := &summary{generation: generation}
	l.maintenance.AddTablets(&s.load)
	type loaded struct {
		*held
		load int64
	}
	movable := make([]loaded, 0, s.load.Tablets)
	for h := range l.all() {
		load := h.Meter.Expected()
		s.busyness += float64(load)
		if len(h.Keys.End) > 0 && l.cold(h) {
			s.cold = append(s.cold, h)
		}
		if !h.CompactionPresses() {
			movable = append(movable, loaded{h, load})
		}
	}
	slices.SortFunc(movable, func(a, b loaded) int { return cmp.Compare(b.load, a.load) })
	s.movable = make([]*held, len(movable))
	for i := range movable {
		s.movable[i] = movable[i].held
	}
	l.summary.Store(s)
	return s
}
