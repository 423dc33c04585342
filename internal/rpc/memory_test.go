package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

// B104: while the collector is behind, clients' large requests are refused and their large answers wait. All else goes on.
func TestBugLargeCallsOutrunTheCollector(t *testing.T) {
	const scan = Stream[None]("scan")
	var s Server
	var chunks atomic.Int32
	scanning := make(chan struct{})
	echo.Handle(&s, func(_ context.Context, b *[]byte) (*[]byte, error) { return b, nil })
	nodeEcho.Handle(&s, func(_ context.Context, b *[]byte) (*[]byte, error) { return b, nil })
	scan.Handle(&s, func(_ context.Context, _ *None, peer *Peer) error {
		close(scanning)
		defer chunks.Add(1)
		return peer.Send(make([]byte, smallBytes+1))
	})
	listener, err := TCP{}.Listen(testkit.Addr(t))
	testkit.Check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	collected := make(chan struct{})
	collect := sync.OnceFunc(func() { close(collected) })
	p := newPort(&s)
	p.heap = &budget.Heap{Used: func() int64 { return 2 << 30 }, Collect: func() { <-collected }}
	p.heap.SetLimit(1 << 30)
	var running sync.WaitGroup
	running.Go(func() { p.serve(ctx, listener) })
	addr, pool := listener.Addr().String(), NewPool(TCP{})
	defer func() { collect(); cancel(); pool.Close(); running.Wait() }()

	small, large := make([]byte, 100), make([]byte, 2<<20)
	refused := func() {
		if _, err := echo.Call(ctx, pool, addr, &large); !errs.Is(err, errs.Busy) {
			t.Fatalf("a large request ended with %v", err)
		}
	}
	refused()
	call, err := scan.Open(ctx, pool, addr, nil)
	testkit.Check(t, err)
	defer call.Close()
	<-scanning
	refused()
	testkit.Equal(t, "chunks sent", chunks.Load(), 0)
	_, err = echo.Call(ctx, pool, addr, &small)
	testkit.Check(t, err)
	_, err = nodeEcho.Call(ctx, pool, addr, &large)
	testkit.Check(t, err)

	collect()
	_, err = call.Recv()
	testkit.Check(t, err)
	_, err = echo.Call(ctx, pool, addr, &large)
	testkit.Check(t, err)
}

// B51: each of these requests takes most of the nodes' room, and the first waits for the second.
func TestACallThatWaitsForNodesHoldsNoRoom(t *testing.T) {
	const relay = Method[[]byte, []byte]("node.relay")
	listener, err := TCP{}.Listen(testkit.Addr(t))
	testkit.Check(t, err)
	addr, pool := listener.Addr().String(), NewPool(TCP{})
	defer pool.Close()
	var s Server
	nodeEcho.Handle(&s, func(context.Context, *[]byte) (*[]byte, error) { return new([]byte), nil })
	relay.Handle(&s, func(ctx context.Context, b *[]byte) (*[]byte, error) { return nodeEcho.Call(ctx, pool, addr, b) })
	s.WaitForNodes(string(relay))
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { s.Serve(ctx, listener) })

	_, err = relay.Call(ctx, pool, addr, new(make([]byte, maxRequestBytes*3/4)))
	testkit.Check(t, err)
}
