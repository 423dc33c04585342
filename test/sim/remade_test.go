package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// waysToCount each count the notes a1 and a2.
var waysToCount = map[string]func(context.Context, *tern.Table) (int64, error){
	"scan": func(ctx context.Context, table *tern.Table) (n int64, _ error) {
		for _, err := range table.Scan(ctx, tern.All()) {
			if err != nil {
				return n, err
			}
			n++
		}
		return n, nil
	},
	"gets": func(ctx context.Context, table *tern.Table) (n int64, _ error) {
		rows, err := table.GetMany(ctx, [][]byte{[]byte("a1"), []byte("a2")})
		for _, row := range rows {
			n += int64(len(row.Cells))
		}
		return n, err
	},
	"count": func(ctx context.Context, table *tern.Table) (int64, error) { return table.Count(ctx, tern.All()) },
	"series": func(ctx context.Context, table *tern.Table) (n int64, _ error) {
		series, err := table.Series(ctx, tern.Prefix([]byte("a")), tern.SeriesQuery{Family: "f", Bucket: time.Hour})
		for _, bucket := range series.Buckets {
			n += bucket.Count
		}
		return n, err
	},
}

// B1280. The replaced server still has the old table. It cannot confirm an answer, but it says that it is at work,
// or where to cut a series. Neither shows that the old table was there when the read began.
func TestBugAReplacedServerMakesNoReadMissANewTable(t *testing.T) {
	for way, count := range waysToCount {
		t.Run(way, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				stale, err := st.connect(st.ctx)
				st.must(err)
				var b tern.Batch
				for i := range 100 { // So much that a series is worth cutting up.
					b.Add(fmt.Appendf(nil, "a%03d", i), tern.Put("f", nil, 1000, []byte(noise(16<<10))))
				}
				st.must(stale.Table(notes).Write(st.ctx, &b))
				flushOnce(st, notes)
				_, err = waysToCount["scan"](st.within(serviceLimit), stale.Table(notes))
				st.must(err)

				others := append(hostsOf(st.stores...), append(hostsOf(st.masters...), st.Etcd)...)
				defer all(st.owner.Delude(), st.sever(hostsOf(st.owner), others))()
				time.Sleep(longAbsence)
				st.awaitWorkers()
				st.remakeNotes()
				st.put("a1", "1")
				st.put("a2", "2")
				asked := st.once(world.Proceed, func(s world.Step) bool { return s.To == st.owner.Host && (s.What == "read" || s.What == "reduce") })
				if n, err := count(st.within(serviceLimit), stale.Table(notes)); n != 2 || err != nil {
					t.Errorf("found %d notes of 2: %v", n, err)
				}
				st.await(asked)
			})
		})
	}
}

// B1284. A gateway's client knows the owner, which misses a change to the table.
func TestBugAGatewayGoesByNoOtherServersMemoryOfATable(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		gateways := make([]*client.Client, 20) // Each asks the nodes that it knows in an order of its own.
		host := st.NewHost("gateway").Start()
		for i := range gateways {
			pool := rpc.NewPool(host)
			defer pool.Close()
			gateways[i] = client.New(pool, []string{st.receiver.Name})
			_, err := gateways[i].Table(notes).Count(st.within(serviceLimit), client.Query{Ranges: keys.Set{{}}})
			st.must(err)
		}
		defer maroon(st.trial, nil, st.owner)()
		time.Sleep(longAbsence)
		st.awaitWorkers()
		st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.DropFamily("f"), tern.AddFamily("g", tern.Rule{})))
		time.Sleep(time.Second)
		for _, gateway := range gateways {
			if err := gateway.CheckFamilies(st.within(serviceLimit), notes, "f"); !errs.Is(err, errs.Invalid) {
				t.Fatalf("a family that has been dropped gives %v", err)
			}
		}
	})
}

// B1284.
func TestBugAServerThatHasLostEtcdNamesNoTableFromMemory(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.sever(hostsOf(st.receiver), []*world.Host{st.Etcd})()
		time.Sleep(longAbsence)
		if _, err := wire.Describe.Call(st.within(time.Second), st.pool, st.receiver.Name, &wire.TableName{Name: notes, Lately: true}); err == nil {
			t.Error("it has described the table")
		}
	})
}
