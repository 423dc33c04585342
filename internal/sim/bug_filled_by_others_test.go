package sim

import (
	"context"
	"testing"
	"time"
)

// The server has not yet heard that the disks are full, so a write is in flight.
func TestBugReadsStopWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		hear := st.owner.LagWatches(5 * time.Second)
		for _, n := range st.stores {
			n.Disk().SetFull(true)
		}
		time.Sleep(2 * time.Second)
		if put(st.within(time.Second), st.admin, "z", "in flight") == nil {
			st.t.Error("a write was acknowledged with no room for it")
		}
		hear()
		for range 24 {
			time.Sleep(5 * time.Second)
			got, err := get(st.within(15*time.Second), st.admin, "a")
			if st.must(err); got != "acknowledged" {
				st.t.Errorf("the row is %q", got)
			}
		}
		for _, n := range st.stores {
			n.Disk().SetFull(false)
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", "afterwards") })
		st.expect("z", "afterwards")
	})
}
