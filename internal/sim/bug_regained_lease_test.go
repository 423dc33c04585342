package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/sim/world"
)

// B82. A server is cut off from the others, and the verdict on it falls into an outage of etcd. There is no second verdict.
func TestBugAServerThatIsCutOffOutlivesItsEviction(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		defer st.sever(hostsOf(st.owner), hostsOf(st.cataloger, st.receiver))()
		cut := time.Now()
		time.Sleep(14 * time.Second)
		regain := st.LoseQuorum()
		time.Sleep(6 * time.Second)
		regain()
		st.eventually(serviceLimit-time.Since(cut), func(ctx context.Context) error { return st.admin.Flush(ctx, notes) })
		st.expect("a", "before")
	})
}

// B82, B24. Only the receiver knows of the commit that is lost. It has no lease, and the leader's verdicts on it do not reach
// etcd. That must not pass for a fence, since it may take a new lease.
func TestBugAServerWithNoLeaseOutlivesAnAcceptedLossOfTheCatalog(t *testing.T) {
	onLostCommits(t, moveNotes, func(st *stage, accept func()) {
		servers, err := st.registry.Servers(st.ctx)
		st.must(err)
		var key string
		for _, s := range servers {
			if s.Name == st.receiver.Name {
				key = fmt.Sprintf("incarnations/%020d", s.Incarnation)
			}
		}
		stop := st.always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.HasSuffix(s.On, key) })
		heal := st.sever(hostsOf(st.receiver), []*world.Host{st.Etcd})
		time.Sleep(lapse)
		accepted := st.admin.AcceptLoss(st.within(10*time.Second), st.cataloger.Name) == nil
		heal()
		time.Sleep(lapse)
		stop()
		if accepted {
			st.t.Error("the loss was accepted while a server had not been fenced")
		} else {
			accept()
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a2", "after") })
		time.Sleep(20 * time.Second) // For the collector.
		for _, n := range st.servers {
			n.kill()()
		}
		st.expect("a", "while in doubt")
		st.expect("a2", "after")
	})
}
