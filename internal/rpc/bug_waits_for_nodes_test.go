package rpc

import (
	"context"
	"sync"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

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
