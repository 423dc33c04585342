package world

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/rpc"
)

type address string

func (address) Network() string  { return "world" }
func (a address) String() string { return string(a) }

type listener struct {
	process *Process
	waiting []*conn
	closed  bool
	wake    notify.Signal
}

// Listen implements rpc.Network. An address is a host's name, or for any port but its first HOST/PORT.
func (p *Process) Listen(addr string) (net.Listener, error) {
	_, port, _ := strings.Cut(addr, "/")
	l := &listener{process: p, wake: notify.NewSignal()}
	p.host.world.change(func() {
		if l.closed = p.ctx.Err() != nil; !l.closed {
			p.host.listeners[port] = l
		}
	})
	return l, nil
}

func (l *listener) Addr() net.Addr { return address(l.process.host.Name) }

func (l *listener) Accept() (net.Conn, error) {
	w := l.process.host.world
	for ; ; <-l.wake {
		w.mu.Lock()
		closed, waiting := l.closed, l.waiting
		l.waiting = waiting[min(1, len(waiting)):]
		w.mu.Unlock()
		if closed {
			return nil, net.ErrClosed
		}
		if len(waiting) > 0 {
			return waiting[0], nil
		}
	}
}

func (l *listener) Close() error {
	l.process.host.world.change(l.close)
	return nil
}

func (l *listener) close() {
	for _, c := range l.waiting {
		c.close()
	}
	l.closed, l.waiting = true, nil
	l.wake.Raise()
}

