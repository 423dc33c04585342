package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/observe/slowlog"
)

const (
	// sendTimeout is how long a caller that does not read may hold up a handler,
	// even if nobody needs what it holds.
	sendTimeout = time.Minute
	// goodbyeTimeout is how long a caller whose socket is full keeps its connection for a goodbye.
	// It also runs while this goroutine waits for a core, so it must not be much shorter.
	goodbyeTimeout = 250 * time.Millisecond

	// nameAt is where a call frame has the method's name: after the timeout and
	// the name's length.
	nameAt = 9
)

// session is a node's end of one connection.
//
// Whenever it waits for the caller, it can be evicted, which makes the wait fail.
// A handler that is running is never broken off, and its caller may still get the
// answer. A call that had not been read whole is told that it was refused.
type session struct {
	*conn
	port    *port
	caller  budget.Caller
	record  record
	limited bool // limitUnsent has been called. Only send uses it.

	mu      sync.Mutex // Guards evicted and closing.
	evicted bool
	closing bool // Only the goodbye is left to send, and an eviction must not break it off.

	dismissed atomic.Bool // The node is stopping, and has interrupted the reading. See Server.Emptied.

	answering  atomic.Bool // The call under way has begun to stream its answer.
	callerGone atomic.Bool // Its caller has hung up, or takes no more.

	interimMu sync.Mutex
	interim   [][]byte // See Peer.IfSlow.

	trace    slowlog.Trace  // Of the call under way.
	method   *method        // Of the call under way. Nil if there is none, or it is unknown.
	head     Head           // Of that call.
	ticket   *admit.Ticket  // Of that call, or nil.
	charged  *budget.Budget // Has the bytes of that call's request, unless they are few.
	reserved bool           // That call holds some of port.memory.
	token    string         // The identity of that call's, once it is authorized.
	lent     *[]byte        // What Peer.Buffer gave to that call's handler, or nil.
	watching chan struct{}  // Closed when onHangUp has done with the reader. Usually nil.
	early    bool           // Bytes of the next call had come when watching was set.
}

func newSession(p *port, c net.Conn) *session {
	s := &session{conn: newConn(c), port: p}
	s.caller.Evict = s.evict
	return s
}

func (s *session) evict() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closing {
		s.evicted = true
		_ = s.SetDeadline(time.Now())
	}
}

