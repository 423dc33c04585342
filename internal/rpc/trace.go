package rpc

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/codec"
)

// One connection can stand still for a second while others to the same node work: it has lost a packet again and again, or takes
// another path. Silence does not tell that from a slow call. So the caller asks on another connection whether the node is at work
// on the call, and breaks the connection if it is not. The outcome is then unknown, as after any break: a read is made again, and a
// write is asked about by its name. Both ends know a call by its connection's label, a secret of theirs, and its number there.
//
// Only clients' calls to other hosts are traced. Nodes ask other copies instead.
const (
	// Label names the connection. It goes ahead of the first call, which does not wait for it.
	Label = Stream[string]("label")
	// Trace is answered with whether a call on another connection has not come, or was answered some time ago.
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

var errStandsStill = errors.New("the connection stands still, though others work")

// record is what a session lets others know of its calls.
type record struct {
	label string // Empty if there is none. Only the session uses it.

	mu       sync.Mutex // Guards the fields below, which are kept only if there is a label.
	come     int64      // The number of the latest call.
	answered time.Time  // Zero until its last frame has been sent.
}

func (r *record) note(number int64, answered time.Time) {
	if r.label != "" {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.come, r.answered = number, answered
	}
}

func (r *record) standsStill(number int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return number > r.come || number == r.come && !r.answered.IsZero() && time.Since(r.answered) >= lostAfter
}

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
		r, known := peer.session.port.records.Load(t.Label)
		peer.SendLast(codec.Marshal(known && r.(*record).standsStill(t.Number)))
		return nil
	})
}

type untracedKey struct{}

// Untraced returns a context for calls that would rather wait than have an unknown outcome.
func Untraced(ctx context.Context) context.Context {
	return context.WithValue(ctx, untracedKey{}, true)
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

// readTraced is readFrame, but fails if a trace finds that the connection stands still.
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
	if err != nil && c.still.Load() {
		err = errStandsStill
	}
	return kind, payload, err
}

// justUsed returns a connection that has just served another call, or nil if none soon has.
// Such a one is likely to work, and a node that answers nobody gets no more to do.
func (p *Pool) justUsed(addr string) *conn {
	if c := p.pop(addr, time.Now().Add(-traceEvery)); c != nil {
		return c
	}
	q, _ := p.join(addr)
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
	var still bool
	if question.writeCall(string(Trace), &c.tracing) != nil || question.RecvValue(&still) != nil {
		return
	}
	// Only one of this and Close gets true from stop, so a connection in the pool is never closed here.
	if still && c.conn.heard.Load() == heard && c.stop() {
		c.still.Store(true)
		c.conn.abandon()
	}
}
