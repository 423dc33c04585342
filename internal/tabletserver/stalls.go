package tabletserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// shortestStall is more than a busy machine's scheduler adds to a sleep.
	shortestStall = 100 * time.Millisecond
	// The part of a stall that falls within a sleep is not seen. So the sleeps are short for a while after each stall.
	calmSleep  = 700 * time.Millisecond
	alertSleep = 50 * time.Millisecond
	alertFor   = 10 * time.Second
)

// stallMeter adds up how long the process has not run.
type stallMeter struct{ total atomic.Int64 }

func (m *stallMeter) stalled() time.Duration { return time.Duration(m.total.Load()) }

// run measures until ctx ends.
func (m *stallMeter) run(ctx context.Context) {
	var lastStall time.Time
	for woke := time.Now(); ; {
		sleep := calmSleep
		if woke.Sub(lastStall) < alertFor {
			sleep = alertSleep
		}
		due := woke.Add(sleep)
		if backoff.Sleep(ctx, sleep) != nil {
			return
		}
		if woke = time.Now(); woke.Sub(due) >= shortestStall {
			m.total.Add(int64(woke.Sub(due)))
			lastStall = woke
		}
	}
}
