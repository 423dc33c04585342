package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/control"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/sim/world"
	"github.com/terntables/tern/internal/testkit"
)

// freezeMasters has etcd stand still for longer than a lease, and end every lease when it wakes.
func (st *stage) freezeMasters(meanwhile func()) {
	regain := st.LoseQuorum()
	meanwhile()
	time.Sleep(lapse)
	st.ExpireLeases()
	regain()
}

// B82.
func TestServersOutliveRepeatedFreezesOfTheMasters(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		before := st.incarnations()
		st.underLoad(func() {
			for _, awake := range []time.Duration{2 * time.Second, lapse} {
				st.freezeMasters(func() {})
				time.Sleep(awake)
			}
			if after := st.incarnations(); !slices.Equal(before, after) {
				st.t.Errorf("the servers were %v, and are %v", before, after)
			}
		})
	})
}

// B82. The opposite: one that does not come back is waited for only briefly, and one that comes back too late stays fenced.
func TestAServerThatFailsWhileTheMastersAreFrozenIsRecovered(t *testing.T) {
	for name, fault := range map[string]func(*node) func(){"killed": (*node).kill, "paused": func(n *node) func() { return n.Pause() }} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				failed := st.rows(notes)[0].Owner.Incarnation
				var end func()
				st.freezeMasters(func() { end = fault(st.owner) })
				time.Sleep(10 * time.Second)
				other, err := st.connect(st.within(time.Second))
				st.must(err)
				st.must(put(st.within(5*time.Second), other, "a", "after"))
				end()
				time.Sleep(lapse)
				servers, err := st.registry.Servers(st.ctx)
				st.must(err)
				if len(servers) != len(st.servers) || slices.ContainsFunc(servers, func(s registry.Server) bool { return s.Incarnation == failed }) {
					st.t.Errorf("incarnation %d was fenced, and the servers are %v", failed, servers)
				}
				st.expect("a", "after")
			})
		})
	}
}

// B82. All lose power, and one storage node stays off. No log is read until that has been waited for, though only its
// end is in doubt. Here each lane's replay is made to take 20 s, as that of a very large log does.
func TestBugALongReplayBeginsOnlyAfterTheWaitForAStorageNode(t *testing.T) {
	if testkit.KnownBug(t, 82) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		luck := rand.New(rand.NewPCG(st.seed, 0))
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == string(control.Open) && slices.Contains(hostsOf(st.masters...), s.Host) {
				time.Sleep(20 * time.Second)
			}
			return world.Proceed
		})()
		restore := st.blackout(luck)
		defer st.stores[0].powerOff(luck)()
		restore()
		if got, err := get(st.within(serviceLimit), st.admin, "a"); err != nil || got != "before" {
			st.t.Errorf("a minute later the row is %q: %v", got, err)
		}
	})
}
