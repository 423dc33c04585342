package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// B129: a move's receiver begins to stop after the rehearsal, and refuses the tablet at once.
func TestBugAStoppingReceiverKeepsATabletFromMovingForASecond(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "left")
		st.put("d", "right")
		offer, restart := step(st.owner.Host, "control.open", st.receiver.Host), make(chan func(), 1)
		stop := sync.OnceFunc(func() { go func() { restart <- st.receiver.terminate() }() })
		end := st.Intercept(func(s world.Step) world.Fate {
			if offer(s) {
				stop()
				time.Sleep(5 * time.Millisecond)
			}
			return world.Proceed
		})
		began := time.Now()
		if err := st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name); err == nil {
			st.t.Errorf("the receiver took the tablet")
		}
		end()
		third := st.servers[slices.IndexFunc(st.servers, func(n *node) bool { return n != st.owner && n != st.receiver })]
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), third.Name))
		if took := time.Since(began); took > 900*time.Millisecond {
			st.t.Errorf("a refused move and another took %v", took)
		}
		(<-restart)()
		st.expect("a", "left")
		st.expect("d", "right")
	})
}
