package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// Callers take room in every way, and give up at any moment. A deadlock would end the test too.
func TestNoMixOfCallersLeaksRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewWithReserve("things", 100, 12)
		ways := []func(context.Context, *Caller, int64) error{b.Take, b.TakeSoon, b.Grow, b.Grow}
		var callers sync.WaitGroup
		for range 40 {
			callers.Go(func() {
				for range 200 {
					c := &Caller{Evict: func() {}}
					c.Known.Store(testkit.N(2) == 0)
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(testkit.N(100))*10*time.Millisecond)
					take := ways[testkit.N(len(ways))]
					for n := testkit.N(5); n >= 0 && take(ctx, c, 1<<testkit.N(7)) == nil; n-- {
						time.Sleep(time.Duration(testkit.N(3)) * 10 * time.Millisecond)
					}
					cancel()
					b.Release(c)
				}
			})
		}
		callers.Wait()
		for name, part := range map[string]*Budget{"the budget": b, "the turn on top": b.outsize, "the reserve": b.reserve} {
			part.mu.Lock()
			if len(part.held)+part.queues[stranger].Len()+part.queues[known].Len() > 0 || part.used != (amounts{}) || part.wanted != (amounts{}) {
				t.Errorf("%s has %d holders, %v used and %v wanted", name, len(part.held), part.used, part.wanted)
			}
			part.mu.Unlock()
		}
	})
}
