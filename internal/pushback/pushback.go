// Package pushback decides how fast a tablet may be written while merging is
// behind. It does no I/O, and is told the time.
//
// The aim is that the tablet reaches its limit of slices no sooner than merging
// will have caught up: the rate is the room that is left, over the time that the
// backlog will take. If both are judged rightly they shrink together and the rate
// stands still, so writers meet a slope and never the wall behind it.
package pushback

import (
	"math"
	"sync"
	"time"
)

const (
	// MaxDepth is the depth at which a tablet is neither written nor flushed. A
	// move or a recovery may still add a slice or two.
	MaxDepth = 17

	// A rate may halve in a second. While merging is busy it rises only slowly,
	// or each merge that ends would let loose a flood. Once merging has nothing to
	// do, it doubles in a second.
	fallPerS     = 0.5
	riseBusyPerS = 1.03
	riseIdlePerS = 2.0
	// minRate, in bytes a second, is where a rate that has fallen rises from.
	minRate = 1 << 10
	// burst is how much unused time a writer may make up for.
	burst = 100 * time.Millisecond
)

// Debt is a tablet's state at one moment. Sizes are of buffered cells.
type Debt struct {
	Depth      int
	Overdue    bool          // It is deep enough to be merged for that reason.
	Buffered   int64         // What it holds now.
	FlushBytes int64         // What it is likely to hold when flushed.
	Backlog    time.Duration // Until all the server's overdue merges are done.
	Written    float64       // Lately, in bytes a second.
}

// Affordable returns the rate, in bytes a second, that the debt allows.
func (d Debt) Affordable() float64 {
	room := int64(MaxDepth-d.Depth)*d.FlushBytes - min(d.Buffered, d.FlushBytes)
	switch {
	case d.Depth >= MaxDepth:
		return 0
	case !d.Overdue || d.Backlog <= 0:
		return math.Inf(1)
	}
	return float64(room) / d.Backlog.Seconds()
}

// Throttle paces the writes to one tablet. It is safe for concurrent use.
type Throttle struct {
	mu   sync.Mutex
	rate float64   // Bytes a second; zero at the wall.
	free time.Time // When all that has been admitted will be paid for.
}

// Adjust returns the throttle for the next period: t, a new one if t is nil and
// one is needed, or nil if none is.
func Adjust(t *Throttle, d Debt, elapsed time.Duration) *Throttle {
	target := d.Affordable()
	if t == nil {
		if target >= d.Written && target > 0 {
			return nil
		}
		t = &Throttle{rate: d.Written}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	rise := riseBusyPerS
	if d.Backlog < time.Second {
		rise = riseIdlePerS
	}
	was := max(t.rate, minRate)
	t.rate = min(max(target, was*math.Pow(fallPerS, elapsed.Seconds())), was*math.Pow(rise, elapsed.Seconds()))
	if d.Depth >= MaxDepth {
		t.rate = 0
	}
	if math.IsInf(target, 1) && (d.Backlog <= 0 || t.rate > 4*d.Written && d.Backlog < time.Second) {
		return nil
	}
	return t
}

// Admit says how long a write must wait. If that is more than patience, the write
// is refused, and the wait says when to try again.
func (t *Throttle) Admit(now time.Time, bytes int, patience time.Duration) (wait time.Duration, admitted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rate == 0 {
		return patience, false
	}
	if earliest := now.Add(-burst); t.free.Before(earliest) {
		t.free = earliest
	}
	if wait = max(t.free.Sub(now), 0); wait > patience {
		return min(wait-patience/2, 2*patience), false
	}
	// A write is paid for after it, so that one of any size gets through in the end.
	t.free = t.free.Add(time.Duration(float64(bytes) / t.rate * float64(time.Second)))
	return wait, true
}
