package rpc

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/observe/slowlog"
)

// What callers can make a node hold. Frames of up to smallBytes are not counted:
// there is at most one for each connection.
const (
	// maxConnections is far above what keeps a node busy. One more makes the node
	// close some that lie idle.
	maxConnections = 8192
	// maxRequestBytes bounds clients' requests, from before they are read until
	// they are answered. Nodes have as much again, so clients cannot hold them up.
	maxRequestBytes = 64 << 20
	// maxElements does the same for the elements of their lists, which may be a byte
	// each in a frame and over a hundred when decoded. No request may have more.
	maxElements = 1 << 20
	fewElements = 128
	// maxAnswerBytes is how much may wait for clients to read it before those that
	// have stalled are cut off.
	maxAnswerBytes = 64 << 20
	// maxChargedBytes bounds what handlers make of stored cells: see Charge.
	maxChargedBytes = 256 << 20
)

// Server answers calls. The zero value is ready; register every method before Serve.
//
// A method with a dot in its name is one that nodes call. The others are clients'.
type Server struct {
	// Observe, if not nil, is told of each call to a registered method as it ends.
	Observe func(method string, took time.Duration, err error)
	// CheckCaller, if not nil, may refuse a call by the timeline that its caller has named.
	CheckCaller func(ctx context.Context, timeline uint64, method string) error
	// Next, if not nil, returns the server of the methods that this one lacks, or the refusal to give them for now.
	Next func() (*Server, error)
	// Emptied, if not nil, is asked once Serve's context has ended. If it reports that no call can change anything here any more,
	// each connection gets a goodbye before it is closed. A call that is on its way is then refused, and its outcome is not unknown.
	Emptied func() bool

	methods map[string]*method
}

type method struct {
	name   string
	server *Server
	handle handler
	ofNode bool
	stream bool
	calls  *budget.Budget // Nil if any number may run.
	gate   *admit.Gate    // Nil if its calls are never queued.
	class  admit.Class

	slow          *slowlog.Log // May be nil.
	waitsForNodes bool
	forClients    bool
	charges       bool

	supervised     bool
	superviseAfter time.Duration
}

// ended is told whether the caller left in the middle of the answer. That is how it ends a scan early, and no failure.
func (m *method) ended(trace *slowlog.Trace, took time.Duration, err error, left bool) {
	m.slow.End(m.name, trace, took, err)
	if left {
		err = nil
	}
	if m.server.Observe != nil {
		m.server.Observe(m.name, took, err)
	}
}

// handler returns the parts of the reply, if the method has one. The request is valid
// until it returns or receives.
type handler func(ctx context.Context, request []byte, peer *Peer) ([][]byte, error)

func ofNode(method string) bool { return strings.Contains(method, ".") }

func (s *Server) register(name string, h handler) {
	if s.methods == nil {
		s.methods = map[string]*method{}
		s.handleMethods()
		s.handleTimeline()
	}
	s.methods[name] = &method{name: name, server: s, handle: h, ofNode: ofNode(name)}
	if !ofNode(name) && name != string(InTimeline) && s.methods[string(Label)] == nil {
		s.handleTraces()
	}
}

// Registered returns the names of the methods so far, in no order.
func (s *Server) Registered() []string { return slices.Collect(maps.Keys(s.methods)) }

// Limit lets n calls of some registered methods run at once. More wait a moment,
// while callers that do not read their answers are cut off, and are then refused. A quarter more are allowed from flows that have few: see Admit.
func (s *Server) Limit(n int64, what string, methods ...string) {
	calls := budget.NewWithReserve(what, n, n/4)
	for _, name := range methods {
		s.methods[name].calls = calls
	}
}

// Charge gives each call of some registered methods an account, in its context. The room
// that the account takes is held until the answer has been sent.
func (s *Server) Charge(methods ...string) {
	for _, name := range methods {
		s.methods[name].charges = true
	}
}

// LogSlow has the slow calls of some registered methods logged. Their handlers find a trace in their contexts.
func (s *Server) LogSlow(log *slowlog.Log, methods ...string) {
	for _, name := range methods {
		s.methods[name].slow = log
	}
}

// ForClients marks a registered method of nodes that carries clients' calls. An emptied node answers it as it does theirs.
func (s *Server) ForClients(method string) { s.methods[method].forClients = true }

