package rpc

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// Tunnel asks a node to connect to the server at an address. After one empty message, the connection carries no more
// frames of its own: the node copies bytes both ways. TLS and the token go through it, so it lends no authority.
const Tunnel = Stream[string]("tunnel")

const (
	// A client looks for a tunnel once its dials to an address have failed for tunnelAfter, and then tries one node
	// each tunnelEvery. That is in the background, so a call to a dead server fails as soon as it ever did.
	tunnelAfter = 2 * time.Second
	tunnelEvery = time.Second
	// tunnelLife is how long a tunnelled connection is used, and how often the direct way is tried meanwhile.
	tunnelLife = 30 * time.Second
	// maxTunnels bounds the connections that a node tunnels. Each has two buffers of smallBytes.
	maxTunnels = 512
)

// Layered is a Network that puts a layer, as TLS is, on the connections of another.
type Layered interface {
	Network
	// Under returns the other.
	Under() Network
	// Layer is the rest of Dial, given a connection that leads to addr. It closes that if it fails.
	Layer(ctx context.Context, c net.Conn, addr string) (net.Conn, error)
}

// HandleTunnel has s answer Tunnel for the addresses that are allowed. It dials as the pool does, but without its credentials.
func (s *Server) HandleTunnel(pool *Pool, allowed func(ctx context.Context, addr string) bool) {
	network := pool.network
	if layered, ok := network.(Layered); ok {
		network = layered.Under()
	}
	Tunnel.Handle(s, func(ctx context.Context, addr *string, peer *Peer) error {
		if !allowed(ctx, *addr) {
			return errs.New(errs.NotServing, "no server is running at %.200q", *addr)
		}
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		far, err := network.Dial(ctx, *addr)
		if err != nil {
			return errs.New(errs.Unreachable, "the node asked for a tunnel cannot reach it either: %w", err)
		}
		if err := peer.Send(); err != nil {
			_ = far.Close()
			return err
		}
		peer.session.splice(far)
		return nil
	})
	s.Limit(maxTunnels, "tunnelled connections", string(Tunnel))
}

// splice copies both ways until either connection ends, and then closes both.
func (s *session) splice(far net.Conn) {
	_ = s.SetWriteDeadline(time.Time{}) // It fails only on a connection that is closed.
	pass := func(to io.Writer, from io.Reader) {
		_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, smallBytes))
		_, _ = far.Close(), s.Close()
	}
	done := make(chan struct{})
	go func() { defer close(done); pass(s.Conn, far) }()
	pass(far, s.reader)
	<-done
}

// proxyRoute is what a pool knows of an address that it has failed to dial. Pool.mu guards it.
type proxyRoute struct {
	via      string    // The node that tunnels, or empty.
	due      time.Time // When to look for a tunnel or, if there is one, to try without it.
	attempts int
	looking  bool
}

// SetTunnels lets the pool go through another node to an address that it cannot dial. nodes returns some, the best first.
// Nil ends that.
func (p *Pool) SetTunnels(nodes func() []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tunnels, p.proxyRoutes = nodes, map[string]*proxyRoute{}
}

// Misses reports whether the pool has tunnels, and has lately failed to dial an address directly.
func (p *Pool) Misses(addr string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.proxyRoutes[addr] != nil
}

// dial goes through a tunnel if it knows one.
func (p *Pool) dial(ctx context.Context, addr string) (c *conn, err error) {
	var via string
	p.mu.Lock()
	if d := p.proxyRoutes[addr]; d != nil {
		via = d.via
		p.lookIfDue(addr, d)
	}
	p.mu.Unlock()
	if via == "" {
		c, err = p.dialDirectly(ctx, addr)
	} else {
		c, err = p.dialVia(ctx, via, addr)
	}
	if err == nil {
		p.endpoints.add(addr, c)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	reached := err == nil || errs.Is(err, errs.Unauthenticated)
	switch d := p.proxyRoutes[addr]; {
	case p.tunnels == nil:
	case via == "" && reached:
		delete(p.proxyRoutes, addr)
	case via == "" && d == nil:
		maps.DeleteFunc(p.proxyRoutes, func(_ string, old *proxyRoute) bool { return time.Since(old.due) > 2*tunnelLife })
		p.proxyRoutes[addr] = &proxyRoute{due: time.Now().Add(tunnelAfter)}
	case via != "" && !reached && d != nil && d.via == via:
		d.via, d.due = "", time.Now()
	}
	return c, err
}

// lookIfDue tries another way to an address, in the background. It needs p.mu.
func (p *Pool) lookIfDue(addr string, d *proxyRoute) {
	if d.looking || time.Now().Before(d.due) || p.turns.full() {
		return
	}
	d.looking = true
	tunnels, tunnelled, attempt := p.tunnels, d.via != "", d.attempts
	go func() {
		var c *conn
		var via string
		if tunnelled {
			c, _ = p.dialDirectly(context.Background(), addr)
		} else if nodes := slices.DeleteFunc(tunnels(), func(node string) bool { return node == addr }); len(nodes) > 0 {
			via = nodes[attempt%len(nodes)]
			c, _ = p.dialVia(context.Background(), via, addr)
		}
		if c != nil {
			_ = c.Close()
			for idle := p.pop(addr, time.Time{}); idle != nil; idle = p.pop(addr, time.Time{}) { // They go the other way.
				_ = idle.Close()
			}
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		switch {
		case c == nil:
			d.attempts++
		case tunnelled:
			delete(p.proxyRoutes, addr)
		default:
			d.via, d.attempts = via, 0
		}
		d.looking, d.due = false, time.Now().Add(tunnelEvery)
		if d.via != "" {
			d.due = time.Now().Add(tunnelLife)
		}
	}()
}

func (p *Pool) dialVia(ctx context.Context, via, addr string) (*conn, error) {
	outer, err := p.dialDirectly(ctx, via)
	if errors.Is(err, syscall.ECONNREFUSED) { // That must not pass for the end of the process at addr.
		return nil, errs.New(errs.Unreachable, "no way through %s: %v", via, err)
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	call, err := p.begin(ctx, via, outer, string(Tunnel), &addr)
	if err != nil {
		return nil, err
	}
	_, err = call.Recv()
	if !call.stop() || err != nil {
		_ = outer.Close()
		return nil, errs.New(errs.Unreachable, "no way through %s: %v", via, call.cause(err))
	}
	outer.shed()
	socket := outer.Conn // A node never speaks first, so outer has read no further.
	if layered, ok := p.network.(Layered); ok {
		if socket, err = layered.Layer(ctx, socket, addr); err != nil {
			return nil, err
		}
	}
	c := newConn(socket)
	c.far, c.retires = outer.far, time.Now().Add(tunnelLife)
	return c, nil
}

// socketOf returns what lies beneath TLS, of which a tunnelled connection has two layers.
func socketOf(c net.Conn) net.Conn {
	for {
		layer, ok := c.(interface{ NetConn() net.Conn })
		if !ok {
			return c
		}
		c = layer.NetConn()
	}
}
