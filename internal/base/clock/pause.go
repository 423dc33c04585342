package clock

import (
	"slices"
	"time"
)

const (
	// MinPause is the shortest pause that is recorded. The Margin covers the others.
	MinPause = 200 * time.Millisecond
	// pauseGrowsFor is how long later polls may add to a pause, since the one that found it may have been slow.
	pauseGrowsFor = 10 * time.Second
	// driftDivisor lets a server's uptime run faster than the run count by 500 parts in a million.
	driftDivisor = 2000
	// fadeDivisor forgets gains that are too small to report, within pauseGrowsFor.
	fadeDivisor = int64(pauseGrowsFor / MinPause)
)

// Lapse says that the timestamps which a server chose between two run counts may have been behind, by so many microseconds.
type Lapse struct {
	From, To, By int64
}

// Covers reports whether a step for l keeps every cell as long as one for another lapse does.
func (l Lapse) Covers(other Lapse) bool {
	return l.From <= other.From && l.To >= other.To && l.By >= other.By
}

func (s Step) lapse() Lapse { return Lapse{From: s.Since, To: s.until(), By: s.By} }

// Covers reports whether some step keeps the cells of a lapse for their whole age limit.
// A step from before an Expire keeps none that is stamped later.
func (h History) Covers(l Lapse) bool {
	if l.By == 0 {
		return true
	}
	for _, s := range slices.Backward(h.Steps) {
		if s.Kind == Expire && s.Run < l.To {
			break
		}
		if s.Kind == Pause && s.lapse().Covers(l) {
			return true
		}
	}
	return false
}

// pauseFinder compares each Sample with what the earlier ones predict.
//
// A delay only lowers a sample. So a sample shows a pause only if it is ahead both of the promptest before it, and of the server's timestamps.
// That is the least that the pause can have been. The leader allows for the most, by Standing.Gained.
type pauseFinder struct {
	last    Sample
	elapsed time.Duration // When it arrived.
	uptime  Uptime        // Likewise.
	// The run count at that moment: by the promptest sample of the term, and by the timestamp that the server would have chosen.
	promptest, stamped int64

	// The earlier samples say nothing of timestamps after a wait, or after a new leader's word, which may be stale, has set the run count back.
	unsettled bool // No prompt poll has come since.
	// The run count from which timestamps have been chosen meanwhile, or zero, and their lead over elapsed time.
	resumed, resumedLead int64

	// Slow polls may show one pause in several parts. small is the sum of those that have been too small to report.
	small Lapse
	found Lapse // The latest. It includes any earlier one that was not yet recorded.
}

// resume notes the run count, if it is the first at which timestamps are chosen since they waited or were set back.
func (p *pauseFinder) resume(now *followed, wall int64) {
	if now.waits() {
		p.unsettled = true
	} else if p.unsettled && p.resumed == 0 && now.polled {
		p.resumed, p.resumedLead = now.run, wallOr(now.run, wall-now.record.Offset())-now.elapsed.Microseconds()
	}
}

// settle compares a sample with the timestamps since resume.
func (p *pauseFinder) settle(s Sample, now *followed) {
	if by := s.Run - p.resumedLead - now.elapsed.Microseconds(); p.resumed != 0 && by > MinPause.Microseconds() {
		p.add(Lapse{From: p.resumed - Margin.Microseconds(), To: s.Run, By: by}, now.record)
		p.resumedLead += by
	}
	if _, prompt := s.latest(now.elapsed); prompt {
		p.unsettled, p.resumed = false, 0
	}
}

func (p *pauseFinder) add(l Lapse, r *Record) {
	if l.To-p.found.To < pauseGrowsFor.Microseconds() || !r.Covers(p.found) {
		l.From, l.By = min(l.From, p.found.From), l.By+p.found.By
	}
	p.found = l
}

// observe takes a sample, and the state that has taken it.
func (p *pauseFinder) observe(s Sample, now *followed, wall int64) {
	p.settle(s, now)
	passed := passedSince(p.elapsed, p.uptime, now.elapsed, now.uptime).Microseconds()
	gain, behind := s.Run-p.promptest-passed, s.Run-p.stamped-passed
	if p.small.By -= passed / fadeDivisor; p.small.By <= 0 {
		p.small = Lapse{From: p.last.Run - MaxOffset.Microseconds()} // A slow poll may have hidden it.
	}
	switch part := min(gain, behind); {
	case p.last.Run == 0 || part <= 0:
	case p.small.By+part <= MinPause.Microseconds():
		p.small.By += part
	default:
		p.add(Lapse{From: p.small.From, To: s.Run, By: p.small.By + behind}, now.record)
		p.small = Lapse{}
	}

	p.promptest = max(s.Run, p.promptest+passed-passed/driftDivisor)
	if p.last.Run == 0 || s.Term != p.last.Term {
		p.promptest = s.Run
	}
	stamped := wallOr(now.run, wall-now.record.Offset())
	if p.last.Run != 0 { // A wall clock that is set after a pause must not hide it from the next poll.
		stamped = min(stamped, max(p.promptest, p.stamped+passed))
	}
	if latest, prompt := s.latest(now.elapsed); prompt { // Nor must one that is fast now, and is set back before a pause.
		stamped = min(stamped, max(p.promptest, latest))
	}
	p.stamped = stamped
	p.last, p.elapsed, p.uptime = s, now.elapsed, now.uptime
}
