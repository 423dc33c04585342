package tabletserver

import (
	"sync"
	"time"
)

// shortestStall is more than a busy machine's scheduler adds to a sleep.
const shortestStall = 100 * time.Millisecond

// stallMeter adds up how long the process has not run. It goes by the held polls, and so needs no timer of its own.
type stallMeter struct {
	mu    sync.Mutex
	total time.Duration
	until time.Time // Polls overlap, and no moment may count twice.
}

// woke follows a sleep that was to end at some time, and returns the total.
func (m *stallMeter) woke(due time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if late := min(now.Sub(due), now.Sub(m.until)); late >= shortestStall {
		m.total += late
		m.until = now
	}
	return m.total
}