// Dial implements rpc.Network. A host with no process refuses, one that is off or
// cut off is silent, and the kernel of one that is paused accepts.
func (p *Process) Dial(ctx context.Context, addr string) (net.Conn, error) {
	w, from := p.host.world, p.host
	addr, port, _ := strings.Cut(addr, "/")
	var to *Host
	reached := backoff.Sleep(ctx, w.roundTrip(from, addr)) == nil && w.await(ctx, func() bool {
		to = w.hosts[addr]
		return p.ctx.Err() != nil || to != nil && from.awake() && to.off == 0 && w.cuts[link{from, to}]+w.cuts[link{to, from}] == 0
	})
	if !reached {
		return nil, ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	l := to.listeners[port]
	if l == nil || l.closed {
		return nil, syscall.ECONNREFUSED
	}
	near, far := newConn(p), newConn(l.process)
	near.peer, far.peer, near.dialled = far, near, true
	l.waiting = append(l.waiting, far)
	l.wake.Raise()
	return near, nil
}

func (w *World) roundTrip(from *Host, addr string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := 2*w.latency + from.distance
	if to := w.hosts[addr]; to != nil {
		d += to.distance
	}
	return d
}

// ResetConnections breaks all that the host has, and loses what is in them.
func (h *Host) ResetConnections() {
	h.world.change(func() {
		if h.process != nil {
			for _, c := range h.process.conns {
				c.reset()
			}
		}
	})
}

// Callees returns the hosts to which this one has opened a connection, and not closed it.
func (h *Host) Callees() (callees []*Host) {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	for _, c := range h.process.conns {
		if to := c.peer.process.host; c.dialled && !c.closed && !slices.Contains(callees, to) {
			callees = append(callees, to)
		}
	}
	return callees
}

// Connections counts those that the host has accepted, and that neither end has closed.
func (h *Host) Connections() (open int) {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	if h.process == nil {
		return 0
	}
	for _, c := range h.process.conns {
		if !c.dialled && !c.closed && !c.peer.closed {
			open++
		}
	}
	return open
}

// conn is one end of a connection. Sending never waits.
type conn struct {
	process *Process
	peer    *conn
	dialled bool // This end makes the calls.
	wake    notify.Signal

	method   string   // Of the latest call.
	ahead    int      // Calls of rpc.InTimeline that this end has yet to answer. They go ahead of the latest call.
	arriving []packet // In order.
	closed   bool
	broken   bool

	readDeadline time.Time // Zero if there is none.
}

// packet is some bytes, or with none the end of the connection.
type packet struct {
	data []byte
	due  time.Time
}

func newConn(p *Process) *conn {
	c := &conn{process: p, wake: notify.NewSignal()}
	p.conns = append(p.conns, c)
	return c
}

// methodOf returns the method that a frame calls, if it is a call's first:
// see docs/formats/protocol.md.
func methodOf(frame []byte) (string, bool) {
	const typeAt, call, nameAt = 1, 1, 19
	if len(frame) < nameAt || frame[typeAt] != call || len(frame) < nameAt+int(frame[nameAt-1]) {
		return "", false
	}
	return string(frame[nameAt:][:frame[nameAt-1]]), true
}

// callOf returns the method of the call that some outgoing bytes belong to. It needs the lock.
func (c *conn) callOf(data []byte) string {
	if c.ahead > 0 {
		c.ahead--
		return string(rpc.InTimeline)
	}
	if method, ok := methodOf(data); ok && c.dialled {
		c.method, c.peer.method = method, method
		if method == string(rpc.InTimeline) {
			c.peer.ahead++
		}
	}
	return c.method
}

func (c *conn) Write(data []byte) (int, error) {
	w := c.process.host.world
	w.mu.Lock()
	_, begins := methodOf(data)
	step := Step{Host: c.process.host, To: c.peer.process.host, What: c.callOf(data), Begins: begins && c.dialled}
	w.mu.Unlock()
	fate := c.process.step(step)

	w.mu.Lock()
	defer w.mu.Unlock()
	switch err := c.unwritable(); {
	case err != nil || len(data) == 0:
		return 0, err
	case fate == Lose:
		c.reset()
	default:
		c.send(slices.Clone(data), fate)
	}
	return len(data), nil
}

// The methods from here to Read need the lock.

func (c *conn) unwritable() error {
	switch {
	case c.closed:
		return net.ErrClosed
	case c.broken:
		return syscall.ECONNRESET
	case c.peer.closed && len(c.arriving) == 1 && c.reachable() && time.Now().After(c.arriving[0].due):
		return syscall.EPIPE
	}
	return nil
}

func (c *conn) reachable() bool {
	return c.process.host.world.open(link{c.peer.process.host, c.process.host})
}

func (c *conn) send(data []byte, fate Fate) {
	from, to := c.process.host, c.peer.process.host
	delay := from.distance + from.world.delay(fate, from.slowNet+to.slowNet)
	if from.perByte > 0 {
		queued := max(time.Until(from.sendsTo), 0) + time.Duration(len(data))*from.perByte
		from.sendsTo, delay = time.Now().Add(queued), delay+queued
	}
	if from.narrow > 0 && len(data) > 1500 {
		delay += 24 * time.Hour
	}
	c.peer.arriving = append(c.peer.arriving, packet{data, time.Now().Add(delay)})
	c.peer.wake.Raise()
}

func (c *conn) reset() {
	for _, end := range []*conn{c, c.peer} {
		end.broken = true
		end.wake.Raise()
	}
}

func (c *conn) close() {
	if !c.closed {
		c.closed = true
		c.process.conns = slices.DeleteFunc(c.process.conns, func(other *conn) bool { return other == c })
		c.send(nil, Proceed)
		c.wake.Raise()
	}
}

// take reads what has arrived. If nothing has, it may say what to wait for.
func (c *conn) take(p []byte) (n int, due <-chan time.Time, changed <-chan struct{}, _ error) {
	switch {
	case c.closed:
		return 0, nil, nil, net.ErrClosed
	case c.broken:
		return 0, nil, nil, syscall.ECONNRESET
	case len(c.arriving) == 0:
		return 0, nil, nil, nil
	case !c.reachable():
		return 0, nil, c.process.host.world.changed, nil
	}
	next := &c.arriving[0]
	if wait := time.Until(next.due); wait > 0 {
		return 0, time.After(wait), nil, nil
	}
	if next.data == nil {
		return 0, nil, nil, io.EOF
	}
	n = copy(p, next.data)
	if next.data = next.data[n:]; len(next.data) == 0 {
		c.arriving = slices.Delete(c.arriving, 0, 1)
	}
	return n, nil, nil, nil
}

func (c *conn) Read(p []byte) (int, error) {
	w := c.process.host.world
	for {
		w.mu.Lock()
		deadline := c.readDeadline
		if !deadline.IsZero() && !time.Now().Before(deadline) {
			w.mu.Unlock()
			return 0, os.ErrDeadlineExceeded
		}
		n, due, changed, err := c.take(p)
		w.mu.Unlock()
		if n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-expired:
		case <-c.wake:
		case <-due:
		case <-changed:
		}
	}
}

func (c *conn) Close() error {
	w := c.process.host.world
	w.mu.Lock()
	defer w.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return address(c.process.host.Name) }
func (c *conn) RemoteAddr() net.Addr { return address(c.peer.process.host.Name) }

// SetReadDeadline also applies to a read that is waiting.
func (c *conn) SetReadDeadline(deadline time.Time) error {
	w := c.process.host.world
	w.mu.Lock()
	defer w.mu.Unlock()
	c.readDeadline = deadline
	c.wake.Raise()
	return nil
}

// Package rpc interrupts a read by SetReadDeadline or by closing the connection, and no write waits.
func (*conn) SetDeadline(time.Time) error      { return nil }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
