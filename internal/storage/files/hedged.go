package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// A read that is late goes to another copy as well. What is late is learnt from the reads
	// up to smallReadBytes, none of which counts for more than slowestUsual: a pause of this
	// process must not make it wait long for a node that is frozen.
	smallReadBytes = 128 << 10
	slowestUsual   = 60 * time.Millisecond
	// loserGrace lets a read that is no longer wanted end by itself. Breaking it off
	// costs the connection, and with TLS a new one is dearest just when nodes are slow.
	loserGrace = 250 * time.Millisecond
	// leastWait is time to take in an answer that came while the caller was waiting for another.
	leastWait = time.Millisecond
)

// hedgedRead reads a range from the first copy that gives it.
//
// As a rule the first copy answers in time, and the caller's goroutine does all the work. Only when
// that copy is late, fails or must be dialled does each request get a goroutine of its own.
type hedgedRead struct {
	client *Client
	ctx    context.Context
	nodes  []*Node
	order  []*Node // The nodes, best first.
	name   storefmt.Name
	off    int64
	bytes  int

	first *request // Sent to order[0] by startRead, unless nil.

	failed   int
	failures error
	kind     errs.Kind // Of the error, if every copy fails.
}

// request is a call to one copy.
type request struct {
	node  *Node
	began time.Time
	call  *rpc.Call // Nil until it has been sent.
	// The call has a context of its own. It must not be cancelled between the last
	// use of its bytes and its end, or its connection would be lost to the pool.
	ctx    context.Context
	cancel context.CancelFunc
}

// answer is one copy's. If used is not nil, data is valid until that is closed.
type answer struct {
	node *Node
	data []byte
	took time.Duration
	used chan struct{}
	err  error
}

// startRead never waits. Either Finish or Abandon must be called, once.
func (c *Client) startRead(ctx context.Context, nodes []*Node, name storefmt.Name, off int64, n int) *hedgedRead {
	r := c.newRead(ctx, nodes, name, off, n)
	r.first = r.trySend(r.message(r.order[0]))
	return r
}

func (c *Client) newRead(ctx context.Context, nodes []*Node, name storefmt.Name, off int64, n int) *hedgedRead {
	return &hedgedRead{client: c, ctx: ctx, nodes: nodes, order: readOrder(nodes, name.File), name: name, off: off, bytes: n, kind: errs.Corrupt}
}

// trySend sends a message to the first copy. It returns nil if it would have to wait.
func (r *hedgedRead) trySend(message *storerpc.ReadRequest) *request {
	if r.ctx.Err() != nil {
		return nil
	}
	q := r.newRequest(r.order[0])
	if q.call = storerpc.Read.TryOpen(q.ctx, r.client.pool, q.node.Addr, message); q.call == nil {
		q.cancel()
		return nil
	}
	return q
}

func (r *hedgedRead) newRequest(node *Node) *request {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), storerpc.FetchTimeout(r.bytes))
	return &request{node: node, began: time.Now(), ctx: ctx, cancel: cancel}
}

func (r *hedgedRead) message(node *Node) *storerpc.ReadRequest {
	return &storerpc.ReadRequest{To: node.To, Name: r.name, Offset: r.off, Bytes: r.bytes}
}

// Abandon ends a read whose bytes are not wanted.
func (r *hedgedRead) Abandon() {
	if r.first != nil {
		r.first.close()
	}
}

func (q *request) close() {
	q.call.Close()
	q.cancel()
}

// Finish is the rest of Client.ReadAt. It notices the end of the context only once the first copy is late.
func (r *hedgedRead) Finish(p []byte, verify func([]byte) error) error {
	timeout := r.client.hedge.After(r.bytes)
	q := r.first
	if q == nil {
		return r.race(nil, timeout, p, verify)
	}
	data, late, err := q.await(timeout)
	if late {
		q.node.shun()
		return r.race(q, timeout, p, verify)
	}
	if err == io.EOF { // The answer is empty.
		err = nil
	}
	done := r.take(answer{node: q.node, data: data, took: time.Since(q.began), err: err}, p, verify)
	q.close()
	if done {
		return nil
	}
	return r.race(nil, timeout, p, verify)
}

