// Package window decides how many calls a client has in flight to one destination, and who goes next.
//
// A call has a connection, so the window also bounds those. It grows only by answers, and so a
// backlog opens none. It shrinks when the server refuses. Window and Line take the time as an
// argument and have no lock. Gate puts them together for callers that can block.
package window

import "time"

const (
	// firstCalls is the window of a client that has had no answer yet.
	firstCalls = 16
	// A window has at most nearCalls, and one more for each perCall that its quickest answer took, so that a distant client is not held back.
	nearCalls = 128
	perCall   = 100 * time.Microsecond
	mostCalls = 1024
	// mostBytes bounds the encoded copies that are in flight.
	mostBytes = 64 << 20
	// calmAfter is how long after a refusal a window grows slowly.
	calmAfter = time.Second
	// A full window in which nothing has happened for stuckAfter takes one more call: its calls may be slow for reasons of their own.
	stuckAfter = 250 * time.Millisecond
	// An answer is late if it takes lateAfter more than the quickest, which is more than a server lets a call queue. So the calls
	// wait elsewhere, such as for this client's own cores, and more of them would only wait longer.
	lateAfter = 250 * time.Millisecond
	// Once a server has done nothing but refuse for hopelessAfter, those who wait should hear of it, so that they give up in time.
	hopelessAfter = 10 * time.Second
	// A server has stalled if calls have waited for stalledAfter more than two usual answers, and it has answered none.
	stalledAfter = time.Second
	// memory is about how many answers make up the usual time.
	memory = 8
)

// Outcome is what the end of a call says about its destination.
type Outcome int

// The outcomes.
const (
	Neutral  Outcome = iota // Nothing: the caller left, or only its tablet or token was refused.
	Answered                // The server did the work.
	Refused                 // The server has too much to do.
	Silent                  // The server was not reached, or did not answer.
)

// Window counts the calls in flight. The zero value is ready.
type Window struct {
	// Open is the calls that have left the window with their first answer, and still have a connection. They count only against its greatest size.
	Open int

	limit        float64 // In calls, and at least 1. Zero stands for firstCalls.
	calls, bytes int

	cuts         uint32    // How often the limit has been halved.
	cutAt        time.Time // When it last was.
	pausedUntil  time.Time
	refusedSince time.Time // Zero unless there has been a refusal since the last answer.
	changedAt    time.Time // When a call last began or ended.
	answeredAt   time.Time
	awaitedSince time.Time // When it last answered or refused, or was called after a lull.
	resumedAt    time.Time // When its last stall ended.

	least, usual time.Duration // Of answered calls. Zero until there is one.
}

// Call is the room of one call.
type Call struct {
	began time.Time
	bytes int
	cuts  uint32
}

// Calls returns how many are in flight.
func (w *Window) Calls() int { return w.calls }

// Calm reports whether the window has not had to shrink lately.
func (w *Window) Calm(now time.Time) bool { return w.cuts == 0 || now.Sub(w.cutAt) >= calmAfter }

// IdleSince reports whether there has been no call since that time.
func (w *Window) IdleSince(t time.Time) bool { return w.calls+w.Open == 0 && w.changedAt.Before(t) }

// Wait returns zero if a call may begin. Otherwise ask again after so long, or when a call has ended.
func (w *Window) Wait(now time.Time) time.Duration {
	switch {
	case now.Before(w.pausedUntil):
		return w.pausedUntil.Sub(now)
	case w.calls+w.Open >= w.most() || w.bytes >= mostBytes:
		return stuckAfter
	case w.calls >= int(w.size()):
		return max(w.changedAt.Add(stuckAfter).Sub(now), 0)
	}
	return 0
}

func (w *Window) stalled(now time.Time) bool {
	return !w.lulled(now) && now.Sub(w.awaitedSince) > stalledAfter+2*w.usual
}

func (w *Window) lulled(now time.Time) bool { return w.calls == 0 && now.Sub(w.changedAt) > stuckAfter }

// justResumed reports whether a stall has ended within a slice of time. What was learnt in it says nothing of the server's pace.
func (w *Window) justResumed(now time.Time) bool { return now.Sub(w.resumedAt) < slice }

// expected returns how long a call is likely to take.
func (w *Window) expected(now time.Time) time.Duration {
	if w.justResumed(now) {
		return w.least
	}
	return w.usual
}

func (w *Window) size() float64 {
	if w.limit == 0 {
		return firstCalls
	}
	return w.limit
}

func (w *Window) most() int { return min(nearCalls+int(w.least/perCall), mostCalls) }

// Begin counts a call, which must be ended once.
func (w *Window) Begin(now time.Time, bytes int) Call {
	if w.lulled(now) {
		w.awaitedSince = now
	}
	w.calls, w.bytes, w.changedAt = w.calls+1, w.bytes+bytes, now
	return Call{began: now, bytes: bytes, cuts: w.cuts}
}

// End gives a call's room back. With Refused goes the server's time to come back.
// It reports whether to wait is hopeless: the line should then be drained.
func (w *Window) End(now time.Time, c Call, outcome Outcome, comeBack time.Duration) (hopeless bool) {
	if outcome == Answered || outcome == Refused {
		if w.stalled(now) {
			w.resumedAt = now
		}
		w.awaitedSince = now
	}
	switch outcome {
	case Answered:
		w.refusedSince, w.answeredAt = time.Time{}, now
		w.grow(now, max(now.Sub(c.began), 1))
	case Refused:
		if w.shrink(now, c, comeBack); w.refusedSince.IsZero() {
			w.refusedSince = now
		}
		hopeless = now.Sub(w.refusedSince) > hopelessAfter
	case Silent:
		w.shrink(now, c, 0)
		hopeless = true
	case Neutral:
	}
	w.calls, w.bytes, w.changedAt = w.calls-1, w.bytes-c.bytes, now
	return hopeless
}

// grow doubles a calm window in each round trip, up to twice what is used. Any other gains one call in a round trip, while it is full.
// A late answer takes one back.
func (w *Window) grow(now time.Time, took time.Duration) {
	if w.least == 0 {
		w.least, w.usual = took, took
	}
	w.least, w.usual = min(w.least, took), w.usual+(took-w.usual)/memory
	switch size := w.size(); {
	case took > w.least+lateAfter:
		w.limit = max(size-1, min(size, firstCalls))
	case w.Calm(now) && 2*w.calls > int(size):
		w.limit = min(size+1, float64(w.most()))
	case w.calls >= int(size):
		w.limit = min(size+1/size, float64(w.most()))
	}
}

// shrink halves what is in use, unless the call began before the last halving. Less than one call is a pause.
func (w *Window) shrink(now time.Time, c Call, comeBack time.Duration) {
	if c.cuts != w.cuts {
		return
	}
	half := min(w.size(), float64(w.calls)) / 2
	if half < 1 {
		w.pausedUntil = now.Add(comeBack)
	}
	w.limit, w.cuts, w.cutAt = max(half, 1), w.cuts+1, now
}
