package clustertime

// A slow message looks like a pause: of the server if it is a poll, and of the leader if it is the answer.
// So the leader takes the worst that a server's word allows. If clock.Margin does not cover that, a step must.

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// promptWithin is how long expiry waits for a prompter word, so that one slow message costs no step.
	promptWithin = 2 * second
	// slowSpell is how far the step for a slow link reaches ahead, so that the next words cost none.
	slowSpell = 60 * second
)

// doubt is what the leader needs to judge a server's next word.
type doubt struct {
	gained    int64 // Its clock.Standing.Gained when it last vouched.
	slowSince int64 // The run count at its first word since then that was too slow, or zero.
}

// allowForDelay reports whether the next record keeps the cells that a server has stamped since it last vouched for their whole age limit.
// The standing had arrived by a run count.
func (j *judge) allowForDelay(id ids.Incarnation, its clock.Standing, answered int64) bool {
	d := j.doubts[id]
	unproven := max(answered-its.Run, its.Ahead)
	gained := max(its.Gained-max(its.Settled, d.gained), its.Pushed)
	if its.Lapse != nil && unproven > covered { // It has found a pause, and is still behind.
		gained = max(gained, its.Lapse.By)
	}
	l := clock.Lapse{From: j.heard[id] - covered, To: answered, By: max(answered-its.Run+gained, unproven) - covered}
	if l.By > 0 && !j.covers(l) {
		if gained <= clock.MinPause.Microseconds() {
			if d.slowSince = cmp.Or(d.slowSince, j.run); j.run-d.slowSince < promptWithin {
				j.doubts[id] = d
				return false
			}
			l.To, l.By = l.To+slowSpell, 2*l.By+covered // One server may be as far behind as another is ahead.
		}
		j.lapses = append(j.lapses, l)
	}
	j.doubts[id] = doubt{gained: max(its.Gained, d.gained)}
	return true
}

// covers reports whether the next record has a step for a lapse.
func (j *judge) covers(l clock.Lapse) bool {
	ending := j.expireAt > j.published.Last(clock.Expire) // The published steps are about to lose their effect.
	return slices.ContainsFunc(j.lapses, func(noted clock.Lapse) bool { return noted.Covers(l) }) || !ending && j.published.Covers(l)
}
