package locate

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// deadAddressesNetwork leads to one node from the seed's address and from those of the
// servers that run now. At those of earlier servers nothing answers, as when a machine or a pod is gone.
type deadAddressesNetwork struct {
	rpc.TCP
	node       string
	generation *atomic.Int64
}

func (n deadAddressesNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != "seed:1" && !strings.HasPrefix(addr, fmt.Sprintf("generation-%d-", n.generation.Load())) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.TCP.Dial(ctx, n.node)
}

// A client outlives thirty rolling restarts of ten servers, each of which comes back at a new address.
// Every running node answers at once, so asking where the catalog is should never take a second.
func TestBugDeadAddressesAreNeverForgotten(t *testing.T) {
	testkit.Slow(t)
	const servers, restarts, questions = 10, 30, 10
	listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var generation atomic.Int64
	current := func() (catalog []wire.Location) {
		for i := range servers {
			catalog = append(catalog, wire.Location{Owner: wire.Owner{Addr: fmt.Sprintf("generation-%d-%d:1", generation.Load(), i)}})
		}
		return catalog
	}
	var node rpc.Server
	wire.GetDirectory.Handle(&node, func(context.Context, *rpc.None) (*wire.Directory, error) {
		return &wire.Directory{Catalog: current()}, nil
	})
	go node.Serve(t.Context(), listener)
	pool := rpc.NewPool(deadAddressesNetwork{node: listener.Addr().String(), generation: &generation})
	defer pool.Close()
	d := NewDirectory(pool, []string{"seed:1"})
	for range restarts {
		generation.Add(1)
		d.learn(current()) // As any look-up does.
	}
	slow, longest := 0, time.Duration(0)
	for i := range 2 * questions {
		began := time.Now()
		if _, err := d.Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); i >= questions && took > time.Second { // The first few may teach the client.
			slow, longest = slow+1, max(longest, took)
		}
	}
	if slow > 0 {
		t.Errorf("%d of %d questions took over a second, and up to %v, though every running node answers at once", slow, questions, longest.Round(time.Millisecond))
	}
}

// A server was slow once. Then the seed and all the other servers go for good, so only that one still leads to the cluster.
func TestBugAServerThatWasSilentOnceIsNeverAskedAgain(t *testing.T) {
	listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
	testkit.Check(t, err)
	var node rpc.Server
	wire.GetDirectory.Handle(&node, func(context.Context, *rpc.None) (*wire.Directory, error) { return new(wire.Directory), nil })
	go node.Serve(t.Context(), listener)
	survivor := listener.Addr().String()
	pool := rpc.NewPool(oneAddressNetwork{addr: survivor})
	defer pool.Close()
	d := NewDirectory(pool, []string{"seed:1"})
	known := []wire.Location{{Owner: wire.Owner{Addr: survivor}}}
	for i := range 2 * serversAsked {
		known = append(known, wire.Location{Owner: wire.Owner{Addr: fmt.Sprint("gone:", i)}})
	}
	d.learn(known)
	d.answered([]string{survivor, "gone:0"}, "gone:0")
	for range 200 { // Even a choice at random would miss it only once in 10^50 runs.
		if _, err = d.Refresh(t.Context()); err == nil {
			return
		}
	}
	t.Errorf("the one server that runs is never asked: %v", err)
}

// oneAddressNetwork refuses connections to all addresses but one.
type oneAddressNetwork struct {
	rpc.TCP
	addr string
}

func (n oneAddressNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != n.addr {
		return nil, syscall.ECONNREFUSED
	}
	return n.TCP.Dial(ctx, addr)
}
