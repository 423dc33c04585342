package window

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestABacklogOpensFewCallsAndSilenceSendsItElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		var callers sync.WaitGroup
		var entered, turnedAway atomic.Int64
		for range 1000 {
			callers.Go(func() {
				room, err := g.Enter(t.Context(), time.Now(), false)
				if errors.Is(err, ErrHopeless) {
					turnedAway.Add(1)
					return
				}
				entered.Add(1)
				time.Sleep(time.Second + time.Millisecond)
				g.Leave(room, Silent, 0)
			})
		}
		callers.Wait()
		testkit.Equal(t, "calls", entered.Load(), int64(firstCalls+time.Second/stuckAfter))
		testkit.Equal(t, "callers sent elsewhere", turnedAway.Load(), 1000-entered.Load())
	})
}

func TestLessThanOneCallIsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		room, err := g.Enter(t.Context(), time.Now(), false)
		testkit.Check(t, err)
		g.Leave(room, Refused, 3*time.Second)
		began := time.Now()

		hurried, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = g.Enter(hurried, began, false)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a caller that could not wait got %v", err)
		}

		room, err = g.Enter(t.Context(), began, false)
		testkit.Check(t, err)
		testkit.Equal(t, "the pause", time.Since(began), 3*time.Second)
		g.Leave(room, Answered, 0)
		if !g.IdleSince(time.Now().Add(1)) {
			t.Errorf("somebody is left in the gate")
		}
	})
}

// If the oldest went first, none would have the time to be answered, and the stall would seem to last.
func TestAServerThatComesBackSlowerIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap, stall = 5 * time.Millisecond, 5 * time.Second
		var g Gate
		var callers sync.WaitGroup
		var answered atomic.Int64
		for began := time.Now(); time.Since(began) < 2*stall; time.Sleep(gap) {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), deadline)
				defer cancel()
				room, err := g.Enter(ctx, time.Now(), false)
				if err != nil {
					return
				}
				outcome := Neutral
				if backoff.Sleep(ctx, max(stall-time.Since(began), 0)+3*admitted) == nil {
					outcome = Answered
					answered.Add(1)
				}
				g.Leave(room, outcome, 0)
			})
		}
		callers.Wait()
		if answered.Load() < int64(stall/(3*admitted))*firstCalls/2 {
			t.Errorf("%d calls were answered", answered.Load())
		}
		time.Sleep(time.Second) // For the timer.
	})
}
