package sim

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// One file of the catalog has no sound copy left. What it held is gone, but after the commands that
// give up lost data, the cluster must be of use again.
func TestBugALostFileOfTheCatalogLeavesNoWayBack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
		roots, err = st.registry.Roots(st.ctx)
		st.must(err)
		root, err := catalog.Decode[catalog.Row](roots[0].Stored)
		st.must(err)
		lost := slices.Collect(root.Contents.Files())[0]
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.cataloger.kill()()
		time.Sleep(serviceLimit)

		_ = st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name)
		if err := st.admin.DropTable(st.within(serviceLimit), notes); err != nil {
			st.t.Errorf("a table whose rows in the catalog are lost cannot be dropped: %v", err)
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}))
		st.must(st.admin.Table("new").Put(st.within(serviceLimit), []byte("a"), "f", nil, []byte("value")))
	})
}

// Most masters freeze for a few seconds, and no server comes to harm. If all are fenced for that, every
// log must be replayed at once, which takes over a minute if the logs are large.
func TestBugAFreezeOfTheMastersCostsEveryServerARecovery(t *testing.T) {
	if testkit.KnownBug(t, 82) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		before := st.rows(notes)[0].Owner
		regain := st.LoseQuorum()
		time.Sleep(lapse)
		regain()
		st.ExpireLeases() // As etcd does when its leader wakes.
		time.Sleep(lapse)
		st.expect("a", "before")
		if now := st.rows(notes)[0].Owner; now != before {
			st.t.Errorf("the tablet of a healthy server was recovered: it went from %+v to %+v", before, now)
		}
	})
}

// The master must not hold the rows of all of a table's tablets at once. Here each of 100 tablets of the catalog has one,
// and they have one owner, who is sent what the master holds as one order.
func TestBugAChangeReadsAllOfATablesRowsAtOnce(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.spreadOverTheCatalog()
		var orders atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			if step(st.master.Host, string(control.Do), st.owner.Host)(s) {
				orders.Add(1)
			}
			return world.Proceed
		})()
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		if orders.Load() < 4 {
			st.t.Errorf("the rows of 101 tablets of the catalog went out in %d orders", orders.Load())
		}
		if rows := st.rows(notes); rows[len(rows)-1].Bytes == 0 {
			st.t.Error("the last tablet was not flushed")
		}
	})
}

// The drops of a client that is nearer must not overtake another's without end.
func TestBugADropOfRowsIsOvertakenWithoutEnd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		far, err := st.connect(st.within(serviceLimit))
		st.must(err)
		farHost := st.clients[len(st.clients)-1]
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == farHost && s.What == string(wire.DropRows) {
				time.Sleep(900 * time.Millisecond)
			}
			return world.Proceed
		})()
		st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // By itself it is near enough.
		keepDropping := func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
			}
		}
		defer st.inBackground(keepDropping)()
		st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))))
	})
}

// The catalog's server freezes for less than its lease, just as a paused tablet commits. The tablet's own server runs.
func TestBugACatalogThatFreezesAtTheCommitStallsATablet(t *testing.T) {
	if testkit.KnownBug(t, 104) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		longest := st.longestWaits(func() {
			frozen := st.before(step(st.receiver.Host, "catalog.swap", nil), func() func() {
				time.AfterFunc(election, st.cataloger.Pause())
				return func() {}
			})
			st.insist(stoppers["move"])
			st.await(frozen)
		})
		if max(longest.write, longest.read) > time.Second {
			st.t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
		}
	})
}

// spreadOverTheCatalog cuts the notes into over 100 tablets, and the catalog between their rows.
func (st *stage) spreadOverTheCatalog() {
	st.put("z", "value")
	var cuts, seams [][]byte
	table := st.rows(notes)[0]
	for i := range 100 {
		cuts = append(cuts, fmt.Appendf(nil, "a%03d", i))
		seams = append(seams, wire.CatalogKey(table.Table, cuts[i]))
	}
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Split, Keys: cuts}, table.Location))
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Split, Keys: seams}, roots[0].Location))
	time.Sleep(time.Second)
}
