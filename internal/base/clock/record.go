package clock

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Margin is how long every cell outlives its age limit. It covers a pause of up to MinPause, and a poll's time on its way.
	Margin = 250 * time.Millisecond
	// MaxSilence is how long a server may be out of touch before the shortest age limits wait for it in cluster version 3.
	MaxSilence = 30 * time.Second
)

// Record is the cluster's time, as it is published in etcd. It is never modified.
//
// The run count goes by elapsed time while the cluster runs, and stands still while no machine is up. No wall clock moves it.
// The cluster time is the run count plus an offset, which changes in steps to follow the machines' clocks.
//
// An age limit is counted on the run count: a cell has expired if it is too old even by the least offset
// that was in use during the last age limit of running. So no step forward expires a cell. See Cutoff.
//
// A timestamp expires only once every server that could have chosen it has vouched for it, to a leader or in a RollCall. If one was behind then,
// or has died and may have been, a step keeps the timestamp for that much longer.
type Record struct {
	// Run is the run count, in microseconds. It began as the time of day, and never goes back.
	Run int64
	// Heard is the run count up to which every server has vouched for its timestamps. Only a leader raises it, and it never goes back.
	Heard int64
	// RollCall may reach beyond Heard, from cluster version 6. It goes back only to zero, once Heard has passed it.
	RollCall RollCall `json:",omitzero" cbor:",omitzero"`
	// Term is the run count at which the latest leader began.
	Term int64
	// WaitUntil, unless it is zero, keeps servers from choosing timestamps. After an outage, it gives the clocks time to be read.
	// It is the run count at which the leader means to clear it.
	WaitUntil int64 `cbor:",omitempty"`
	// StrictFrom, unless it is zero, is the run count since which a short silence holds age limits of over MaxOffset. Cluster version 3 lacks it.
	StrictFrom int64 `cbor:",omitempty"`
	// VouchedFrom, unless it is zero, is that since which any silence holds every age limit, and cells get the Margin. It is from cluster version 5.
	// Until then every program must give a record the same cutoffs, since a tablet may move between them.
	VouchedFrom int64 `cbor:",omitempty"`
	History
}

// History is the part of a Record that seldom changes.
type History struct {
	// Steps is oldest first. An age limit that is set later may reach back to any of them, so one goes only if that changes no cutoff: see Fold and FoldMoves.
	Steps []Step `json:",omitzero" cbor:",omitempty"`
	// Leaps were recorded by cluster version 2, oldest first. None is added.
	Leaps []Leap `json:",omitzero" cbor:",omitempty"`
}

// StepKind says what happened at a Step. Its values are stored.
type StepKind string

const (
	// Move changes the offset: after an outage, or because the clocks were set.
	Move StepKind = "move"
	// Known says that every server has heard of the moves before it, or has been fenced. Until then some may use an earlier offset.
	Known StepKind = "known"
	// Silence says that some server may have been paused since the step's Heard, and have chosen timestamps as if no time had passed.
	Silence StepKind = "silence"
	// Pause says that some server's timestamps were behind by the step's By, at most from its Since to its Until. Cluster version 3 lacks it.
	Pause StepKind = "pause"
	// Span keeps the timestamps from its Since to its Until for as long as the last of them, so that moves can go. It is from cluster version 6.
	Span StepKind = "span"
	// Expire is a person's word that the time is right, and that every cell is as old as its timestamp says.
	Expire StepKind = "expire"
)

// Step is an event in the history of the cluster time.
type Step struct {
	Kind StepKind
	// Run and Heard are those of the record that first had the step, and of the one before that.
	Run, Heard int64
	Offset     int64 // From then on.
	Since, By  int64 `json:",omitzero" cbor:",omitempty"` // Only of a Pause or a Span.
	Until      int64 `json:",omitzero" cbor:",omitempty"` // Likewise, from cluster version 5. Zero stands for Run.
	After      int64 `json:",omitzero" cbor:",omitempty"` // Likewise: the Run of the record before.
	Dropped    int   `json:",omitzero" cbor:",omitempty"` // How many of the steps before it have gone, from cluster version 6.
	// RollCall is that of the record before.
	RollCall RollCall `json:",omitzero" cbor:",omitzero"`
}

func (s Step) until() int64 { return cmp.Or(s.Until, s.Run) }

