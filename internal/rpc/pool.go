package rpc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	idleTimeout = 30 * time.Second
	// maxIdle is a few connections for each node of a large cluster. Without it, bursts of
	// calls to one node after another would each leave theirs, until no file could be opened.
	maxIdle = 4096
)

// Pool makes calls. It dials on demand and closes connections that lie idle.
type Pool struct {
	network  Network
	turns    *turns
	greets   bool // See NewGatewayPool.
	timeline atomic.Pointer[poolTimeline]

	endpoints endpoints // Its lock is taken after mu.
	vigil     vigil

	mu      sync.Mutex            // Guards the fields below.
	idle    map[string][]idleConn // By address, longest idle first.
	idlers  int                   // How many those are.
	queues  map[string]*queue     // By address, while any call is in one.
	redials redials
	reaper  *time.Timer // Set while there are idle connections.
	closed  bool

	located atomic.Pointer[[]string] // Nil unless SetLocated has been called.

	tunnels     func() []string        // Nil unless SetTunnels has been called.
	proxyRoutes map[string]*proxyRoute // By address.
}

type idleConn struct {
	*conn
	since time.Time
}

// NewPool returns a pool with no connections.
func NewPool(network Network) *Pool {
	return &Pool{
		network: network, turns: turnsOf(network),
		idle: map[string][]idleConn{}, queues: map[string]*queue{}, endpoints: endpoints{byAddr: map[string]*endpoint{}},
	}
}

// NewGatewayPool is NewPool for a gateway, which has admitted its callers by budgets of its own.
//
// Each read that a gateway cuts off closes a connection to a server, so in a flood most of its
// connections are new. The server would queue the calls on those among the strangers', those of
// the gateway's known callers too. So this pool begins each connection with an empty call, and
// the server then knows it as one that takes answers.
func NewGatewayPool(network Network) *Pool {
	p := NewPool(network)
	p.greets = true
	return p
}

// Sibling returns a new pool on the same network.
func (p *Pool) Sibling() *Pool { return NewPool(p.network) }

// Close closes the idle connections, and the others as their calls end.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.reap()
}

func (p *Pool) get(ctx context.Context, addr, method string) (*conn, error) {
	if c := p.getIdle(addr); c != nil {
		return c, nil
	}
	return p.await(ctx, addr, method)
}

// HasIdle reports whether a TryOpen is likely to find a connection.
func (p *Pool) HasIdle(addr string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.greets && len(p.idle[addr]) > 0
}

// getIdle returns nil if there is no idle connection.
func (p *Pool) getIdle(addr string) *conn {
	for c := p.pop(addr, time.Time{}); c != nil; c = p.pop(addr, time.Time{}) {
		// A request sent down a connection whose peer has died would have an
		// unknown outcome. Looking first makes it a plain refusal.
		if !c.stale.Load() && !hungUp(c.Conn) {
			return c
		}
		_ = c.Close()
	}
	return nil
}

// pop takes the connection that was used last, unless that was before a time.
func (p *Pool) pop(addr string, since time.Time) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := p.idle[addr]
	if len(idle) == 0 || idle[len(idle)-1].since.Before(since) {
		return nil
	}
	c := idle[len(idle)-1].conn
	p.idle[addr] = slices.Delete(idle, len(idle)-1, len(idle))
	p.idlers--
	return c
}

// evict closes the oldest idle connection to the node that has most, if there are
// over so many in all. It reports whether it did.
func (p *Pool) evict(over int) bool {
	p.mu.Lock()
	if p.idlers <= over {
		p.mu.Unlock()
		return false
	}
	var fullest string
	most := 0
	for addr, idle := range p.idle {
		if len(idle) > most {
			fullest, most = addr, len(idle)
		}
	}
	oldest := p.idle[fullest][0]
	p.idle[fullest] = slices.Delete(p.idle[fullest], 0, 1)
	p.idlers--
	p.mu.Unlock()
	_ = oldest.Close()
	return true
}

func (p *Pool) put(addr string, c *conn) {
	c.shed()
	p.mu.Lock()
	if p.closed || c.stale.Load() || !c.retires.IsZero() && time.Now().After(c.retires) {
		p.mu.Unlock()
		_ = c.Close()
		return
	}
	if p.queues[addr].offer(c) {
		p.mu.Unlock()
		return
	}
	p.idle[addr] = append(p.idle[addr], idleConn{c, time.Now()})
	p.idlers++
	if p.reaper == nil {
		p.reaper = time.AfterFunc(idleTimeout, p.reap)
	}
	full := p.idlers > maxIdle
	p.mu.Unlock()
	if full {
		p.evict(maxIdle)
	}
}

func (p *Pool) reap() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, idle := range p.idle {
		for len(idle) > 0 && (p.closed || time.Since(idle[0].since) >= idleTimeout) {
			_ = idle[0].Close()
			idle = idle[1:]
			p.idlers--
		}
		if p.idle[addr] = slices.Clone(idle); len(idle) == 0 {
			delete(p.idle, addr)
		}
	}
	if p.reaper != nil {
		p.reaper.Stop()
		p.reaper = nil
	}
	if len(p.idle) > 0 {
		p.reaper = time.AfterFunc(idleTimeout, p.reap)
	}
}
