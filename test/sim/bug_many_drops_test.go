package sim

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// A tablet takes one drop of rows at a time and then rests, and those that wait are in no order. So of many callers
// that keep dropping, some fail again and again, though there are enough successes for each to have one.
func TestBugSomeOfManyDropsOfRowsNeverSucceed(t *testing.T) {
	testkit.Slow(t)
	const callers, deadline, limit = 40, 10 * time.Second, time.Minute
	onStage(t, calm(), func(st *stage) {
		var orders, dropped, starved atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			switch s.What {
			case "catalog.swap":
				time.Sleep(30 * time.Millisecond) // As on a busy machine.
			case string(control.Do):
				orders.Add(1)
			}
			return world.Proceed
		})()
		ctx := st.within(limit)
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				succeeded := false
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					attempt, cancel := context.WithTimeout(ctx, deadline)
					if st.admin.DropRows(attempt, notes, tern.Prefix(fmt.Appendf(nil, "a%03d", i))) == nil {
						succeeded = true
						dropped.Add(1)
					}
					cancel()
				}
				if !succeeded {
					starved.Add(1)
				}
			})
		}
		all.Wait()
		time.Sleep(time.Second)
		before := orders.Load()
		time.Sleep(deadline)
		t.Logf("%d drops succeeded by %d orders, and %d orders followed once the callers had gone", dropped.Load(), before, orders.Load()-before)
		st.must(st.admin.DropRows(st.within(deadline), notes, tern.Prefix([]byte("a"))))
		if starved.Load() > 0 {
			st.t.Errorf("%d of %d callers had no success in %v, while the others had %d", starved.Load(), callers, limit, dropped.Load())
		}
	})
}
