package sim

import (
	"testing"

	"github.com/terntables/tern/test/sim/world"
)

// B548. A member of etcd whose disk is slow passes renewals on, and lags too far to answer a read.
func TestBugALeaderWhoseReadsTimeOutGoesOnLeading(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.cataloger.Name))
		st.put("a", "acknowledged")
		st.Intercept(func(s world.Step) world.Fate {
			if s.Host == st.master.Host && s.To == st.Etcd && (s.What == "get" || s.What == "list") {
				return world.Late
			}
			return world.Proceed
		})
		st.cataloger.kill()
		if !st.countsNotes(serviceLimit, 1) {
			t.Error("a dead server's tablets are unserved after a minute")
		}
	})
}
