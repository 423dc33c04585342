package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/sim/world"
	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wire"
)

// The leader freezes as a drop is sent to it, and the caller's context ends. The limit is that of the promise check.
func TestBugADropOfRowsOutlastsItsContext(t *testing.T) {
	if testkit.KnownBug(t, 123) {
		return
	}
	const after, limit = 100 * time.Millisecond, 2 * time.Second
	for _, how := range []string{"deadline", "cancellation"} {
		t.Run(how, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // So the client knows the leader.
				frozen := st.lieInWait(0, step(nil, string(wire.DropRows), st.master.Host), func(world.Step) (world.Fate, func()) {
					return world.Proceed, st.master.Pause()
				})
				defer frozen.end()
				ctx, cancel := context.WithCancel(st.ctx)
				defer cancel()
				if time.AfterFunc(after, cancel); how == "deadline" {
					ctx = st.within(after)
				}
				began := time.Now()
				err := st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
				late := time.Since(began) - after
				if st.await(frozen); late > limit {
					t.Errorf("the drop returned %v after its context had ended: %v", late, err)
				}
			})
		})
	}
}
