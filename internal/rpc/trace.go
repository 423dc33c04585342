package rpc

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
)

// One connection can stand still for a second while others to the same node work: it has lost
// a packet again and again, or takes another path. A write cannot just be sent again (rule 5).
// So the caller asks, on another connection, what has become of it. Both ends know a call by
// its connection's label, which is a secret of theirs, and by its number on that connection.
//
//   - If it has not come, the node resolves to refuse it when it does, and says so now.
//   - If it has been answered, the node gives a short answer again.
//   - If a stream's answer left some time ago, the node says to ask again: clients' streams only read.
//
// Only clients' calls to other hosts are traced. Nodes ask other copies instead.
const (
	// Label names the connection. It goes ahead of the first call, which does not wait for it.
	Label = Stream[string]("label")
	// Trace asks after a call on another connection.
	Trace = Stream[tracing]("trace")

	// A call is traced after each traceEvery of silence, within the second that a stall may last.
	traceEvery = 200 * time.Millisecond
	maxTraces  = 4
	// traceTimeout is long, since giving up costs a connection.
	traceTimeout = 5 * time.Second
	// maxLabelBytes is ample for 128 random bits.
	maxLabelBytes = 64
)

type tracing struct {
	Label  string
	Number int64
}

// ending is the last frame of a call, or what may stand for it. It is zero if nothing is known.
type ending struct {
	Kind    frameType
	Payload []byte

	number int64
	from   time.Time // It is not told sooner.
}

var (
	errOvertaken   = errs.New(errs.Busy, "the call was held up on its way, and has been cancelled: try again")
	errAnswerStuck = errs.New(errs.Busy, "the answer is held up on its way: try again")

	stuckPayload = codec.Marshal(errs.From(errAnswerStuck))
)

// record is what a session lets others know of its calls.
type record struct {
	label string // Empty if there is none. Only the session uses it.
	// claimed is the number of the latest call that has come or been cancelled. Whoever
	// raises it to a call's number decides which, once and for all.
	claimed atomic.Int64
	last    atomic.Pointer[ending] // Kept only if there is a label.
}

func (r *record) claim(number int64) bool { return r.claimed.CompareAndSwap(number-1, number) }

func (s *Server) handleTraces() {
	Label.Handle(s, func(_ context.Context, label *string, peer *Peer) error {
		if r := &peer.session.record; r.label == "" && *label != "" && len(*label) <= maxLabelBytes {
			if _, taken := peer.session.port.records.LoadOrStore(*label, r); !taken {
				r.label = *label
			}
		}
		return nil
	})
	Trace.Handle(s, func(_ context.Context, t *tracing, peer *Peer) error {
		var known ending
		if r, ok := peer.session.port.records.Load(t.Label); ok {
			known = r.(*record).trace(t.Number)
		}
		peer.SendLast(codec.Marshal(&known))
		return nil
	})
}

func (r *record) trace(number int64) ending {
	e := r.last.Load()
	if r.claim(number) {
		e = &ending{Kind: frameError, Payload: codec.Marshal(errs.From(errOvertaken)), number: number}
		r.last.Store(e)
	}
	if e == nil || e.number != number || time.Now().Before(e.from) {
		return ending{}
	}
	return *e
}

// remember notes how the call ended, once its last frame has been sent.
func (s *session) remember(kind frameType, reply [][]byte) {
	switch {
	case s.record.label == "":
	case kind == frameReply && s.method.stream:
		s.record.last.Store(&ending{frameError, stuckPayload, s.calls, time.Now().Add(lostAfter)})
	case sizeOf(reply) <= smallBytes:
		s.record.last.Store(&ending{Kind: kind, Payload: reply[0], number: s.calls})
	}
}

func (c *conn) traces(method string) bool { return c.far && !ofNode(method) }

// beTraced labels the connection, if that has yet to be done.
func (c *Call) beTraced() (err error) {
	if c.conn.label == "" {
		c.answersAhead++
		err = c.writeLabel()
	}
	c.tracing = tracing{c.conn.label, c.conn.calls + 1}
	return err
}

func (c *Call) writeLabel() error {
	c.conn.label = rand.Text()
	return c.writeCall(string(Label), &c.conn.label)
}

// putLabelled keeps a spare connection. It may first be used when others stand still, and it with them.
func (p *Pool) putLabelled(addr string, c *conn) {
	ctx, cancel := context.WithTimeout(context.Background(), traceTimeout)
	defer cancel()
	call := p.newCall(ctx, addr, c)
	defer call.Close()
	if call.writeLabel() == nil {
		_, _ = call.Recv()
	}
}

// readTraced is readFrame, but may learn the call's last frame by a trace.
func (c *Call) readTraced() (frameType, []byte, error) {
	var over atomic.Bool
	defer over.Store(true)
	heard := c.conn.heard.Load()
	defer time.AfterFunc(traceEvery, func() {
		for i := 0; i < maxTraces && !over.Load(); i++ {
			if now := c.conn.heard.Load(); now == heard {
				go c.trace(now)
			} else {
				heard = now
			}
			time.Sleep(traceEvery)
		}
	}).Stop()

	kind, payload, err := c.readOwnFrame()
	if e := c.found.Load(); e != nil && err != nil {
		return e.Kind, e.Payload, nil
	}
	return kind, payload, err
}

// justUsed returns a connection that has just served another call, or nil if none soon has.
// Such a one is likely to work, and a node that answers nobody gets no more to do.
func (p *Pool) justUsed(addr string) *conn {
	if c := p.pop(addr, time.Now().Add(-traceEvery)); c != nil {
		return c
	}
	q := p.join(addr)
	defer p.leave(addr, q)
	select {
	case c := <-q.freed:
		return c
	case <-time.After(traceEvery):
		return nil
	}
}

func (c *Call) trace(heard int64) {
	other := c.pool.justUsed(c.addr)
	if other == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), traceTimeout)
	defer cancel()
	question := c.pool.newCall(ctx, c.addr, other)
	defer question.Close()
	var e ending
	if question.writeCall(string(Trace), &c.tracing) != nil || question.RecvValue(&e) != nil {
		return
	}
	// Only one of this and Close gets true from stop, so a connection in the pool is never closed here.
	if e.Kind != 0 && c.conn.heard.Load() == heard && c.stop() {
		c.found.Store(&e)
		_ = c.conn.Close()
	}
}
