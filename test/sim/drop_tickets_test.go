package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

func (st *stage) dropPrefix(client *tern.Client, prefix string) {
	st.t.Helper()
	if err := client.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte(prefix))); err != nil {
		st.t.Errorf("dropping %q: %v", prefix, err)
	}
}

// B566.
func TestBugADropTakesNothingAfterLostRevisions(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("k1", "old")
		st.loseLastRevisions(func() {
			st.must(parallel.Times(st.within(serviceLimit), 50, 500, func(ctx context.Context, _ int) error {
				_, err := st.registry.NewTicket(ctx)
				return err
			}))
			st.dropPrefix(st.admin, "k")
		})
		time.Sleep(5 * time.Second)
		st.put("k2", "secret")
		st.dropPrefix(st.admin, "k")
		st.expect("k2", "")
	})
}

// B590. The client must cancel its drop before it writes those rows, and the masters have lost the drop's ticket.
func TestBugALostTicketFailsItsClientsLaterWrites(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.warmClient()
		defer client.Close()
		st.loseLastRevisions(func() {
			st.must(parallel.Times(st.within(serviceLimit), 50, 500, func(ctx context.Context, _ int) error {
				_, err := st.registry.NewTicket(ctx)
				return err
			}))
			defer st.always(world.Lose, func(s world.Step) bool {
				return s.What == string(wire.DropRows) || s.What == string(wire.CancelDrops)
			})()
			st.requireUnknown(client.DropRows(st.within(200*time.Millisecond), notes, tern.Prefix([]byte("k"))))
		})
		time.Sleep(5 * time.Second)
		st.must(put(st.within(serviceLimit), client, "k1", "new"))
		st.expect("k1", "new")
		st.dropPrefix(st.admin, "k")
		st.expect("k1", "")
	})
}

// B567. The drop that passes it is in the same tablet, or in another.
func TestBugAnImportsMarkMissesASlowDrop(t *testing.T) {
	for _, other := range []string{"a", "z"} {
		t.Run(other, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("y")))
				slow, err := st.connect(st.within(serviceLimit))
				st.must(err)
				slowHost, held, release := st.clients[len(st.clients)-1], make(chan struct{}), make(chan struct{})
				hold := sync.OnceFunc(func() { close(held); <-release })
				defer st.Intercept(func(s world.Step) world.Fate {
					if s.Host == slowHost && s.What == string(wire.DropRows) {
						hold()
					}
					return world.Proceed
				})()
				var drop sync.WaitGroup
				drop.Go(func() { st.dropPrefix(slow, "c") })
				<-held
				st.dropPrefix(st.admin, other)
				before := st.dropMark()
				st.put("c1", "imported")
				close(release)
				drop.Wait()
				st.expect("c1", "")
				after := st.dropMark()
				if after == before {
					t.Error("the row was dropped, and the mark is unchanged")
				}
				st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("b")))
				st.must(st.admin.Merge(st.within(serviceLimit), notes, []byte("x")))
				if now := st.dropMark(); now != after {
					t.Errorf("a split and a merge have moved the mark from %d to %d", after, now)
				}
			})
		})
	}
}

func (st *stage) dropMark() ids.Ticket {
	table, err := st.registry.Table(st.ctx, notes)
	st.must(err)
	mark, err := wire.LastDrop.Call(st.within(serviceLimit), st.pool, st.servers[0].Name, &wire.LastDropRequest{Table: table.ID})
	st.must(err)
	return *mark
}
