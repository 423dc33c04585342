package sim

import (
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/test/sim/world"
)

// B83. Each of 100 tablets of the catalog has a row of the server that dies.
func TestNewOwnersReadTheirRowsAndTheMasterDoesNot(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.spreadOverTheCatalog()
		var byMaster, byServers atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			if step(st.master.Host, string(catalog.Get), nil)(s) {
				byMaster.Add(1)
			} else if s.What == string(catalog.Get) {
				byServers.Add(1)
			}
			return world.Proceed
		})()
		st.owner.kill()
		time.Sleep(serviceLimit)
		st.expect("z", "value")
		if byMaster.Load() > 0 || byServers.Load() == 0 {
			t.Errorf("the master read rows in %d calls, and servers in %d", byMaster.Load(), byServers.Load())
		}
	})
}

func TestOutlinesAreCompletedUnlessTheirRowsHaveChanged(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.spreadOverTheCatalog()
		ctx := st.within(serviceLimit)
		st.must(st.admin.Flush(ctx, notes))
		client, err := catalog.NewClient(ctx, st.registry, st.pool)
		st.must(err)
		rows := st.rows(notes)
		sent, err := client.Rows(ctx, rows[0].Table, keys.Single([]byte("z")), catalog.Skip{Bodies: true})
		if st.must(err); len(rows[len(rows)-1].Contents.Slices) == 0 || len(sent[0].Contents.Slices) > 0 {
			t.Errorf("the outline of %+v was sent as %+v", rows[len(rows)-1], sent[0])
		}
		outlines, _, err := client.Outlines(ctx, rows[0].Table, catalog.Skip{Bodies: true})
		st.must(err)
		st.must(st.order(ctx, control.Order{Verb: control.Split, Keys: [][]byte{[]byte("a0065")}}, rows[7].Location))
		got, _, err := client.Complete(ctx, outlines)
		if st.must(err); !reflect.DeepEqual(got, slices.Delete(rows, 7, 8)) {
			t.Errorf("%d outlines, of which one is out of date, gave %d rows: %+v", len(outlines), len(got), got)
		}
	})
}
