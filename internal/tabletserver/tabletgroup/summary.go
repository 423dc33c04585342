package tabletgroup

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/rpc/wire"
)

// summary is what reports say of all the group's tablets. It changes only with a review, or with the tablets' rows
// or the settings. So it is kept until then: the master asks more often, and each look at every tablet is dear.
type summary struct {
	generation uint64 // Group.generation, from before it was made.
	load       wire.Load
	busyness   float64
	cold       []*tabletState // The small, unused ones that have a right neighbour.
	movable    []*tabletState // Those that can afford the flushes of a move, the busiest first.
}

// changed follows whatever outdates the summary, other than a review.
func (tg *Group) changed() {
	tg.generation.Add(1)
	tg.reviews.due.Raise()
}

func (tg *Group) summarize() *summary {
	generation := tg.generation.Load()
	if s := tg.summary.Load(); s != nil && s.generation == generation {
		return s
	}
	s := &summary{generation: generation}
	tg.maintenance.AddTablets(&s.load)
	type loaded struct {
		*tabletState
		load float64
	}
	movable := make([]loaded, 0, s.load.Tablets)
	for tab := range tg.all() {
		load := tab.Meter.Expected()
		s.busyness += load
		if len(tab.Keys.End) > 0 && tg.cold(tab) {
			s.cold = append(s.cold, tab)
		}
		if !tab.CompactionPresses() {
			movable = append(movable, loaded{tab, load})
		}
	}
	slices.SortFunc(movable, func(a, b loaded) int { return cmp.Compare(b.load, a.load) })
	s.movable = make([]*tabletState, len(movable))
	for i := range movable {
		s.movable[i] = movable[i].tabletState
	}
	tg.summary.Store(s)
	return s
}
