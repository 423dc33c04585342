package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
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
