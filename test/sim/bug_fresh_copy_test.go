package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
)

// sightings are the ways in which a client learns that row "a" has changed.
var sightings = map[string]func(context.Context, *stage, *tern.Table) error{
	"a write": func(ctx context.Context, _ *stage, table *tern.Table) error { return lateChanges["put"](ctx, table) },
	"a conditional write": func(ctx context.Context, _ *stage, table *tern.Table) error {
		_, err := table.CheckAndMutate(ctx, []byte("a"), tern.Value([]byte("old")), []tern.Mutation{note("new")}, nil)
		return err
	},
	"an increment": func(ctx context.Context, _ *stage, table *tern.Table) error {
		_, err := table.Increment(ctx, []byte("a"), "f", []byte("n"), 1)
		return err
	},
	"a read": func(ctx context.Context, st *stage, table *tern.Table) error {
		st.put("a", "new")
		_, err := table.Get(ctx, []byte("a"))
		return err
	},
}

// warmClient returns one that has read row "a", and has nothing to look up.
func (st *stage) warmClient() *tern.Client {
	client := st.through("other client", func(n rpc.Network) rpc.Network { return n })
	st.put("a", "old")
	_, err := get(st.within(serviceLimit), client, "a")
	st.must(err)
	return client
}

// The copy is a few milliseconds old when the original stops. It has every revision that the client has seen.
func TestAClientRefusesACopyThatLacksWhatItHasSeen(t *testing.T) {
	for name, see := range sightings {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				client := st.warmClient()
				defer client.Close()
				folder, swaps := st.CopyEtcd(), []func(){}
				for _, n := range st.nodes() {
					copied := n.Disk().Clone()
					swaps = append(swaps, func() { n.SwapDisk(copied) })
				}
				st.must(see(st.within(serviceLimit), st, client.Table(notes)))
				var boot []func()
				for _, n := range st.nodes() {
					boot = append(boot, n.powerOff(nil))
				}
				all(swaps...)()
				st.restartEtcd(folder)
				all(boot...)()
				if value, err := get(st.within(serviceLimit), client, "a"); !errors.Is(err, tern.ErrRefused) {
					st.must(fmt.Errorf("the copy has answered %q, %w", value, err))
				}
			})
		})
	}
}

func TestAClientFollowsItsOwnClusterThroughEveryRestart(t *testing.T) {
	for how, restart := range map[string]func(*stage){
		"a power cut": func(st *stage) { st.blackout(nil)() },
		"two power cuts": func(st *stage) {
			st.blackout(nil)()
			time.Sleep(5 * time.Second)
			st.blackout(nil)()
		},
		"a storage node stays off": func(st *stage) {
			st.stores[0].powerOff(nil)
			st.blackout(nil)()
		},
		"the log has rolled": func(st *stage) {
			st.stores[0].kill()()
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(20 * time.Second)
			st.blackout(nil)()
		},
		"the server was replaced before": func(st *stage) {
			defer st.owner.kill()()
			st.awaitWorkers()
			st.blackout(nil)()
		},
	} {
		for name, see := range sightings {
			t.Run(name+", and "+how, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client := st.warmClient()
					defer client.Close()
					st.must(see(st.within(serviceLimit), st, client.Table(notes)))
					restart(st)
					_, err := get(st.within(serviceLimit), client, "a")
					st.must(err)
				})
			})
		}
	}
}

// The log ends before the client's write, but a person has accepted that.
func TestAClientFollowsItsOwnClusterAfterAnAcceptedLoss(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.warmClient()
		defer client.Close()
		st.must(put(st.within(serviceLimit), client, "a", "new"))
		was := st.rows(notes)[0].Owner
		restore := st.blackout(nil)
		segments := st.segmentsOf(was.Incarnation, ids.DataGroup)
		st.zeroEverywhere(segments[len(segments)-1].File, 0)
		restore()
		st.eventually(2*serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, was.Name) })
		_, err := get(st.within(serviceLimit), client, "a")
		st.must(err)
	})
}