func (s *session) run(ctx context.Context) {
	defer s.port.connections.Release(&s.caller)
	defer func() { s.port.records.Delete(s.record.label) }()
	served := make(chan struct{})
	defer closeWith(ctx, closerFunc(func() error { return s.close(served) }))()
	defer close(served)
	ctx = slowlog.With(ctx, &s.trace)
	s.trace.From(s.RemoteAddr())
	for s.serveCall(ctx) == nil {
	}
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// close closes the connection. A node that has been emptied first gives the session goodbyeTimeout to finish, which closes served.
func (s *session) close(served <-chan struct{}) error {
	if s.port.Emptied != nil && s.port.Emptied() {
		s.dismissed.Store(true)
		_ = s.SetReadDeadline(time.Now()) // It fails only on a connection that is closed.
		select {
		case <-served:
		case <-time.After(goodbyeTimeout):
		}
	}
	return s.Close()
}

// serveCall returns an error if the connection is fit for no more.
func (s *session) serveCall(ctx context.Context) error {
	defer s.release()
	call, refusal, err := s.readCall(ctx)
	if err != nil {
		s.sayGoodbye(err)
		return err
	}
	var reply [][]byte
	began := time.Now()
	s.trace.Begin(began)
	s.answering.Store(false)
	s.callerGone.Store(false)
	if err = refusal; err == nil {
		reply, err = s.dispatch(ctx, call)
	}
	if s.port.Emptied != nil && ctx.Err() != nil && !s.answersWhileStopping(err) {
		return ctx.Err()
	}
	if s.method != nil {
		s.method.ended(&s.trace, time.Since(began), err, s.answering.Load() && s.callerGone.Load())
	}
	// One that calls again before it has the answer is not seen to take answers.
	patient := refusal == nil && !s.calledEarly()
	kind := frameReply
	if err != nil {
		kind, reply = frameError, [][]byte{codec.Marshal(errs.From(err))}
	}
	if sizeOf(reply) <= smallBytes {
		s.release() // Nobody should need to evict the bearer of an acknowledgement.
	}
	if err := s.send(kind, reply...); err != nil {
		return err
	}
	s.record.note(s.calls, time.Now())
	if s.lent != nil {
		giveBack(s.lent)
		s.lent = nil
	}
	if patient {
		s.caller.Known.Store(true)
	}
	return nil
}

// answersWhileStopping reports whether the end of a call is sent though the stop may have cancelled its handler.
// Only clients get one, and no error that would keep them from trying elsewhere. Other calls are broken off, as in a crash.
// So are streams, which must not seem complete, but for those that go ahead of a call.
func (s *session) answersWhileStopping(err error) bool {
	if m := s.method; m != nil && !m.forClients && (m.ofNode || m.stream && m.name != string(InTimeline) && m.name != string(Label)) {
		return false
	}
	return err == nil || errs.KindOf(err).Retryable()
}

// readCall returns the payload of the next call; or skips it, and says why.
func (s *session) readCall(ctx context.Context) (call []byte, refusal, _ error) {
	s.method, s.ticket = nil, nil
	s.caller.Await(0)
	defer s.caller.Arrived()
	if s.watching != nil {
		<-s.watching
		s.watching = nil
	}
	h, err := s.readHeader()
	if err != nil {
		return nil, nil, err
	}
	if h.kind != frameCall {
		return nil, nil, errs.New(errs.Unknown, "a frame of type %d came between two calls", h.kind)
	}
	s.calls++
	s.record.note(s.calls, time.Time{})
	s.caller.Await(0)
	head, err := s.reader.Peek(min(h.size, nameAt+255))
	if err != nil {
		return nil, nil, err
	}
	s.method, refusal = s.find(head)
	if h.size > smallBytes {
		if refusal == nil {
			s.caller.Arrived()
			s.charged = s.port.requestsOf(s.method)
			refusal = s.charged.Take(ctx, &s.caller, int64(h.size))
		}
		if refusal == nil && !s.method.ofNode {
			refusal = s.port.heap.Admit(ctx, h.size)
		}
		if refusal != nil {
			s.caller.Await(0)
			_, err := s.reader.Discard(h.size)
			return nil, refusal, err
		}
	}
	call, err = s.readPayload(h, s.caller.Await)
	return call, refusal, err
}

// find returns the method that a call frame begins by naming.
func (s *Server) find(head []byte) (*method, error) {
	if len(head) < nameAt || len(head) < nameAt+int(head[nameAt-1]) {
		return nil, errs.New(errs.Invalid, "malformed call: it ends before the method's name")
	}
	name := head[nameAt : nameAt+int(head[nameAt-1])]
	if m := s.methods[string(name)]; m != nil {
		return m, nil
	}
	if s.Next != nil {
		next, err := s.Next()
		if err != nil {
			return nil, err
		}
		return next.find(head)
	}
	return nil, errs.New(errs.Unimplemented, "this node has no method %q: check that the address is of the right kind of node", name)
}

func (p *port) requestsOf(m *method) *budget.Budget {
	if m.ofNode {
		return p.nodeRequests
	}
	return p.clientRequests
}

func (s *session) dispatch(ctx context.Context, call []byte) ([][]byte, error) {
	if timeout := time.Duration(binary.LittleEndian.Uint64(call)); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if err := s.checkTimeline(ctx); err != nil {
		return nil, err
	}
	head, request, err := cutHead(call[nameAt+int(call[nameAt-1]):])
	if err != nil {
		return nil, err
	}
	if s.head = head; s.method.gate != nil {
		if err := s.enter(ctx); err != nil {
			return nil, err
		}
		ctx = admit.With(ctx, s.ticket)
		defer s.ticket.Leave()
	}
	if calls := s.method.calls; calls != nil {
		if err := s.takeRoom(ctx, calls); err != nil {
			return nil, err
		}
		defer calls.Release(&s.caller)
	}
	elements := codec.Elements(request)
	if elements > fewElements && !s.method.ofNode {
		if elements > maxElements {
			return nil, errs.New(errs.Invalid, "the lists in the request have over %d elements: send less at once", maxElements)
		}
		if err := s.port.elements.TakeWithin(ctx, &s.caller, int64(elements), s.ticket.Patience()); err != nil {
			return nil, err
		}
		defer s.port.elements.Release(&s.caller)
	}
	if !s.method.ofNode && (len(call) > smallBytes || elements > fewElements) {
		ctx = context.WithValue(ctx, largeKey{}, true)
	}
	if s.method.waitsForNodes {
		s.releaseRoom()
	}
	if s.method.supervised {
		var finish func()
		ctx, finish = s.supervise(ctx, s.method.superviseAfter)
		defer finish()
	}
	if s.method.charges {
		ctx = s.withAccount(ctx)
	}
	if s.method.slow != nil {
		s.trace.Spent("queue")
	}
	return s.method.handle(ctx, request, &Peer{session: s})
}

type largeKey struct{}

// Large reports whether a client's request is large enough to hold room that others wait for, until it is answered.
func Large(ctx context.Context) bool { return ctx.Value(largeKey{}) != nil }

// withAccount returns a context whose account must not be used once the handler has returned.
func (s *session) withAccount(ctx context.Context) context.Context {
	return charge.To(ctx, &charge.Account{Reserve: func(bytes int64) error {
		s.reserved = true
		if err := s.port.memory.GrowAs(ctx, s.token, &s.caller, bytes); err != nil {
			return err
		}
		s.port.heap.Pace(int(bytes))
		return nil
	}})
}

// release lets go of the request, and of what its handler was charged.
func (s *session) release() {
	s.releaseRoom()
	s.shed()
	if s.reserved {
		s.port.memory.Release(&s.caller)
		s.reserved = false
	}
}

func (s *session) releaseRoom() {
	if s.charged != nil {
		s.charged.Release(&s.caller)
		s.charged = nil
	}
}

func (s *session) send(t frameType, parts ...[]byte) error {
	if t == frameData && s.dismissed.Load() {
		return net.ErrClosed
	}
	size := sizeOf(parts)
	counted := size > smallBytes && (s.method == nil || !s.method.ofNode)
	if counted {
		s.port.heap.Pace(size)
	}
	if err := s.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return err
	}
	if t == frameData && s.method.ofNode {
		return s.writeFrame(t, parts...)
	}
	if t == frameData && !s.limited {
		s.limited = true
		limitUnsent(s.Conn)
	}
	s.caller.Await(size)
	defer s.caller.Arrived()
	if counted {
		s.port.answers.Owe(&s.caller, int64(size))
		defer s.port.answers.Release(&s.caller)
	}
	return s.writeFrame(t, parts...)
}

func (s *session) receive() ([]byte, error) {
	t, payload, err := s.readFrame()
	if err == nil && t != frameData {
		err = errs.New(errs.Unknown, "a frame of type %d came in the middle of a stream", t)
	}
	return payload, err
}

// sayGoodbye tells the caller why its call could not be read, if that is of use.
func (s *session) sayGoodbye(why error) {
	s.mu.Lock()
	s.closing = true
	evicted := s.evicted
	s.mu.Unlock()
	if s.dismissed.Load() {
		why = errs.New(errs.Unreachable, "not sent, because the node has stopped")
	} else if evicted {
		why = errs.New(errs.Busy, "the node is short of room, and has closed a connection that kept it waiting: try again")
	} else if !errs.Is(why, errs.Corrupt) && !errs.Is(why, errs.Unauthenticated) && !errors.Is(why, ErrEarlierVersion) {
		return
	}
	s.release()
	_ = s.SetWriteDeadline(time.Now().Add(goodbyeTimeout))
	if errors.Is(why, ErrEarlierVersion) {
		s.refuseEarlierCaller()
		return
	}
	_ = s.writeFrame(frameGoodbye, codec.Marshal(errs.From(why)))
}
