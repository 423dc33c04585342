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
