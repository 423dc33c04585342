package admission

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/notify"
)

// Serve is grpc.Server's, except that it makes room for each connection, until ctx ends.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	if s.encrypted {
		l = s.handshakes.Ration(l)
	}
	beating, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go s.pulse.run(beating)
	return s.Server.Serve(&listener{l, ctx, s.connections, s.unanswered, &s.pulse, s.encrypted})
}

type listener struct {
	net.Listener
	ctx         context.Context
	connections *budget.Budget
	unanswered  *budget.Budget
	pulse       *pulse
	encrypted   bool
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &connection{Conn: accepted, budget: l.connections, pulse: l.pulse, calls: map[*call]struct{}{}}
		c.unanswered, c.added = l.unanswered, notify.NewSignal()
		c.caller.Evict = func() { _ = c.Close() }
		if l.connections.Admit(l.ctx, &c.caller) == nil {
			c.caller.Await(0)
			if l.encrypted { // Then the handshake does this.
				return c, nil
			}
			return c.pinged(c), nil
		}
		_ = accepted.Close()
	}
}

// connection is awaited, and so can be evicted, while it has no calls.
type connection struct {
	net.Conn
	budget *budget.Budget
	caller budget.Caller
	link   budget.Link
	closed atomic.Bool

	unanswered *budget.Budget // See throttle.
	added      notify.Signal  // Raised with each new call.

	pinger  *pinger // Set before gRPC has read anything.
	pulse   *pulse
	backlog atomic.Pointer[backlog] // The latest. Nil until the process has paused.

	mu    sync.Mutex
	calls map[*call]struct{} // Those that hold anything. Guarded by mu.
}

// remote is how a call finds its connection: gRPC hands on nothing but the address.
type remote struct {
	net.Addr
	connection *connection
}

func (c *connection) RemoteAddr() net.Addr { return remote{c.Conn.RemoteAddr(), c} }

func (c *connection) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.link.Crossed(n)
	return n, err
}

func (c *connection) add(call *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[call] = struct{}{}
	c.caller.Arrived()
	c.added.Raise()
}

func (c *connection) running() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.calls)
}

func (c *connection) remove(call *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.calls, call); len(c.calls) == 0 {
		c.caller.Await(0)
	}
}

// Close also settles for the answers that gRPC drops without telling.
func (c *connection) Close() error {
	c.closed.Store(true)
	c.budget.Release(&c.caller)
	c.mu.Lock()
	calls := slices.Collect(maps.Keys(c.calls))
	c.mu.Unlock()
	for _, call := range calls {
		call.settle(0)
	}
	return c.Conn.Close()
}
