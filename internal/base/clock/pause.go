package clock

import (
	"slices"
	"time"
)

const (
	// MinPause is the shortest pause that is recorded. The cluster time itself follows the machines' clocks no more closely.
	MinPause = 250 * time.Millisecond
	// maxPause is the longest. A longer one is a Silence, and the two overlap because they are measured differently.
	maxPause = 2 * MaxOffset
	// pauseGrowsFor is how long later polls may add to a pause, since the one that found it may have been slow.
	pauseGrowsFor = 10 * time.Second
	// driftDivisor lets a server's uptime run faster than the run count by 500 parts in a million.
	driftDivisor = 2000
)

// Lapse says that the timestamps which a server chose between two run counts may have been behind, by so many microseconds.
type Lapse struct {
	From, To, By int64
}

// Covers reports whether some step keeps the cells of a lapse for their whole age limit.
func (h History) Covers(l Lapse) bool {
	return l.By == 0 || slices.ContainsFunc(h.Steps, func(s Step) bool {
		return s.Kind == Pause && s.Since <= l.From && s.Run >= l.To && s.By >= l.By
	})
}

// pauseFinder compares each Sample with what the earlier ones predict.
//
// Steps are never dropped, so a slow poll must cause none. A delay only lowers a sample. So a
// sample shows a pause only if it is ahead both of the promptest before it, and of the server's timestamps.
type pauseFinder struct {
	last    Sample
	elapsed time.Duration // When it arrived.
	uptime  Uptime        // Likewise.
	// The run count at that moment: by the promptest sample of the term, and by the timestamp that the server would have chosen.
	promptest, stamped int64

	found Lapse // The latest. It includes any earlier one that was not yet recorded.
}

// observe takes a sample, and the state that has taken it.
func (p *pauseFinder) observe(s Sample, now *followed, wall int64) {
	passed := passedSince(p.elapsed, p.uptime, now.elapsed, now.uptime).Microseconds()
	gain, behind := s.Run-p.promptest-passed, s.Run-p.stamped-passed
	if p.last.Run != 0 && min(gain, behind) > MinPause.Microseconds() && behind <= maxPause.Microseconds() {
		lapse := Lapse{From: p.last.Run - MaxOffset.Microseconds(), To: s.Run, By: behind} // A slow poll may have hidden it.
		if s.Run-p.found.To < pauseGrowsFor.Microseconds() || !now.record.Covers(p.found) {
			lapse.From, lapse.By = min(lapse.From, p.found.From), min(lapse.By+p.found.By, maxPause.Microseconds())
		}
		p.found = lapse
	}

	p.promptest = max(s.Run, p.promptest+passed-passed/driftDivisor)
	if p.last.Run == 0 || s.Term != p.last.Term {
		p.promptest = s.Run
	}
	stamped := wallOr(now.run, wall-now.record.Offset())
	if p.last.Run != 0 { // A wall clock that is set after a pause must not hide it from the next poll.
		stamped = min(stamped, max(p.promptest, p.stamped+passed))
	}
	p.stamped = stamped
	p.last, p.elapsed, p.uptime = s, now.elapsed, now.uptime
}