// WaitForNodes marks registered methods of nodes whose handlers wait for calls to other nodes, or to this one.
// Their requests hold room only while they are read. They could otherwise take all the room that those calls need.
func (s *Server) WaitForNodes(methods ...string) {
	for _, name := range methods {
		s.methods[name].waitsForNodes = true
	}
}

// port is what the connections of one listener share.
type port struct {
	*Server
	connections, clientRequests, nodeRequests, elements, answers, memory *budget.Budget

	process processID
	heap    *budget.Heap
	records sync.Map // From label to *record, of sessions that run.
}

func newPort(s *Server) *port {
	return &port{
		Server:         s,
		process:        processID(rand.Uint64() | 1),
		connections:    budget.Connections(maxConnections),
		clientRequests: budget.New("large requests", maxRequestBytes),
		nodeRequests:   budget.New("large requests", maxRequestBytes),
		elements:       budget.New("large requests", maxElements),
		answers:        budget.New("unread answers", maxAnswerBytes),
		memory:         budget.New("calls that need much memory", maxChargedBytes),
		heap:           budget.ProcessHeap,
	}
}

// Serve answers calls until ctx ends. It then closes the listener and all
// connections, and returns once the handlers have.
func (s *Server) Serve(ctx context.Context, listener net.Listener) { newPort(s).serve(ctx, listener) }

func (p *port) serve(ctx context.Context, listener net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	defer closeWith(ctx, listener)()
	var retry backoff.Backoff
	for {
		c, err := listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || retry.Wait(ctx) != nil {
				return
			}
			continue
		}
		session := newSession(p, c)
		if p.connections.Admit(ctx, &session.caller) != nil {
			_ = c.Close()
			continue
		}
		running.Go(func() { session.run(ctx) })
	}
}

// closeWith closes c when ctx ends or now is called. That returns only once c is closed,
// which a second Close would not wait for.
func closeWith(ctx context.Context, c io.Closer) (now func()) {
	closed := make(chan struct{})
	stop := context.AfterFunc(ctx, func() { _ = c.Close(); close(closed) })
	return func() {
		if stop() {
			_ = c.Close()
		} else {
			<-closed
		}
	}
}

// Peer is the handler's end of a stream. One goroutine may Send while another
// receives, and neither may outlast the handler.
type Peer struct {
	session *session
	last    [][]byte
}

// Send sends the parts as one message.
func (p *Peer) Send(parts ...[]byte) error {
	p.session.answering.Store(true)
	p.session.ticket.Pause()
	p.session.setInterim(nil)
	err := p.session.send(frameData, parts...)
	if err != nil {
		p.session.callerGone.Store(true)
	}
	return err
}

// SendLast holds a message back until the handler has returned nil, and sends it
// in the frame that ends the call. A short answer then costs a single write.
func (p *Peer) SendLast(parts ...[]byte) { p.last = parts }

// Buffer returns n bytes of any content, which are the handler's until the call's last
// frame has been sent. It may be called once in a call.
func (p *Peer) Buffer(n int) []byte {
	if n > keptBytes {
		return make([]byte, n)
	}
	p.session.lent = borrow(n)
	return (*p.session.lent)[:n]
}

// Recv returns the caller's next message, which is valid until the next Recv.
// It fails once the caller has hung up.
func (p *Peer) Recv() ([]byte, error) { return p.session.receive() }

// HangUp closes the connection, and so ends a Recv. Any goroutine may call it.
func (p *Peer) HangUp() { _ = p.session.Close() }

// RecvBy is Recv that fails at a time. The handler may still answer, but the connection is fit for no further call.
func (p *Peer) RecvBy(deadline time.Time) ([]byte, error) {
	s := p.session
	limit := func(t time.Time) {
		s.mu.Lock()
		defer s.mu.Unlock()
		_ = s.SetReadDeadline(t) // It fails only on a connection that is closed.
		if s.evicted || s.dismissed.Load() {
			_ = s.SetReadDeadline(time.Now())
		}
	}
	limit(deadline)
	defer limit(time.Time{})
	return s.receive()
}

// Stalled reports whether a Send has waited for the caller for longer than a sound one takes. Any goroutine may call it.
func (p *Peer) Stalled() bool { return p.session.caller.Stalled() }

// Evict makes a Send fail, and costs the caller its connection. Any goroutine may call it, until the handler returns.
func (p *Peer) Evict() { p.session.evict() }
