package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// shortestStall is more than a busy machine's scheduler adds to a sleep.
	shortestStall = 100 * time.Millisecond
	// The part of a stall that falls within a sleep is not seen. So the sleeps are short for a while after each stall.
	alertSleep = BeatEvery / 5

	stallWindow  = 16 * time.Second
	steadyWindow = time.Minute
	// leastStalls tells stalling from a single freeze.
	leastStalls = 4
)

// Steadiness is a verdict on a process's recent stalls.
type Steadiness uint8

// The kinds of steadiness.
const (
	Steady   Steadiness = iota
	Unsteady            // It has stood still for a quarter of the last 16 s.
	Stalling            // For half of them, in several spells.
	Settling            // It was stalling, and has ever since stood still for a tenth of the last minute.
	Calmed              // The same, but it is not unsteady now.
)

type stall struct {
	ended  time.Time
	length time.Duration
}

// Meter times the pauses of its own process, as when that swaps, is starved of cores or is stopped.
// Neither a slow link nor a slow observer shows in it. The zero value is ready, and safe for concurrent use.
type Meter struct {
	mu         sync.Mutex // Guards the fields below.
	due        time.Time  // When Run should wake. Zero unless it runs.
	lateness   Peak
	stalls     []stall // Of the last steadyWindow.
	steadiness Steadiness
}

// Run measures until ctx ends. It tells stalled, which may be nil, of each stall as it ends.
func (m *Meter) Run(ctx context.Context, stalled func(length time.Duration)) {
	for sleep := BeatEvery; ; {
		due := time.Now().Add(sleep)
		m.mu.Lock()
		m.due = due
		m.mu.Unlock()
		if backoff.Sleep(ctx, sleep) != nil {
			return
		}
		now := time.Now()
		if sleep = m.observe(now, now.Sub(due)); stalled != nil && now.Sub(due) >= shortestStall {
			stalled(now.Sub(due))
		}
	}
}

// Beat returns the meter's reading. That includes a pause which has only just ended, and which Run has yet to see.
func (m *Meter) Beat(now time.Time) Beat {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.due.IsZero() {
		m.lateness.Add(now, now.Sub(m.due))
	}
	return Beat{Lateness: m.lateness.At(now), Steadiness: m.steadiness}
}

// observe is told by how much a sleep has lasted too long, and returns the length of the next.
func (m *Meter) observe(now time.Time, overslept time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lateness.Add(now, overslept)
	m.stalls = slices.DeleteFunc(m.stalls, func(s stall) bool { return now.Sub(s.ended) >= steadyWindow })
	if overslept >= shortestStall {
		m.stalls = append(m.stalls, stall{now, overslept})
	}
	count, recent := m.within(now, stallWindow)
	_, all := m.within(now, steadyWindow)
	switch {
	case count >= leastStalls && recent >= stallWindow/2:
		m.steadiness = Stalling
	case m.steadiness >= Stalling && all >= steadyWindow/10:
		if m.steadiness = Settling; recent < stallWindow/4 {
			m.steadiness = Calmed
		}
	case recent >= stallWindow/4:
		m.steadiness = Unsteady
	default:
		m.steadiness = Steady
	}
	if count > 0 {
		return alertSleep
	}
	return BeatEvery
}

func (m *Meter) within(now time.Time, window time.Duration) (count int, total time.Duration) {
	for _, s := range m.stalls {
		if age := now.Sub(s.ended); age < window {
			count, total = count+1, total+min(s.length, window-age)
		}
	}
	return count, total
}
