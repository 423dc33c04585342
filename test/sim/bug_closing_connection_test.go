package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/test/sim/world"
)

// B130: a client has not heard that a tablet has left a stopping server, and its write is on its way as that server exits.
func TestBugAWriteMeetsAStoppingServersClosingConnection(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		restart := st.owner.terminate()
		defer restart()
		for _, table := range []string{notes, st.traffic.Contested, st.traffic.Ledger} {
			for slices.ContainsFunc(st.rows(table), func(row catalog.Row) bool { return row.Owner.Name == st.owner.Name }) {
				time.Sleep(5 * time.Millisecond)
			}
		}
		time.Sleep(350 * time.Millisecond) // Most of the server's last half second.
		var held atomic.Bool
		defer st.Intercept(func(s world.Step) world.Fate {
			if step(nil, "write", st.owner.Host)(s) {
				held.Store(true)
				return world.Tardy
			}
			return world.Proceed
		})()
		began := time.Now()
		st.put("a", "after")
		if took := time.Since(began); took > stallLimit || !held.Load() {
			st.t.Errorf("the write took %v; it went to the stopping server: %v", took, held.Load())
		}
		st.expect("a", "after")
	})
}
