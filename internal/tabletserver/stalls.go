package tabletserver

// A server that swaps, or is starved of cores, can renew its lease and still make every request wait. It times its stalls itself,
// so neither a slow link nor a slow master can accuse it. And it tells of them in etcd, by the connection that renews
// its lease. So either the master hears, and fences it, or the lease runs out.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// shortestStall is more than a busy machine's scheduler adds to a sleep.
	shortestStall = 100 * time.Millisecond
	// The part of a stall that falls within a sleep is not seen. So the sleeps are short for a while after each stall.
	calmSleep  = 700 * time.Millisecond
	alertSleep = 50 * time.Millisecond
	alertFor   = 10 * time.Second

	stallWindow  = 16 * time.Second
	steadyWindow = time.Minute
	// leastStalls leaves a single freeze to the lease.
	leastStalls = 4
)

// steadiness is a verdict on a process's recent stalls.
type steadiness int32

const (
	steady   steadiness = iota
	unsteady            // It has stood still for a quarter of stallWindow.
	stalling            // For half of that, in leastStalls spells or more.
	settling            // It was stalling, and has ever since stood still for a tenth of steadyWindow.
	calmed              // The same, but it is not unsteady now.
)

func (s steadiness) record() registry.Unsteady {
	return registry.Unsteady{Stalling: s == stalling, Settling: s > stalling, Calm: s == calmed}
}

type stall struct {
	ended  time.Time
	length time.Duration
}

// stallMeter judges how steadily the process runs. The zero value is ready.
type stallMeter struct {
	stalls  []stall // Of the last steadyWindow. Only run uses them.
	latest  atomic.Int32
	changed notify.Broadcast
}

func (m *stallMeter) verdict() steadiness { return steadiness(m.latest.Load()) }

// run measures until ctx ends.
func (m *stallMeter) run(ctx context.Context) {
	for woke := time.Now(); ; {
		sleep := calmSleep
		if count, _ := m.within(woke, alertFor); count > 0 {
			sleep = alertSleep
		}
		due := woke.Add(sleep)
		if backoff.Sleep(ctx, sleep) != nil {
			return
		}
		woke = time.Now()
		m.observe(woke, woke.Sub(due))
	}
}

// observe is told by how much each sleep has lasted too long.
func (m *stallMeter) observe(now time.Time, overslept time.Duration) {
	m.stalls = slices.DeleteFunc(m.stalls, func(s stall) bool { return now.Sub(s.ended) >= steadyWindow })
	if overslept >= shortestStall {
		m.stalls = append(m.stalls, stall{now, overslept})
	}
	count, recent := m.within(now, stallWindow)
	_, all := m.within(now, steadyWindow)
	verdict := steady
	switch was := m.verdict(); {
	case count >= leastStalls && recent >= stallWindow/2:
		verdict = stalling
	case was >= stalling && all >= steadyWindow/10:
		if verdict = settling; recent < stallWindow/4 {
			verdict = calmed
		}
	case recent >= stallWindow/4:
		verdict = unsteady
	}
	if m.latest.Swap(int32(verdict)) != int32(verdict) {
		m.changed.Raise()
	}
}

func (m *stallMeter) within(now time.Time, window time.Duration) (count int, total time.Duration) {
	for _, s := range m.stalls {
		if age := now.Sub(s.ended); age < window {
			count, total = count+1, total+min(s.length, window-age)
		}
	}
	return count, total
}

// declareStalls keeps etcd's record of an incarnation's steadiness up to date, until ctx ends.
func (s *server) declareStalls(ctx context.Context, joined registry.Server) {
	for declared := steady; ctx.Err() == nil; {
		changed := s.stalls.changed.Next()
		if s.stalls.verdict() != declared {
			_ = backoff.Until(ctx, func() error { // It fails only if ctx ends.
				if declared = s.stalls.verdict(); declared == steady {
					return s.Registry.DeclareSteady(ctx, joined)
				}
				return s.Registry.DeclareUnsteady(ctx, joined, declared.record())
			})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
