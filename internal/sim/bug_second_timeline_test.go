package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/sim/world"
	"github.com/terntables/tern/internal/testkit"
)

// A late master proposes a timeline while the cluster serves, and one server misses etcd for 2 s just then.
// A client that has moved to the new timeline waits for that server. Without the proposal, it does not.
func TestBugALateMastersTimelineStallsAServingCluster(t *testing.T) {
	if testkit.KnownBug(t, 135) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		for _, proposes := range []bool{false, true} {
			time.AfterFunc(2*time.Second, st.sever(hostsOf(st.owner), []*world.Host{st.Etcd}))
			if proposes {
				st.must(registry.New(st.Store()).Propose(st.ctx, timeline.Restart))
			}
			time.Sleep(300 * time.Millisecond)
			reader, err := st.connect(st.within(serviceLimit))
			st.must(err)
			began := time.Now()
			_, err = get(st.within(serviceLimit), reader, "a")
			st.must(err)
			if took := time.Since(began); took > time.Second {
				st.t.Errorf("with a proposal: %v; a read waited %v", proposes, took)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
