package backpressure

import (
	"math"
	"math/bits"
	"time"
)

const (
	// Merging's speed, and the work that it has had, are forgotten in about these times.
	speedMemory = 2 * time.Second
	workMemory  = time.Minute
	// longMerge is how long a merge may take before a smaller one is preferred.
	longMerge = 10 * time.Second
	// rewrites is about how often merging that is pressed for time writes each byte.
	rewrites = 3
	// maxBacklog stands for the backlog of merging that makes no progress.
	maxBacklog = 24 * time.Hour
)

// Backlog is how long a server needs for the merges that keep reads short.
type Backlog struct {
	Now    time.Duration
	Lately time.Duration // For the most that has been due of late, at today's speed.
	// Saturated says that writes are coming faster than merging could keep up with
	// for long, however little is due just now.
	Saturated bool
}

// Gauge judges a server's merging. The zero value knows nothing yet.
type Gauge struct {
	written, busy float64 // In bytes and seconds, fading alike.
	mostDue       float64
}

// Observe takes one period: what merging wrote, for how much of the time any was
// running, and the bytes that are still due. The server's writes will fill files
// at incoming bytes a second.
func (g *Gauge) Observe(elapsed, busy time.Duration, written, due int64, incoming float64) Backlog {
	g.mostDue = max(float64(due), g.mostDue*math.Exp(-elapsed.Seconds()/workMemory.Seconds()))
	fade := math.Exp(-elapsed.Seconds() / speedMemory.Seconds())
	if busy > 0 || g.busy > 1e-3 { // The last speed is kept, however long ago it was.
		g.written, g.busy = fade*g.written+float64(written), fade*g.busy+busy.Seconds()
	}
	return Backlog{g.timeFor(float64(due)), g.timeFor(g.mostDue), g.timeFor(rewrites*incoming) > time.Second}
}

func (g *Gauge) timeFor(bytes float64) time.Duration {
	if g.written == 0 {
		return 0 // Too early to tell.
	}
	return time.Duration(min(bytes*g.busy/g.written, maxBacklog.Seconds()) * float64(time.Second))
}

// Expect replaces what has been measured by a limit on merging, in bytes a second,
// that has just been set. Zero means that one has been lifted.
func (g *Gauge) Expect(limit int64) {
	g.written, g.busy = 0, 0
	if limit > 0 {
		g.written, g.busy = float64(limit)*speedMemory.Seconds(), speedMemory.Seconds()
	}
}

// Budget returns the size of a merge that would not take long. It is a power of
// two, so that it seldom changes.
func (g *Gauge) Budget() int64 {
	if g.written == 0 || g.busy == 0 {
		return math.MaxInt64
	}
	return 1 << bits.Len64(uint64(min(longMerge.Seconds()*g.written/g.busy, 1<<60))/2)
}