// Leap says that the cells with timestamps from From to To are younger than they look, by at most By.
type Leap struct {
	From, To, By int64
}

// Offset returns the cluster time less the run count.
func (h History) Offset() int64 {
	if len(h.Steps) == 0 {
		return 0
	}
	return h.Steps[len(h.Steps)-1].Offset
}

// Count returns how many steps there have been, with those that have gone.
func (h History) Count() int {
	if len(h.Steps) == 0 {
		return 0
	}
	return len(h.Steps) + h.Steps[len(h.Steps)-1].Dropped
}

// Last returns the run count of the latest step of a kind, or zero.
func (h History) Last(kind StepKind) int64 {
	for _, s := range slices.Backward(h.Steps) {
		if s.Kind == kind {
			return s.Run
		}
	}
	return 0
}

// Time returns the cluster time at the record's run count.
func (r *Record) Time() int64 { return r.Run + r.Offset() }

// Due returns the time by which cells expire if there is no lag.
func (r *Record) Due() int64 { return r.lessMargin(r.Run) + r.Offset() }

// lessMargin takes the Margin off a run count. The result stands still at VouchedFrom, so no cell returns there.
func (r *Record) lessMargin(run int64) int64 {
	if !r.vouchedAt(run) {
		return run
	}
	return max(run-Margin.Microseconds(), r.VouchedFrom)
}

func (r *Record) vouchedAt(run int64) bool { return r.VouchedFrom != 0 && run >= r.VouchedFrom }

// Cutoff returns the timestamp before which cells with an age limit have expired.
// From one record to the next it goes back only at a step that lowers the offset, or at Expire: see Highest.
func (r *Record) Cutoff(age time.Duration) int64 {
	cutoff, _ := r.cutoffAndRun(age)
	return cutoff
}

// cutoffAndRun also returns the run count that the cutoff stands for.
func (r *Record) cutoffAndRun(age time.Duration) (cutoff, from int64) {
	steps, leaps, firstOffset := r.Steps, r.Leaps, int64(0)
	for i, s := range r.Steps {
		if s.Kind == Expire {
			steps, leaps, firstOffset = r.Steps[i+1:], nil, s.Offset
		}
	}

	// A silence counts as part of the age limit that it overlaps.
	start := r.lessMargin(r.Run) - age.Microseconds()
	from = min(start, r.heldBy(r.Heard, r.RollCall, age))
	for _, s := range steps {
		if s.Kind == Silence && s.Run >= start {
			from = min(from, r.heldAt(s.Heard, age))
		}
		if s.Kind == Pause && s.until() >= start {
			expired := r.lessMargin(cmp.Or(s.After, s.Run)) - age.Microseconds() // Before the step, and so for good.
			if r.vouchedAt(s.Run) {
				expired = min(expired, r.heldBy(s.Heard, s.RollCall, age))
			}
			from = min(from, max(start-s.By, s.Since, expired))
		}
	}
	for i := range steps {
		if s := &steps[i]; s.Kind == Span && from <= s.Until {
			from = min(from, max(s.Since, s.Run-age.Microseconds())) // What had expired before the step stays so.
		}
	}

	// Each offset was in use from its move until the next move was known.
	least, until, known := int64(math.MaxInt64), int64(math.MaxInt64), int64(math.MaxInt64)
	for _, s := range slices.Backward(steps) {
		if s.Kind == Known {
			known = s.Run
		} else if s.Kind == Move && until >= from {
			least, until = min(least, s.Offset), known
		}
	}
	if until >= from {
		least = min(least, firstOffset)
	}

	cutoff = from + least
	for _, leap := range slices.Backward(leaps) {
		if leap.From < cutoff && cutoff <= leap.To+leap.By {
			cutoff = max(leap.From, cutoff-leap.By)
		}
	}
	return cutoff, from
}

// heldAt returns the run count at which expiry stops for a server that last had the time at heard. After a pause it chooses no earlier timestamp.
func (r *Record) heldAt(heard int64, age time.Duration) int64 {
	lenient := heard + max(MaxSilence-age, 0).Microseconds()
	switch {
	case r.vouchedAt(heard), r.VouchedFrom != 0 && age <= MaxOffset:
		return min(lenient, max(heard-step, r.VouchedFrom)) // Timestamps are rounded down.
	case r.StrictFrom != 0 && age > MaxOffset: // A slow poll sets a server of cluster version 4 back.
		return min(lenient, max(heard-MaxDelay.Microseconds(), r.StrictFrom))
	}
	return lenient
}

