package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern/internal/disk"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wal"
)

// onLostCommits makes commits that only two storage nodes get, and loses those two and the catalog's server. Row "a" is then
// written, by a server that does not know. The scenario is given the step by which a person accepts the loss.
func onLostCommits(t *testing.T, commit func(*stage), scenario func(st *stage, accept func())) {
	s := calm()
	s.Stores = 7
	onStage(t, s, func(st *stage) {
		st.put("c", "before")
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		segments, err := wal.Segments(st.ctx, st.registry, ids.Log{Writer: roots[0].Location.Owner.Incarnation, Lane: ids.CatalogLane})
		st.must(err)
		holders := segments[len(segments)-1].Holders
		lagging, lost := st.named(holders[0].Name), []*node{st.named(holders[1].Name), st.named(holders[2].Name)}
		time.Sleep(time.Second)

		heal := st.Cut(hostsOf(st.cataloger), hostsOf(lagging))
		commit(st)
		st.expect("c", "before") // So the client knows where the tablet is.
		st.expect("a", "")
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
		st.put("a", "while in doubt")
		time.Sleep(10 * time.Second)
		scenario(st, func() {
			st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
		})
	})
}

func moveNotes(st *stage) {
	st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
}

// B24. The catalog forgets that the tablet has left, and so leads to another log than the one that has the writes.
func TestBugAnAcceptedLossOfTheCatalogsLogKeepsWhatServersHold(t *testing.T) {
	split := func(st *stage) { st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("b"))) }
	for name, commit := range map[string]func(*stage){
		"a move":             moveNotes,
		"a split and a move": func(st *stage) { split(st); moveNotes(st) },
		"a merge":            func(st *stage) { st.must(st.admin.Merge(st.within(serviceLimit), notes, []byte("a"))) },
	} {
		t.Run(name, func(t *testing.T) {
			onLostCommits(t, commit, func(st *stage, accept func()) {
				accept()
				st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a2", "after") })
				time.Sleep(20 * time.Second) // For the collector.
				for _, n := range st.servers {
					n.kill()()
				}
				st.expect("a", "while in doubt")
				st.expect("a2", "after")
				st.expect("c", "before")
				st.requireCover(notes)
			})
		})
	}
}

// What is left of B24: nobody who runs knows of the lost commit, though the receiver's log is sound.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersClaim(t *testing.T) {
	if testkit.KnownBug(t, 24) {
		return
	}
	onLostCommits(t, moveNotes, func(st *stage, accept func()) {
		st.receiver.kill()()
		accept()
		st.expect("a", "while in doubt")
	})
}
