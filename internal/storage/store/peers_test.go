package store

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// deadEnd is a network that counts dials, and connects to nothing.
type deadEnd struct {
	rpc.Network
	dials atomic.Int64
}

func (n *deadEnd) Dial(context.Context, string) (net.Conn, error) {
	n.dials.Add(1)
	return nil, errors.New("nobody is there")
}

// B522.
func TestBugANodeCallsAnyAddressThatItIsGiven(t *testing.T) {
	reg := registry.New(memkv.New())
	lease, err := reg.NewLease(t.Context(), time.Minute)
	testkit.Check(t, err)
	defer lease.Release()
	testkit.Check(t, reg.PutStore(t.Context(), lease, registry.Store{Name: "peer", Addr: "peer:1", Run: 1}))
	for name, call := range map[string]func(*store, storerpc.Node){
		"pass-on": func(s *store, n storerpc.Node) {
			_, _ = s.passOn(t.Context(), &storerpc.PassOnRequest{Name: n.Name, Addr: n.Addr})
		},
		"reach": func(s *store, n storerpc.Node) { _, _ = s.reach(t.Context(), &storerpc.ReachRequest{Other: n}) },
	} {
		for other, want := range map[storerpc.Node]bool{
			{Name: "peer", Addr: "peer:1"}: true, {Name: "peer", Addr: "stranger:1"}: false, {Name: "stranger", Addr: "stranger:1"}: false, {}: false,
		} {
			network := new(deadEnd)
			pool := rpc.NewPool(network)
			call(&store{Config: Config{Registry: reg, Pool: pool}}, other)
			if pool.Close(); network.dials.Load() > 0 != want {
				t.Errorf("%s to %+v dialled %d times", name, other, network.dials.Load())
			}
		}
	}
}
