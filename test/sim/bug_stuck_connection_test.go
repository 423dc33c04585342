package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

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
