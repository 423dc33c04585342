package sim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// These tests are on the fake clock, so they count waits and not work.
const (
	// stallLimit is half of what is promised.
	stallLimit = 500 * time.Millisecond
	// election is longer than etcd takes to replace a frozen leader, and shorter than a lease.
	election = 2500 * time.Millisecond
	// lapse is longer than a lease.
	lapse = 7 * time.Second
)

// stoppers are the changes for which a tablet of the notes stands still.
var stoppers = map[string]func(context.Context, *stage) error{
	"move": func(ctx context.Context, st *stage) error {
		return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name)
	},
	"merge": func(ctx context.Context, st *stage) error { return st.admin.Merge(ctx, notes, []byte("a")) },
	"drop": func(ctx context.Context, st *stage) error {
		return st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
	},
}

// keepWriting requires every write and read of a note to be prompt, until stop is called.
// It also keeps a count, in which a lost write still shows after the next one.
func (st *stage) keepWriting(row string) (stop func()) {
	return st.inBackground(func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; i++ {
			began, value := time.Now(), fmt.Sprint(i)
			err := put(st.within(serviceLimit), st.admin, row, value)
			got, _ := get(st.within(serviceLimit), st.admin, row)
			count, _ := st.admin.Table(notes).Increment(st.within(serviceLimit), []byte(row+"-count"), "f", nil, 1)
			if err != nil || got != value || count != int64(i+1) || time.Since(began) > stallLimit {
				st.t.Errorf("writing %q, reading %q and counting to %d took %v: %v", value, got, count, time.Since(began), err)
				return
			}
		}
	})
}

// So it is after the late order of a master that has been deposed.
func TestATabletOfTheCatalogThatIsLetGoUnannouncedSoonHasAnOwner(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		for range 3 {
			time.Sleep(time.Second)
			roots, err := st.registry.Roots(st.ctx)
			st.must(err)
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Release}, roots[0].Location))
			time.Sleep(stallLimit)
			roots, err = st.registry.Roots(st.ctx)
			if st.must(err); roots[0].Location.Owner == (wire.Owner{}) {
				st.t.Fatalf("it has no owner after %v", stallLimit)
			}
		}
	})
}

// The fault begins before each message of the change in turn.
func TestNoStoppedTabletWaitsForAMasterOrEtcd(t *testing.T) {
	faults := map[string]func(*stage) (end func()){
		"etcd elects":        func(st *stage) func() { return st.LoseQuorum() },
		"the leader freezes": func(st *stage) func() { return st.master.freeze() },
	}
	for name, change := range stoppers {
		for what, fault := range faults {
			t.Run(name+" while "+what, func(t *testing.T) {
				s := calm()
				if what == "the leader freezes" {
					s = patient()
				}
				onStage(t, s, func(st *stage) { st.strikeEachMessage(change, fault) })
			})
		}
	}
}

func (st *stage) strikeEachMessage(change func(context.Context, *stage) error, fault func(*stage) func()) {
	ofChange := func(s world.Step) bool {
		return s.To != nil && slices.Contains([]string{"control.do", "control.open", "store.put", "catalog.swap"}, s.What)
	}
	defer st.keepWriting("a")()
	for skip, struck := 0, true; struck; skip++ {
		time.Sleep(100 * time.Millisecond)
		trap := st.lieInWait(skip, ofChange, func(world.Step) (world.Fate, func()) {
			end := fault(st)
			time.AfterFunc(election, end)
			return world.Proceed, func() {}
		})
		st.must(change(st.within(serviceLimit), st))
		trap.end()
		if struck = trap.hasSprung(); !struck && skip < 4 {
			st.t.Errorf("the change had only %d messages, which proves nothing", skip)
		}
		time.Sleep(election)
		if len(st.rows(notes)) == 1 {
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("m")))
		}
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.owner.Name))
	}
}

func TestWhatATabletTakesBetweenTwoStopsSurvivesItsServer(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		flush := step(st.owner.Host, "store.put", nil)
		first := st.before(flush, st.LoseQuorum)
		defer st.inBackground(func(ctx context.Context) { _ = stoppers["move"](ctx, st) })()
		st.await(first)
		st.put("a", "between")
		second := st.once(world.Late, step(st.owner.Host, "store.put", st.stores[0].Host))
		defer st.always(world.Late, flush)()
		first.end()
		st.await(second)
		st.owner.kill()
		st.expect("a", "between")
	})
}

