package admission

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
	"github.com/terntables/tern/internal/gateway/bigtable/stranger"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc/secure"
)

// greetingTimeout bounds a connection's handshake and preface.
const greetingTimeout = 2 * time.Minute

// Serve accepts connections, and makes room for each, until the server is stopped or the listener is closed. It stops making room when ctx ends.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	if s.tls != nil {
		l = s.handshakes.Limit(l)
	}
	defer context.AfterFunc(s.accepting, func() { _ = l.Close() })()
	var retry backoff.Backoff
	for {
		accepted, err := l.Accept()
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Temporary() && retry.Wait(ctx) == nil { // As when no file can be opened.
			continue
		} else if err != nil && s.accepting.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		retry = backoff.Backoff{}
		c := &connection{Conn: accepted, server: s, host: slowlog.HostOf(accepted.RemoteAddr()), starting: make(chan struct{}, grpcconn.MaxRefusals)}
		c.caller.Evict = c.close
		if s.connections.Admit(ctx, &c.caller) != nil || !s.add(c) {
			c.close()
		}
	}
}

// add serves a connection, unless the server has been stopped.
func (s *Server) add(c *connection) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.accepting.Err() != nil {
		return false
	}
	c.caller.Await(0)
	s.open[c] = struct{}{}
	s.running.Go(func() {
		c.serve()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open, c)
	})
	return true
}

// GracefulStop takes no more connections or calls, and returns once those under way have ended.
func (s *Server) GracefulStop() { s.stop(func(*connection) {}) }

// Stop closes every connection, and returns once the handlers have.
func (s *Server) Stop() { s.stop((*connection).close) }

func (s *Server) stop(each func(*connection)) {
	s.mu.Lock()
	s.stopAccepting()
	open := slices.Collect(maps.Keys(s.open))
	s.mu.Unlock()
	for _, c := range open {
		each(c)
	}
	s.running.Wait()
}

// connection is a caller's socket, and its grpcconn.Handler. It is awaited, and so can be evicted, while it has no calls.
type connection struct {
	net.Conn
	server *Server
	host   string
	caller budget.Caller
	link   budget.Link

	// These are set under mu, before anything has been read but TLS's handshake.
	grpc  *grpcconn.Conn
	meter *stranger.Meter // Nil without TLS.

	starting   chan struct{}   // Has an element for each call that has a goroutine, and whose caller is yet to be identified.
	held       []arrival       // Calls that have yet to be looked at, or whose requests have yet to come. Only the reader uses it.
	heldHeader grpcconn.Header // Of the last of those that have long headers,
	heldBytes  int             // and what all such headers take.
	batch      *batch          // The one that its small writes are joining, or nil.
	reading    atomic.Bool     // The reader has acted on all that it has read, and is asking the socket for more.
	lags       atomic.Bool     // See maxPingWait.
	resting    resting         // Only the reader uses it.
	unread     unread
	kinds      atomic.Pointer[[]*kind] // Of its latest gets, or nil.
	backlog    atomic.Pointer[backlog] // The latest. Nil until the process or the reading has paused.

	mu    sync.Mutex // Guards the fields below.
	calls int        // Those that hold anything.
}

func (c *connection) serve() {
	s := c.server
	defer s.pulse.Hold()()
	defer c.close()
	_ = c.SetDeadline(time.Now().Add(greetingTimeout)) // It fails only on a socket that is closed.
	var socket net.Conn = c
	var m *stranger.Meter
	if s.tls != nil {
		hello := &budget.Hello{Conn: c}
		encrypted, err := secure.Gathering(hello, func(socket net.Conn) (net.Conn, error) {
			encrypted, _, err := s.tls.ServerHandshake(socket)
			return encrypted, err
		})
		if err != nil {
			return
		}
		socket, m = encrypted, stranger.NewMeter(s.strangers, hello, c.close)
	}
	c.mu.Lock()
	c.grpc, c.meter = grpcconn.New(socket, c), m
	c.mu.Unlock()
	defer context.AfterFunc(s.accepting, c.grpc.Drain)()
	c.grpc.Serve()
	c.CaughtUp() // The calls that are held or queued must be ended too.
	s.flushQueue()
}

// close does without TLS's farewell, which could block.
func (c *connection) close() {
	c.mu.Lock()
	conn, m := c.grpc, c.meter
	c.mu.Unlock()
	if conn != nil {
		conn.Close()
	}
	if m != nil {
		m.Close()
	}
	c.server.connections.Release(&c.caller)
	_ = c.Close()
}

func (c *connection) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.link.Crossed(n)
	return n, err
}

// TryWrite implements grpcconn.TryWriter.
func (c *connection) TryWrite(p []byte) (n int) {
	if socket, ok := c.Conn.(grpcconn.TryWriter); ok {
		n = socket.TryWrite(p)
		c.link.Crossed(n)
	}
	return n
}

// Frame implements grpcconn.Handler.
func (c *connection) Frame(h http2.FrameHeader) error {
	if !c.meter.Metering() {
		return nil
	}
	c.grpc.Flush()
	return c.meter.Await(h)
}

// Begin implements grpcconn.Handler.
func (c *connection) Begin(stream *grpcconn.Stream) {
	a := arrival{Stream: stream, method: c.server.methods[stream.Method]}
	if a.method == nil {
		stream.End(unimplemented(stream.Method))
		return
	}
	a.Dating = c.server.pulse.Date()
	a.Since = pulse.Earlier(a.Since, c.behind().since)
	if !c.hold(a) {
		c.serveAlone(a)
	}
}

var errGivenUp = status.Error(codes.Canceled, "the caller has given the request up")

// serveAlone gives a call a goroutine, unless it has been cancelled. Callers who cancel wait for no answer, so nothing slows them
// down: a reader that waited for a goroutine for each such call could fall ever further behind, and the answers to its pings with it.
func (c *connection) serveAlone(a arrival) {
	if a.Cancelled() {
		a.end(c.server, errGivenUp, time.Now())
		return
	}
	c.starting <- struct{}{}
	c.server.spawn(func() { c.server.serve(c, a) })
}

// Ended implements grpcconn.Handler.
func (c *connection) Ended(last http2.FrameHeader, succeeded bool) {
	if succeeded && !c.caller.Known.Load() {
		c.caller.Known.Store(true)
		c.server.handshakes.Trust(c.RemoteAddr())
	}
	if c.meter.Metering() {
		c.meter.Ended(last)
	}
}

// count is told of each call that begins or ceases to hold something.
func (c *connection) count(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls += change; c.calls == 0 {
		c.caller.Await(0)
	} else {
		c.caller.Arrived()
	}
}
