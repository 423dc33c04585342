package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/test/sim/world"
)

// One connection from the catalog's server stands still, with the answer to a commit in it. All others work.
// guarantees.md says that the limit of a second covers that.
func TestBugOneStillConnectionToTheCatalogStopsATablet(t *testing.T) {
	for name, change := range map[string]func(context.Context, *stage) error{
		"move": stoppers["move"], "drop": stoppers["drop"],
		"change of rule": func(ctx context.Context, st *stage) error {
			return st.admin.AlterTable(ctx, notes, tern.SetRule("f", tern.Rule{MaxVersions: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var worst waits
				for skip := range 4 { // A flush may commit before the pause does.
					longest := st.knownStallsWaits(func() {
						still := st.lieInWait(skip, step(st.cataloger.Host, "catalog.swap", nil), func(world.Step) (world.Fate, func()) {
							return world.Late, func() {}
						})
						defer still.end()
						st.insist(change)
					})
					worst = waits{max(worst.write, longest.write), max(worst.read, longest.read)}
					st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.owner.Name))
					st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.SetRule("f", tern.Rule{MaxVersions: 2})))
				}
				if max(worst.write, worst.read) > time.Second {
					st.t.Errorf("a write waited %v, and a read %v", worst.write, worst.read)
				}
			})
		})
	}
}

// knownStallsWaits is longestWaits for a test that calls it again and again.
func (st *stage) knownStallsWaits(f func()) waits {
	st.must(st.admin.Table(notes).Delete(st.within(serviceLimit), []byte("a-count")))
	return st.longestWaits(f)
}

// This is TestATabletOfTheCatalogThatIsLetGoUnannouncedSoonHasAnOwner, for the tablet of a table.
func TestBugATabletThatIsLetGoUnannouncedWaitsForTheNextSearch(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		for range 2 {
			time.Sleep(time.Second)
			longest := st.knownStallsWaits(func() {
				st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Release}, st.rows(notes)[0].Location))
				time.Sleep(time.Second)
			})
			if max(longest.write, longest.read) > time.Second {
				st.t.Fatalf("every node runs, and a write waited %v, and a read %v", longest.write, longest.read)
			}
		}
	})
}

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

// docs/design/guarantees.md says that the limit of one second covers "a connection that stands still while others to the same server work".
// Here one message is held up: the catalog write of a paused tablet. The catalog answers every other call at once.
func TestBugOneStuckConnectionPausesATablet(t *testing.T) {
	for name, change := range map[string]func(context.Context, *stage) error{
		"drop": stoppers["drop"],
		"rule": func(ctx context.Context, st *stage) error {
			return st.admin.AlterTable(ctx, notes, tern.SetRule("f", tern.Rule{MaxVersions: 5}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				longest := st.longestWaits(func() {
					stuck := st.once(world.Late, step(st.owner.Host, "catalog.swap", nil))
					st.must(change(st.within(serviceLimit), st))
					st.await(stuck)
				})
				if max(longest.write, longest.read) > time.Second {
					t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
				}
			})
		})
	}
}

// The masters lose their way to a recovery worker just as they give it tablets. It keeps its lease, and has claimed nothing.
// Another server is free to take the tablets, but the master waits for the first without a time limit.
func TestBugAnUnreachableHeirKeepsItsShareUnserved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "kept")
		st.put("z", "kept")
		cut := st.before(step(st.master.Host, "control.open", st.receiver.Host), func() func() {
			return st.sever(hostsOf(st.masters...), hostsOf(st.receiver))
		})
		defer cut.end()
		st.owner.kill()
		st.await(cut)
		st.eventually(5*serviceLimit, func(ctx context.Context) error {
			for _, table := range []string{notes, st.traffic.Contested, st.traffic.Ledger} {
				if _, err := st.admin.Table(table).GetMany(ctx, [][]byte{inside, []byte("z")}); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