func TestATabletMovesBetweenServersThatMissEachOther(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		defer st.sever(hostsOf(st.owner), hostsOf(st.receiver))()
		st.must(st.admin.Move(st.within(time.Second), notes, []byte("a"), st.receiver.Name))
		st.expect("a", "before")
	})
}

func TestANewClientDoesNotWaitForEtcd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.LoseQuorum()()
		newcomer, err := st.connect(st.within(stallLimit))
		st.must(err)
		defer newcomer.Close()
		st.must(put(st.within(stallLimit), newcomer, "a", "first"))
	})
}

// No tablet moves, so there is nothing to look up.
func TestALapseOfLeasesCausesNoLookUps(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		before, began := st.admin.LookUps(), time.Now()
		time.AfterFunc(lapse, st.LoseQuorum())
		time.Sleep(lapse - time.Second)
		st.put("a", "after")
		if lookUps, took := st.admin.LookUps()-before, time.Since(began); lookUps > 0 || took < lapse {
			st.t.Errorf("after %v look-ups a write was taken, %v into an outage of %v", lookUps, took, lapse)
		}
	})
}

func TestAStaleNameLeadsToNoDroppedTable(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		for _, n := range slices.Concat(st.masters, st.servers) {
			time.AfterFunc(election, n.LagWatches(election))
		}
		st.must(st.admin.DropTable(st.within(serviceLimit), notes))
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}))
		newcomer, err := st.connect(st.within(serviceLimit))
		st.must(err)
		defer newcomer.Close()
		st.must(put(st.within(serviceLimit), newcomer, "b", "new"))
		st.expect("a", "")
		st.expect("b", "new")
	})
}

// Each of these reaches the end of its table, and then waits to hear that its server is not fenced.
func TestLookUpsWaitForTheStorageNodesTogether(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		request := &wire.LocateRequest{Table: st.rows(notes)[0].Table, Ahead: 64}
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		owner := roots[0].Location.Owner
		for _, n := range st.stores {
			defer n.SlowNetwork(stallLimit / 20)()
		}
		crowd := 100 * runtime.GOMAXPROCS(0)
		st.must(parallel.Times(st.within(stallLimit), crowd, crowd, func(ctx context.Context, _ int) error {
			_, err := wire.Locate.Call(ctx, st.pool, owner.Addr, request)
			return err
		}))
	})
}

// One broken call casts doubt on all of a server's tablets, and the catalog cannot settle it.
func TestARunningServerIsNotKeptWaitingByASilentCatalog(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.through("doubting client", func(n rpc.Network) rpc.Network { return rewriting{n, forgotten} })
		defer client.Close()
		st.must(put(st.within(serviceLimit), client, "a", "first"))
		time.Sleep(time.Second)
		defer st.Cut(st.clients[len(st.clients)-1:], hostsOf(st.cataloger))() // One that is silent to all is soon replaced.
		st.once(world.Lose, step(nil, "write", st.owner.Host))
		st.requireUnknown(put(st.within(serviceLimit), client, "b", "lost"))
		st.must(put(st.within(time.Second), client, "a", "second"))
		if got, err := get(st.within(time.Second), client, "a"); got != "second" {
			t.Errorf("got %q, %v", got, err)
		}
		roots, err := st.registry.Roots(st.within(serviceLimit))
		if st.must(err); roots[0].Location.Owner.Name != st.cataloger.Name {
			t.Error("the catalog has been recovered meanwhile, so it was not silent")
		}
	})
}

// B903. Those probes took all of a busy client's cores, so that no look-up ended in time.
func TestBugEachRowProbesItsServerWhileTheCatalogIsSlow(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.through("doubting client", func(n rpc.Network) rpc.Network { return rewriting{n, forgotten} })
		defer client.Close()
		ctx, host := st.within(serviceLimit), st.clients[len(st.clients)-1]
		st.must(put(ctx, client, "a", "first"))
		defer st.Cut([]*world.Host{host}, hostsOf(st.cataloger))()
		st.once(world.Lose, step(nil, "write", st.owner.Host))
		st.requireUnknown(put(ctx, client, "b", "lost"))
		var calls atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == host && s.To == st.owner.Host && s.Begins {
				calls.Add(1)
			}
			return world.Proceed
		})()
		var b tern.Batch
		for i := range 1000 {
			b.Add(fmt.Append(nil, "a", i), note("v"))
		}
		if st.must(client.Table(notes).Write(ctx, &b)); calls.Load() > 5 {
			t.Errorf("one batch took %d calls to its server", calls.Load())
		}
	})
}
