package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

func TestBugEverySearchOrdersABusyTabletToAlterAgain(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "v")
		hasten := st.slowMessages(st.cataloger, 6*time.Second, "catalog.swap") // The flush keeps the tablet's lock.
		_ = st.admin.Flush(st.within(time.Second), notes)
		_ = st.admin.AlterTable(st.within(time.Second), notes, tern.AddFamily("g", tern.Rule{}))
		time.Sleep(20 * time.Second) // Each part of the master that sees the change through has sent its order.

		var orders atomic.Int64
		isOrder := step(st.master.Host, string(control.Do), st.owner.Host)
		stop := st.Intercept(func(s world.Step) world.Fate {
			if isOrder(s) {
				orders.Add(1)
			}
			return world.Proceed
		})
		time.Sleep(35 * time.Second)
		stop()
		testkit.Equal(st.t, "further orders", orders.Load(), 0)
		testkit.Equal(st.t, "the busy tablet's families", len(st.rows(notes)[0].Contents.Families), 1)

		hasten()
		st.eventually(serviceLimit, func(ctx context.Context) error {
			return st.admin.Table(notes).Put(ctx, []byte("a"), "g", nil, []byte("v"))
		})
	})
}

func TestBugAQueuedSplitOfTheCatalogHoldsUpCommits(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "v")
		cut := st.rows(notes)[1].Key()
		roots, err := st.registry.Roots(st.within(serviceLimit))
		st.must(err)
		root := roots[0].Location
		var done atomic.Int64
		send := func(order control.Order) (stop func()) {
			defer time.Sleep(500 * time.Millisecond) // It arrives before the next.
			order.Tablets = []wire.Location{root}
			return st.inBackground(func(ctx context.Context) {
				call := &control.For[control.Order]{Incarnation: root.Owner.Incarnation, Request: order}
				if reply, err := control.Do.Call(ctx, st.pool, root.Owner.Addr, call); err == nil {
					done.Add(int64(len(reply.Done)))
				}
			})
		}
		hasten := st.slowSSTables(8 * time.Second)
		defer send(control.Order{Verb: control.Flush})()
		defer send(control.Order{Verb: control.Split, Keys: [][]byte{cut}})()

		st.must(st.admin.Split(st.within(3*time.Second), notes, []byte("t"))) // It commits the row, and writes no file.
		testkit.Equal(st.t, "the orders done while files are slow", done.Load(), 0)
		hasten()
		time.Sleep(30 * time.Second)
		testkit.Equal(st.t, "the orders done in the end", done.Load(), 2)
		st.expect("z", "v")
	})
}
