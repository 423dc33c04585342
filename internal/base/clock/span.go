package clock

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// maxMoves is how many known moves a history keeps apart.
const maxMoves = 1024

// FoldMoves bounds the moves of the record that is to replace old, and that has just been given one.
//
// It adds a Span over two of them. Once no cutoff can lie within that, a later call drops the first, and that changes no result of Highest.
func (r *Record) FoldMoves(old Record) { r.foldMoves(old, maxMoves) }

func (r *Record) foldMoves(old Record, limit int) {
	var waiting []Step
	for _, span := range old.Steps {
		if span.Kind != Span {
			continue
		}
		if !slices.ContainsFunc(r.between(span.Since, span.Until), func(s Step) bool { return s.Kind == Known }) {
			continue // Its moves have gone.
		}
		if old.hasPassed(span) {
			r.dropWithin(span)
		} else {
			waiting = append(waiting, span)
		}
	}
	var known []int
	for i := range r.Steps {
		if r.Steps[i].Kind == Known {
			known = append(known, i)
		}
	}
	if len(known)-len(waiting) <= limit {
		return
	}
	if since, until := r.cheapestSpan(known, waiting); until != 0 {
		r.AddStep(Span, r.Offset(), old)
		span := &r.Steps[len(r.Steps)-1]
		span.Since, span.Until = since, until
	}
}

// between returns the steps from one run count until just before another.
func (h History) between(since, until int64) []Step {
	byRun := func(s Step, run int64) int { return cmp.Compare(s.Run, run) }
	from, _ := slices.BinarySearchFunc(h.Steps, since, byRun)
	to, _ := slices.BinarySearchFunc(h.Steps, until, byRun)
	return h.Steps[from:to]
}

// cheapestSpan returns the one that delays cells by the least share of their age, or zeros. It takes the indexes of the Known steps.
func (r *Record) cheapestSpan(known []int, waiting []Step) (since, until int64) {
	least := math.Inf(1)
	for i := 2; i < len(known); i++ {
		steps := r.Steps[known[i-2] : known[i]+1]
		first, last := steps[0], steps[len(steps)-1]
		share := float64(last.Run-first.Run+highestOffset(steps)-first.Offset) / float64(r.Run-first.Run)
		overlaps := func(s Step) bool { return s.Since <= last.Run && first.Run < s.Until }
		if share < least && foldable(steps) && !slices.ContainsFunc(waiting, overlaps) {
			least, since, until = share, first.Run+1, last.Run
		}
	}
	return since, until
}

// foldable reports whether earlier cutoffs can do without all but the last move of some steps. They need the least offset.
func foldable(steps []Step) bool {
	return !slices.ContainsFunc(steps, func(s Step) bool { return s.Kind == Expire }) &&
		!slices.ContainsFunc(steps, func(s Step) bool { return s.Offset < steps[0].Offset && s.Run < History{Steps: steps}.Last(Move) })
}

func highestOffset(steps []Step) int64 {
	return slices.MaxFunc(steps, func(a, b Step) int { return cmp.Compare(a.Offset, b.Offset) }).Offset
}

// hasPassed reports whether every age limit that had entered a span before its step has left it, and is beyond any cutoff that it had there.
func (r *Record) hasPassed(span Step) bool {
	oldest := time.Duration(span.Run-span.Since) * time.Microsecond
	cutoff, from := r.cutoffAndRun(oldest)
	return from > span.Until && cutoff >= span.Until+highestOffset(r.between(span.Since-1, span.Until+1))
}

// dropWithin drops all but the last move of a span, and the spans within it.
func (h *History) dropWithin(span Step) {
	lastMove := History{Steps: h.between(span.Since, span.Until)}.Last(Move)
	kept := make([]Step, 0, len(h.Steps))
	for i, s := range h.Steps {
		moot := (s.Kind == Move || s.Kind == Known) && span.Since <= s.Run && s.Run < lastMove
		covered := s.Kind == Span && s.Run < span.Run && span.Since <= s.Since && s.Until <= span.Until
		if s.Dropped += i - len(kept); !moot && !covered {
			kept = append(kept, s)
		}
	}
	h.Steps = kept
}
