// Package backpressure decides how fast a tablet may be written while merging is
// behind. It does no I/O, and is told the time.
//
// The aim is that the tablet reaches its limit of slices no sooner than merging
// will have caught up: the rate is the room that is left, over the time that the
// backlog will take. If both are judged rightly they shrink together and the rate
// stands still, so writers meet a slope and never the wall behind it.
//
// That rate jumps whenever a merge ends or falls due, and what is admitted now
// shows as debt only several flushes later. So the throttle follows it at a
// distance: down as fast as the room requires, and up no faster than the
// consequences can be seen.
package backpressure

import (
	"math"
	"sync"
	"time"
)

const (
	// MaxDepth is the wall: a tablet this deep takes no writes. What it has in its
	// buffers, and a move or a recovery, may still add a slice or two.
	MaxDepth = 17

	// A rate closes on a lower target in this share of the time that the room
	// would otherwise last.
	fallShare = 0.125
	// A rate falls no further once the room is under this share of a flush. The wall then
	// does the work, and the rate would halve again and again for as long as a merge took.
	lastRoom = 0.125
	// A rate doubles in the time that backlogs have been taking, or in fastestRise
	// if that is more. While the server is saturated it takes saturatedRise times as long.
	fastestRise   = 500 * time.Millisecond
	saturatedRise = 64
	// minRate, in bytes a second, is where a rate that has fallen rises from.
	minRate = 1 << 10
	// burst is how much unused time a writer may make up for.
	burst = 100 * time.Millisecond
)

// Debt is a tablet's state at one moment. Sizes are of buffered cells.
type Debt struct {
	Backlog            // Of its server.
	Depth      int     // The slices that a read may touch.
	Overdue    bool    // It is deep enough to be merged for that reason.
	Buffered   int64   // What it holds now.
	FlushBytes int64   // What it is likely to hold when flushed.
	Written    float64 // Lately, in bytes a second.
}

// room is what the tablet can take before it reaches the wall.
func (d Debt) room() float64 {
	return float64(max(int64(MaxDepth-d.Depth)*d.FlushBytes-min(d.Buffered, d.FlushBytes), 0))
}

// affordable returns the rate, in bytes a second, that the debt allows.
func (d Debt) affordable() float64 {
	if !d.Overdue || d.Now <= 0 {
		return math.Inf(1)
	}
	return d.room() / d.Now.Seconds()
}

// leastRate spares a tablet that has been merged the long climb from where the wall left
// its rate. Once no merge is due, it can afford a flush in the time that backlogs have taken.
func (d Debt) leastRate() float64 {
	if d.Overdue || d.Now > 0 {
		return minRate
	}
	return max(float64(d.FlushBytes)/d.doubling().Seconds(), minRate)
}

// doubling is the time in which a rate may double.
func (b Backlog) doubling() time.Duration {
	if b.Saturated {
		return max(saturatedRise*b.Lately, fastestRise)
	}
	return max(b.Lately, fastestRise)
}

// Throttle paces the writes to one tablet. It is safe for concurrent use.
type Throttle struct {
	mu     sync.Mutex
	rate   float64       // Bytes a second; at least minRate.
	owed   float64       // The bytes admitted and not yet paid for,
	asOf   time.Time     // at this time.
	unfelt time.Duration // How long it is since a write was refused.
}

// Adjust returns the throttle for the next period: t, a new one if t is nil and
// one is needed, or nil if none is.
func Adjust(t *Throttle, d Debt, elapsed time.Duration) *Throttle {
	target := d.affordable()
	if t == nil {
		if target >= d.Written {
			return nil
		}
		t = &Throttle{rate: max(d.Written, minRate)}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unfelt += elapsed
	switch {
	case target < t.rate && d.room() < lastRoom*float64(d.FlushBytes): // It stands: see lastRoom.
	case target < t.rate:
		t.rate += (target - t.rate) * min(elapsed.Seconds()*t.rate/(fallShare*d.room()), 0.5)
	case t.unfelt <= max(elapsed, fastestRise):
		t.rate = min(target, t.rate*math.Exp2(elapsed.Seconds()/d.doubling().Seconds()))
	case t.unfelt > max(d.Lately, time.Second):
		return nil
	}
	t.rate = max(t.rate, d.leastRate())
	return t
}

// Share returns a throttle for one of the n pieces into which t's tablet has split.
func (t *Throttle) Share(n int) *Throttle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &Throttle{rate: max(t.rate/float64(n), minRate)}
}

// Admit counts a write, and returns zero. Or it refuses the write, and says for how long it will go on refusing.
func (t *Throttle) Admit(now time.Time, bytes int) (wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.After(t.asOf) {
		t.owed, t.asOf = max(t.owed-t.rate*now.Sub(t.asOf).Seconds(), -t.rate*burst.Seconds()), now
	}
	if t.owed > 0 {
		t.unfelt = 0
		return max(time.Duration(t.owed/t.rate*float64(time.Second)), 1)
	}
	t.owed += float64(bytes) // A write is paid for after it, so that one of any size gets through in the end.
	return 0
}
