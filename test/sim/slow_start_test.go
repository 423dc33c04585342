package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// B557.
func TestAStorageNodeThatIsDeclaredLostWhileItStartsRejoins(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		n := st.stores[0]
		lost := func() bool {
			record, err := st.registry.Store(st.within(serviceLimit), n.Name)
			st.must(err)
			return record.Lost
		}
		st.put("a", "kept")
		restart := n.kill()
		mend := st.sever(hostsOf(n), []*world.Host{st.Etcd})
		restart()
		for began := time.Now(); !lost(); time.Sleep(time.Second) {
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it was not declared lost")
			}
		}
		mend()
		time.Sleep(serviceLimit)
		if lost() {
			t.Error("it has not rejoined")
		}
		st.awaitRepair()
		st.expect("a", "kept")
	})
}
