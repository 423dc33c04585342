package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/test/sim/world"
)

// The rows of a table of 600 tablets are made by two calls, and the catalog's log is lost from the second on.
func TestBugAnAcceptedLossOfHalfANewTableStopsAllTables(t *testing.T) {
	s := calm()
	s.Stores = 7
	onStage(t, s, func(st *stage) {
		st.put("c", "before")
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		segments, err := wal.Segments(st.ctx, st.registry, ids.Log{Writer: roots[0].Location.Owner.Incarnation, Group: ids.CatalogGroup})
		st.must(err)
		holders := segments[len(segments)-1].Holders
		lagging, lost := st.named(holders[0].Name), []*node{st.named(holders[1].Name), st.named(holders[2].Name)}
		time.Sleep(time.Second)

		var begun atomic.Bool
		var heal func()
		cut := make(chan struct{})
		stop := st.Intercept(func(s world.Step) world.Fate {
			switch {
			case s.Host != st.master.Host || s.To != st.cataloger.Host:
			case s.What == string(catalog.Swap) && !begun.Swap(true):
				time.AfterFunc(200*time.Millisecond, func() { heal = st.Cut(hostsOf(st.cataloger), hostsOf(lagging)); close(cut) })
			case begun.Load():
				<-cut
			}
			return world.Proceed
		})
		var cuts [][]byte
		for i := 1; i < 600; i++ {
			cuts = append(cuts, fmt.Appendf(nil, "%03d", i))
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}, cuts...))
		stop()
		ends := [][]byte{[]byte("000"), []byte("599")}
		for _, row := range ends {
			st.must(st.admin.Move(st.within(serviceLimit), "new", row, st.receiver.Name))
			st.must(st.admin.Table("new").Put(st.within(serviceLimit), row, "f", nil, row))
		}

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

		st.expect("c", "before")
		found, err := st.admin.Table("new").GetMany(st.within(serviceLimit), ends)
		if st.must(err); len(found) != len(ends) {
			t.Errorf("the new table has %d of its %d rows", len(found), len(ends))
		}
		st.requireCover("new")
	})
}