// Highest returns the highest Cutoff of any record since one that had a Count.
func (r *Record) Highest(age time.Duration, steps int) int64 {
	highest := r.Cutoff(age)
	for i := len(r.Steps) - 1; i >= 0 && i+r.Steps[i].Dropped >= steps; i-- {
		before := Record{Run: r.Steps[i].Run, Heard: r.Steps[i].Heard, StrictFrom: r.StrictFrom, VouchedFrom: r.VouchedFrom, History: History{r.Steps[:i], r.Leaps}}
		if before.RollCall = r.Steps[i].RollCall; r.rewinds(i) {
			highest = max(highest, before.Cutoff(age))
		}
	}
	return highest
}

// rewinds reports whether cutoffs may go back at a step.
func (h History) rewinds(i int) bool {
	return h.Steps[i].Kind == Expire || h.Steps[i].Offset < History{Steps: h.Steps[:i]}.Offset()
}

// Lag returns how much longer than an age limit the cells that are now expiring have lived, by the cluster time.
func (r *Record) Lag(age time.Duration) time.Duration {
	return time.Duration(max(r.Due()-age.Microseconds()-r.Cutoff(age), 0)) * time.Microsecond
}

// Horizon returns the time by which cells with some age limits expire. With none, that is the cluster time.
func (r *Record) Horizon(ages []time.Duration) Horizon {
	if len(ages) == 0 {
		return Horizon{Micros: r.Time()}
	}
	return HorizonOf(ages, func(age time.Duration) int64 { return r.Cutoff(age) + age.Microseconds() })
}

// Horizon is a time for each of some age limits. A cell has expired if it is older than its limit at that time.
// The times differ only if some limits reach back to a step, and others do not.
type Horizon struct {
	Micros int64  `cbor:"1,keyasint,omitempty"` // The earliest of them.
	Leads  []Lead `cbor:"2,keyasint,omitempty"` // For the limits whose time is later.
}

// Lead is how far the time for one age limit is after Horizon.Micros.
type Lead struct {
	_   struct{} `cbor:",toarray"`
	Age time.Duration
	By  int64
}

// HorizonOf takes at least one age limit, and a function that gives the time for each.
func HorizonOf(ages []time.Duration, timeFor func(time.Duration) int64) Horizon {
	h := Horizon{Micros: math.MaxInt64}
	for _, age := range ages {
		h.Micros = min(h.Micros, timeFor(age))
	}
	if len(ages) == 1 {
		return h
	}
	for _, age := range ages {
		if by := timeFor(age) - h.Micros; by > 0 {
			h.Leads = append(h.Leads, Lead{Age: age, By: by})
		}
	}
	return h
}

// For returns the time for an age limit.
func (h Horizon) For(age time.Duration) int64 {
	for _, lead := range h.Leads {
		if lead.Age == age {
			return h.Micros + lead.By
		}
	}
	return h.Micros
}

// Latest returns the latest of the times.
func (h Horizon) Latest() int64 {
	latest := h.Micros
	for _, lead := range h.Leads {
		latest = max(latest, h.Micros+lead.By)
	}
	return latest
}

// Equal reports whether two horizons for the same list of limits are the same.
func (h Horizon) Equal(other Horizon) bool {
	return h.Micros == other.Micros && slices.Equal(h.Leads, other.Leads)
}

// Min returns the earlier time for each of some limits.
func (h Horizon) Min(other Horizon, ages []time.Duration) Horizon {
	if len(h.Leads)+len(other.Leads) == 0 || len(ages) == 0 {
		return Horizon{Micros: min(h.Micros, other.Micros)}
	}
	return HorizonOf(ages, func(age time.Duration) int64 { return min(h.For(age), other.For(age)) })
}

// Max returns the later time for each of some limits.
func (h Horizon) Max(other Horizon, ages []time.Duration) Horizon {
	if len(h.Leads)+len(other.Leads) == 0 || len(ages) == 0 {
		return Horizon{Micros: max(h.Micros, other.Micros)}
	}
	return HorizonOf(ages, func(age time.Duration) int64 { return max(h.For(age), other.For(age)) })
}
