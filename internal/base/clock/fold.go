package clock

import (
	"cmp"
	"slices"
)

// maxPauses is how many pauses a history keeps apart. Every read walks them, and every copy of the time has them.
const maxPauses = 64

// Add appends a step, and changes no other copy of h.
func (h *History) Add(s Step) {
	s.Dropped = h.Count() - len(h.Steps)
	h.Steps = append(slices.Clip(h.Steps), s)
}

// Fold bounds the pauses of a history whose last step is one that has just been added.
//
// It adds a step that covers the shorter half of them. Those cannot go at once: a new step revives no cell, so it takes
// its By to hold expiry back in full. A later Fold drops them, and that changes no cutoff.
func (h *History) Fold() {
	last := h.Steps[len(h.Steps)-1]
	first := len(h.Steps)
	for first > 0 && !h.rewinds(first-1) { // Highest needs the earlier steps as they were.
		first--
	}
	kept := slices.Clone(h.Steps[:first])
	var apart []Lapse
	for i := first; i < len(h.Steps); i++ {
		s, covered, needless := h.Steps[i], false, false
		for _, later := range h.Steps[i+1:] {
			if s.Kind == Pause && later.Kind == Pause && later.lapse().Covers(s.lapse()) {
				covered, needless = true, needless || later.Run+later.By+Margin.Microseconds() <= last.After
			}
		}
		if s.Kind == Pause && !covered {
			apart = append(apart, s.lapse())
		}
		if s.Dropped += i - len(kept); !needless {
			kept = append(kept, s)
		}
	}
	if h.Steps = kept; len(apart) <= maxPauses {
		return
	}
	slices.SortStableFunc(apart, func(a, b Lapse) int { return cmp.Compare(a.By, b.By) })
	last.Since, last.Until = apart[0].From, apart[0].To
	for _, l := range apart[:len(apart)-maxPauses/2] {
		last.Since, last.Until, last.By = min(last.Since, l.From), max(last.Until, l.To), l.By
	}
	h.Add(last)
}

// Extends reports whether h is an earlier history, or has come of it.
func (h History) Extends(earlier History) bool {
	rest := earlier.Steps
	for i, s := range h.Steps {
		if i+s.Dropped >= earlier.Count() {
			break
		}
		at := slices.IndexFunc(rest, func(its Step) bool { its.Dropped = s.Dropped; return its == s })
		if at < 0 {
			return false
		}
		rest = rest[at+1:]
	}
	return h.Count() >= earlier.Count()
}

// AddStep adds a step to the record that is to replace old.
func (r *Record) AddStep(kind StepKind, offset int64, old Record) {
	r.Add(Step{Kind: kind, Run: r.Run, Heard: old.Heard, RollCall: old.RollCall, Offset: offset})
}

// AddPause is AddStep for the lapses that old does not cover. It reports whether there are any.
func (r *Record) AddPause(lapses []Lapse, old Record) bool {
	if lapses = slices.DeleteFunc(slices.Clone(lapses), old.Covers); len(lapses) == 0 {
		return false
	}
	r.AddStep(Pause, old.Offset(), old)
	pause := &r.Steps[len(r.Steps)-1]
	pause.Since, pause.After = r.Run, old.Run
	for _, l := range lapses {
		pause.Since, pause.Until, pause.By = min(pause.Since, l.From), max(pause.Until, l.To), max(pause.By, l.By)
	}
	return true
}

// AddKnown is AddStep if every server has now heard of the last move.
func (r *Record) AddKnown(old Record) {
	if moved := old.Last(Move); moved > old.Last(Known) && max(r.Heard, old.RollCall.Heard) > moved {
		r.AddStep(Known, old.Offset(), old)
	}
}
