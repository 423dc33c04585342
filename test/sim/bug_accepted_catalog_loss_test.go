package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/wal"
)

// The end of the catalog's log is lost with two storage nodes, and a person accepts that, as docs/operating/storage.md says to.
// It had one record: a flush by a server that has come to no harm. That server then takes a write. Its next commit
// is a conflict, so it forgets the tablet, with that write in it, and stays the tablet's owner in the catalog.
func TestBugAnAcceptedLossOfTheCatalogsLogStrandsLiveTablets(t *testing.T) {
	testkit.Slow(t)
	s := calm()
	s.Stores, s.LogBytes = 7, 256<<10
	onStage(t, s, func(st *stage) {
		st.put("a", "before")
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		segments, err := wal.Segments(st.ctx, st.registry, ids.Log{Writer: roots[0].Location.Owner.Incarnation, Group: ids.CatalogGroup})
		st.must(err)
		holders := segments[len(segments)-1].Holders
		lagging, lost := st.named(holders[0].Name), []*node{st.named(holders[1].Name), st.named(holders[2].Name)}
		time.Sleep(time.Second)

		heal := st.Cut(hostsOf(st.cataloger), hostsOf(lagging))
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.cataloger.ResetConnections()
		restart := st.cataloger.kill()
		for _, n := range lost {
			n.kill()
			n.SwapDisk(disk.NewMemory())
		}
		heal()
		restart()
		time.Sleep(10 * time.Second)
		for _, n := range lost {
			st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.ForgetStore(ctx, n.Name) })
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
		time.Sleep(10 * time.Second)

		st.put("b", "acknowledged after the loss")
		time.Sleep(3 * time.Minute) // An idle tablet is flushed after a minute.
		if _, err := get(st.within(serviceLimit), st.admin, "b"); err != nil {
			t.Errorf("the tablet is not served: %v", err)
		}

		// The server's other tablets go on, so its log rolls and is trimmed. Then a person restarts it.
		for range 20 {
			st.put("z", noise(32<<10))
		}
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, st.rows(notes)[1].Location))
		time.Sleep(5 * time.Second)
		st.owner.kill()()
		st.expect("b", "acknowledged after the loss")
	})
}
