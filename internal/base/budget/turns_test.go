package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// B87.
func TestBugATokenWithManyCallsKeepsTheTurnOnTop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = 20 * time.Second
		b := New("reads", 10)
		ctx, cancel := context.WithTimeout(t.Context(), 10*turn)
		defer cancel()
		read := func(token string, lasts time.Duration) bool {
			c := new(Caller)
			defer b.Release(c)
			if b.GrowAs(ctx, token, c, 100) != nil {
				return false
			}
			time.Sleep(lasts)
			return true
		}
		var running sync.WaitGroup
		for range 64 {
			running.Go(func() {
				for ctx.Err() == nil {
					read("greedy", turn)
				}
			})
			time.Sleep(13 * time.Millisecond)
		}
		read("gives up", 0)
		for _, token := range []string{"one", "other"} {
			running.Go(func() {
				began := time.Now()
				for !read(token, 0) && ctx.Err() == nil {
					time.Sleep(time.Second)
				}
				if waited := time.Since(began); waited > turn+claimLife {
					t.Errorf("the token %q waited for %v", token, waited)
				}
			})
		}
		running.Wait()
	})
}

// hold takes an amount for a while, and reports whether it got it.
func hold(t *testing.T, b *Budget, token string, amount int64, lasts time.Duration) bool {
	c := new(Caller)
	defer b.Release(c)
	if b.GrowAs(t.Context(), token, c, amount) != nil {
		return false
	}
	time.Sleep(lasts)
	return true
}

// B471.
func TestBugClaimsLockEachOtherOut(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			b := New("reads", 10)
			go hold(t, b, "c", 100, time.Second)
			synctest.Wait()
			for i := range 12 {
				if got := hold(t, b, []string{"a", "b"}[i%2], 100, 0); got != (i > 0) {
					t.Errorf("with pauses of %v, read %d got the place: %v", pause, i, got)
				}
				time.Sleep(pause)
			}
		})
	}
}

// On a crowded server a call may be refused before it has grown large, and its next attempt may be late.
func TestBugATokenThatHasWaitedLongLosesItsTurn(t *testing.T) {
	for _, amount := range []int64{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			const turn = 28 * time.Second
			b, began := New("reads", 10), time.Now()
			var running sync.WaitGroup
			running.Go(func() { hold(t, b, "greedy", 5, 2*turn) })
			running.Go(func() {
				for time.Since(began) < 2*turn {
					hold(t, b, "greedy", 100, turn)
				}
			})
			synctest.Wait()
			for time.Since(began) < turn-time.Second {
				hold(t, b, "patient", amount, 0)
			}
			if time.Sleep(8 * time.Second); !hold(t, b, "patient", amount, 0) {
				t.Errorf("a token that wants %d has lost its turn", amount)
			}
			running.Wait()
		})
	}
}

func TestTwoGreedyTokensLeaveAThirdItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = 20 * time.Second
		b, began := New("reads", 10), time.Now()
		var running sync.WaitGroup
		for i := range 32 {
			running.Go(func() {
				for time.Since(began) < 5*turn {
					hold(t, b, []string{"a", "b"}[i%2], 100, turn)
				}
			})
			time.Sleep(23 * time.Millisecond)
		}
		for !hold(t, b, "third", 100, 0) {
			time.Sleep(time.Second)
		}
		if waited := time.Since(began); waited > 2*turn+claimLife {
			t.Errorf("it waited for %v", waited)
		}
		running.Wait()
	})
}
