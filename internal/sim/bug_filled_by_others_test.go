package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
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

// The tablet has nothing to flush, so its owner gets as far as offering it. Then neither the receiver's claim nor the owner's own row can be logged.
func TestBugAMoveStopsReadsWhenOthersFillTheDisks(t *testing.T) {
	if testkit.KnownBug(t, 131) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		setFull := func(full bool) {
			for _, n := range st.stores {
				n.Disk().SetFull(full)
			}
		}
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		setFull(true)
		time.Sleep(2 * time.Second)
		defer st.inBackground(func(ctx context.Context) { _ = st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) })()
		time.Sleep(30 * time.Second)
		_, err := get(st.within(15*time.Second), st.admin, "a")
		setFull(false)
		st.expect("a", "acknowledged")
		if err != nil {
			st.t.Errorf("while the disks were full, a read ended with: %v", err)
		}
	})
}