// await waits for the answer until so long after the request began.
func (q *request) await(timeout time.Duration) (data []byte, late bool, err error) {
	return q.call.RecvBy(time.Now().Add(max(timeout-time.Since(q.began), leastWait)))
}

// race asks one more copy now, and another whenever one fails or is late. If
// late is not nil, it is the request to the first copy, which may yet win.
func (r *hedgedRead) race(late *request, timeout time.Duration, p []byte, verify func([]byte) error) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	answers := make(chan answer)
	asked := r.failed
	if late != nil {
		go r.ask(ctx, late, answers)
		asked++
	}
	hedge := time.NewTimer(timeout)
	defer hedge.Stop()
	askNext := func() {
		if asked < len(r.order) && ctx.Err() == nil {
			go r.ask(ctx, r.newRequest(r.order[asked]), answers)
			asked++
			hedge.Reset(timeout)
		}
	}

	askNext()
	for r.failed < len(r.order) {
		select {
		case <-ctx.Done():
			return errs.New(errs.Unreachable, "reading %v: %w", r.name, ctx.Err())
		case <-hedge.C:
			if asked > 0 {
				r.order[asked-1].shun()
			}
			askNext()
		case a := <-answers:
			if r.take(a, p, verify) {
				return nil
			}
			askNext()
		}
	}
	return errs.New(r.kind, "no copy of %v yields %d bytes at offset %d: %w", r.name, r.bytes, r.off, r.failures)
}

// ask sends a request, if that is still to be done, and delivers its answer unless ctx ends first.
func (r *hedgedRead) ask(ctx context.Context, q *request, answers chan<- answer) {
	defer q.cancel()
	detach := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(loserGrace):
		case <-q.ctx.Done():
		case <-r.client.ctx.Done():
		}
		q.cancel()
	})
	defer detach()
	deliver := func(a answer) {
		a.node, a.took, a.used = q.node, time.Since(q.began), make(chan struct{})
		select {
		case answers <- a:
			<-a.used
		case <-ctx.Done():
		}
	}
	var err error
	if q.call == nil {
		q.call, err = storerpc.Read.Open(q.ctx, r.client.pool, q.node.Addr, r.message(q.node))
	}
	if err == nil {
		err = storerpc.FinishFetch(q.call, func(data []byte) {
			detach()
			deliver(answer{data: data})
		})
	}
	if err != nil {
		deliver(answer{err: err})
	}
}

// take reports whether an answer has filled p with bytes that verify accepts. If not, it counts the failure.
func (r *hedgedRead) take(a answer, p []byte, verify func([]byte) error) bool {
	n := copy(p, a.data)
	if a.used != nil {
		close(a.used)
	}
	err := a.err
	switch {
	case errs.Is(err, errs.NotFound): // That copy may just be on its way.
	case err != nil:
		a.node.shun()
		r.kind = errs.Unreachable
	case n < len(p):
		err = io.ErrUnexpectedEOF
	default:
		err = verify(p)
	}
	if err == nil {
		a.node.cameFirst()
		if len(p) <= smallReadBytes {
			r.client.hedge.Note(min(a.took, slowestUsual))
		}
		return true
	}
	if a.node.Unconfirmed() { // Its own disk may only be unmounted.
		r.kind, err = errs.Unreachable, fmt.Errorf("%w, but its folder is unconfirmed", err)
	}
	if a.err == nil && !r.name.Segment {
		r.client.mend(a.node, r.nodes, r.name, err)
	}
	r.failures = errors.Join(r.failures, fmt.Errorf("on %q: %w", a.node.Name, err))
	r.failed++
	return false
}
