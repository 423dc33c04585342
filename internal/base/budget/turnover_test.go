package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// B73: two callers at a time hold the room, and each is overdue. Sixty queue for it, on busy links.
func TestLinksLoseTheirExcuseOnlyIfTheyKeepOtherLinksOut(t *testing.T) {
	const bytes = 16 << 20
	for _, c := range []struct {
		name    string
		links   int
		holds   time.Duration
		evicted bool
	}{
		{"room is passed on", 2, 3 * time.Second, false},
		{"it is not", 2, 20 * time.Second, true},
		{"only its own calls wait", 1, 20 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, links := New("bytes", 2*bytes).PassOnWithin(64<<20), make([]Link, c.links)
			var evicted atomic.Bool
			var callers sync.WaitGroup
			for i := range 60 {
				caller := &Caller{Link: &links[i%c.links]}
				caller.Evict = func() { evicted.Store(evicted.Load() || caller.Stalled()) }
				caller.Known.Store(true)
				callers.Go(func() {
					if b.TakeWithin(t.Context(), caller, bytes, 30*time.Second) != nil {
						return
					}
					defer b.Release(caller)
					caller.AwaitBehind(1<<20, 1<<40)
					for range c.holds / sweepEvery {
						caller.Link.Crossed(1 << 20)
						time.Sleep(sweepEvery)
					}
				})
			}
			callers.Wait()
			if time.Sleep(time.Second); evicted.Load() != c.evicted {
				t.Errorf("%s: evicted is %v", c.name, !c.evicted)
			}
		})
	}
}
