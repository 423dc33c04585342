package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// Every flush asks etcd, and here the owner gets its answers too late, though it keeps its lease. So no move can end.
// docs/operating/tablets.md lets each pause grow, but has the tablet serve for a second before the next.
func TestBugPausesThatFailFollowWithoutARest(t *testing.T) {
	const slow = 3 * time.Second
	onStage(t, calm(), func(st *stage) {
		longest := st.longestWaits(func() {
			defer st.Intercept(func(s world.Step) world.Fate {
				if s.Host == st.owner.Host && s.To == st.Etcd && s.What != "renew" {
					time.Sleep(slow)
				}
				return world.Proceed
			})()
			_ = st.admin.Move(st.within(40*time.Second), notes, []byte("a"), st.receiver.Name)
		})
		if longest.write > 2*slow {
			t.Errorf("a write waited %v, through pauses of %v each", longest.write, slow)
		}
	})
}
