package rpc

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/health"
)

// An address does not stay with one process. A name can resolve to another node for a while, and a node can return
// at a new IP address while connections to its old one stay open. So a connection belongs to the process that it reached,
// which names itself in its answer to InTimeline, and the address belongs to the process that its newest connection reached.
// Connections to any other are stale: they carry no new call, and Pool.CutStale ends those in progress.
//
// A busy pool never dials, so it would not notice. It dials once more when a node keeps refusing calls, or answers no probe.
const (
	// refusalsBeforeRecheck spares the dial for the few refusals that follow the move of a tablet.
	refusalsBeforeRecheck = time.Second
	// refusalsForgotten is longer than any caller waits between attempts.
	refusalsForgotten = time.Minute
	// recheckAfter is the least time between such dials to one address. Each may cost the node a TLS handshake.
	recheckAfter = 2 * time.Second
)

// processID is random, and new for each start of a node. Zero is unknown.
type processID uint64

// endpoints has a pool's open connections, idle or not. No call takes its lock, unless it dials, closes or is refused.
type endpoints struct {
	mu     sync.Mutex
	byAddr map[string]*endpoint // While any connection to the address is open.
	dials  uint64
	// records outlast the connections, for a while.
	records map[string]*health.Record
}

// endpoint is what is known of one address. endpoints.mu guards it.
type endpoint struct {
	addr   string
	health *health.Record // Fixed.
	conns  map[*conn]*origin

	process processID // That the newest connection reached, of those that have said.
	newest  uint64    // That connection's origin.dial.

	refusedSince time.Time
	recheckAt    time.Time // Not before.
}

// origin is where a connection leads.
type origin struct {
	dial    uint64 // Counts the pool's connections.
	process processID
}

func (e *endpoints) add(addr string, c *conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	at := e.byAddr[addr]
	if at == nil {
		at = &endpoint{addr: addr, health: e.record(addr), conns: map[*conn]*origin{}}
		e.byAddr[addr] = at
	}
	e.dials++
	at.conns[c] = &origin{dial: e.dials}
	c.endpoints, c.endpoint = e, at
}

// Close may be called more than once, and by any goroutine.
func (c *conn) Close() error {
	if e, at := c.endpoints, c.endpoint; e != nil {
		e.mu.Lock()
		if delete(at.conns, c); len(at.conns) == 0 && e.byAddr[at.addr] == at {
			delete(e.byAddr, at.addr)
		}
		e.mu.Unlock()
	}
	return c.Conn.Close()
}

// identify takes the answer to a call that went ahead of another. Only that to InTimeline has a payload.
func (c *conn) identify(answer []byte) {
	if c.endpoints == nil || len(answer) != 8 {
		return
	}
	c.endpoints.mu.Lock()
	defer c.endpoints.mu.Unlock()
	at := c.endpoint
	own := at.conns[c]
	if own == nil {
		return
	}
	own.process = processID(binary.LittleEndian.Uint64(answer))
	if own.dial < at.newest {
		c.stale.Store(own.process != at.process)
		return
	}
	replaced := at.process != 0 && at.process != own.process
	at.process, at.newest = own.process, own.dial
	for other, o := range at.conns {
		if o.process != 0 {
			other.stale.Store(o.process != own.process)
		} else if o.dial < own.dial && (replaced || remoteIP(other) != remoteIP(c)) { // It has not said, perhaps for being frozen.
			other.stale.Store(true)
		}
	}
}

// SetLocated names methods that every table server has, and whose callers look its address up. If the node there lacks one,
// it has taken the address of a server that is gone, and the call fails as if nobody had.
func (p *Pool) SetLocated(methods ...string) { p.located.Store(&methods) }

// Misdirected notes an answer that the wrong node would give, and rechecks the address if such answers go on.
// The pool calls it for refusals of whole calls, and callers for those inside a reply.
func (p *Pool) Misdirected(addr string) {
	if _, err := netip.ParseAddrPort(addr); err == nil { // It has no name to resolve.
		return
	}
	p.endpoints.mu.Lock()
	at, now := p.endpoints.byAddr[addr], time.Now()
	if at != nil && now.Sub(at.refusedSince) > refusalsForgotten {
		at.refusedSince = now
	}
	persist := at != nil && now.Sub(at.refusedSince) >= refusalsBeforeRecheck
	p.endpoints.mu.Unlock()
	if persist {
		p.Recheck(addr)
	}
}

// Recheck finds out which process is at an address now, by a new connection. It does so in the background, and not if it has lately.
func (p *Pool) Recheck(addr string) {
	p.endpoints.mu.Lock()
	defer p.endpoints.mu.Unlock()
	at := p.endpoints.byAddr[addr]
	if at == nil || time.Now().Before(at.recheckAt) {
		return
	}
	at.recheckAt, at.refusedSince = time.Now().Add(recheckAfter), time.Time{}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*dialTimeout)
		defer cancel()
		c, err := p.dial(ctx, addr)
		if err != nil {
			return
		}
		defer func() { _ = c.Close() }()
		call := p.newCall(ctx, addr, c)
		defer call.stop()
		if call.writeCall(string(InTimeline), new(uint64)) == nil {
			if kind, answer, err := c.readFrame(); err == nil && kind == frameReply {
				c.identify(answer)
			}
		}
	}()
}

// CloseIdle closes the idle connections to an address. Something on the way may have dropped them all, and says so only when one is used.
func (p *Pool) CloseIdle(addr string) {
	for c := p.pop(addr, time.Time{}); c != nil; c = p.pop(addr, time.Time{}) {
		_ = c.Close()
	}
}

// CutStale breaks off the calls to a process that is no longer at its address. Their outcome is unknown.
// It is for a caller whose own call has been silent, to an address that only one node advertises.
func (p *Pool) CutStale(addr string) {
	var stale []*conn
	p.endpoints.mu.Lock()
	if at := p.endpoints.byAddr[addr]; at != nil {
		for c := range at.conns {
			if c.stale.Load() {
				stale = append(stale, c)
			}
		}
	}
	p.endpoints.mu.Unlock()
	for _, c := range stale {
		c.abandon()
	}
}

func remoteIP(c net.Conn) netip.Addr {
	addr, _ := otherHost(c)
	return addr
}
