package sim

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestBugAbandonedFlushesHoldUpLaterOrders(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.slowMessages(st.owner, 300*time.Millisecond, "store.put")()
		st.put("a", "v")
		defer st.inBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = put(ctx, st.admin, "a", "v")
				time.Sleep(50 * time.Millisecond)
			}
		})()
		var callers sync.WaitGroup
		briefly := st.within(2 * time.Second)
		for range 300 {
			callers.Go(func() { _ = st.admin.Flush(briefly, notes) })
		}
		callers.Wait()
		st.must(st.admin.Flush(st.within(10*time.Second), notes))
	})
}
