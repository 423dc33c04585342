package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/sim/world"
)

// largeStage has a writer to which its cluster is large, and a row of notes on each server.
type largeStage struct {
	*stage
	writer *tern.Client
	relays []*node // The group's candidates.
	owners []*node // The others, but for the catalog's server.
}

func onLargeStage(t *testing.T, scenario func(*largeStage)) {
	s := calm()
	s.Servers, s.latency = 12, 200*time.Microsecond
	onStage(t, s, func(st *stage) {
		ctx, large := st.within(serviceLimit), &largeStage{stage: st}
		roster, err := st.registry.Servers(ctx)
		st.must(err)
		for i, server := range relaygroup.Cut(roster)[0] {
			st.must(st.admin.Split(ctx, notes, []byte{byte('A' + i)}))
			st.must(st.admin.Move(ctx, notes, []byte{byte('A' + i)}, server.Name))
			if n := st.named(server.Name); i < 4 {
				large.relays = append(large.relays, n)
			} else if n != st.cataloger {
				large.owners = append(large.owners, n)
			}
		}
		large.writer, err = st.connect(client.WithRelayWidth(ctx, 1))
		st.must(err)
		st.must(large.writeAll("f", "first"))
		scenario(large)
	})
}

func (st *largeStage) writeAll(family, value string) error {
	var b tern.Batch
	for i := range st.servers {
		b.Add([]byte{byte('A' + i)}, tern.Put(family, nil, 1000, []byte(value)))
	}
	return st.writer.Table(notes).Write(st.within(serviceLimit), &b)
}

// delayDeliveries makes an owner too slow for the relays, and for nobody else: one that is cut off may be fenced.
func (st *largeStage) delayDeliveries(owner *node) (stop func()) {
	return st.always(world.Tardy, func(s world.Step) bool {
		return slices.ContainsFunc(st.relays, func(from *node) bool { return step(from.Host, string(relay.Deliver), owner.Host)(s) })
	})
}

func (st *largeStage) expectAll(value string) {
	for i := range st.servers {
		st.expect(string(rune('A'+i)), value)
	}
}

func TestInALargeClusterWritersDoNotTurnToOwnersThatAreBrieflySilent(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		time.AfterFunc(5*time.Second, st.delayDeliveries(st.owners[0]))
		if calls := st.callsOf(func() { st.must(st.writeAll("f", "second")) }); calls[string(wire.Write)] > 0 {
			t.Errorf("the write took %v", calls)
		}
		st.expectAll("second")
	})
}

func TestInALargeClusterAWideWriteStillFindsOwnersThatNoRelayReaches(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.delayDeliveries(st.owners[0])()
		st.must(st.writeAll("f", "second"))
		began := time.Now()
		if st.must(st.writeAll("f", "third")); time.Since(began) > time.Second {
			t.Errorf("the next write took %v", time.Since(began))
		}
		st.expectAll("third")
	})
}

func TestInALargeClusterWritersWaitOnlyOnceForAnOwnerThatStaysTooSlowForRelays(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.delayDeliveries(st.owners[0])()
		st.must(st.writeAll("f", "second"))
		for i := range 10 {
			time.Sleep(600 * time.Millisecond)
			began := time.Now()
			if st.must(st.writeAll("f", "later")); time.Since(began) > time.Second {
				t.Fatalf("write %d took %v", i, time.Since(began))
			}
		}
		st.expectAll("later")
	})
}

func TestInALargeClusterAWideWriteSoonLearnsWhyItIsRefused(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		began := time.Now()
		if err := st.writeAll("no-such-family", "v"); !errors.Is(err, tern.ErrRefused) || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		for i := range st.servers {
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte{byte('A' + i)}, st.owners[0].Name))
		}
		began = time.Now()
		if st.must(st.writeAll("f", "moved")); time.Since(began) > time.Second {
			t.Errorf("once all its rows had moved, the write took %v", time.Since(began))
		}
		st.expectAll("moved")
	})
}
