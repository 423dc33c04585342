package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/client/window"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxUnwatchedAsks may wait with no goroutine that could give up.
	maxUnwatchedAsks = 2048
	// After vainCalls in a row that have each brought few of their rows, bypassAsks do not try: the table is large-rowed, or not in memory.
	vainCalls, bypassAsks = 4, 256
)

// ask is some rows that one caller wants of one server. It shares no memory with the caller, who may leave at any time.
type ask struct {
	place        window.Waiter[*ask]
	queue        *keyQueue
	filter, host string
	// Either of these is told that the fields below have been filled in.
	hearer Hearer
	done   chan struct{}

	rows      []keyedRow
	one       [1]keyedRow // The memory of rows, as a rule.
	heldBytes int
	err       error
}

// keyedRow is a key, and its part of an answer.
type keyedRow struct {
	key   []byte // A zero follows it in memory.
	index int    // Among the caller's keys.
	wire.KeyedRow
	cells *block.Block
}

func (r *keyedRow) span() block.Span { return block.Span{Block: r.cells, From: r.From, To: r.To} }

func (r *keyedRow) keys() keys.Range { return keys.Range{Start: r.key, End: r.key[:len(r.key)+1]} }

func (a *ask) add(key []byte, index int) {
	a.rows = append(a.rows, keyedRow{key: keys.After(key)[:len(key)], index: index})
}

// await returns the error of the call.
func (a *ask) await(ctx context.Context) error {
	select {
	case <-a.done:
		return a.err
	case <-ctx.Done():
	}
	q := a.queue
	q.mu.Lock()
	waiting := q.waiting.Leave(&a.place, time.Now(), &q.window)
	if waiting {
		q.rows -= len(a.rows)
	}
	if q.mu.Unlock(); waiting {
		return errNotSent(q.to.server, ctx.Err())
	}
	return errs.New(errs.Unknown, "no answer from %s: %w", q.to.server.Addr, ctx.Err())
}

// finish tells the callers of some asks. The answers that go to one connection of a gateway can then share a write.
func finish(asks []*ask, err error) {
	for _, a := range asks {
		if a.hearer != nil {
			a.hearer.Hear(a.rows[0].span(), err == nil && a.rows[0].Answered)
		} else {
			a.err = err
			close(a.done)
		}
	}
	for _, a := range asks {
		if a.hearer != nil {
			a.hearer.Heard()
		}
	}
}

// keyQueue is to reads by key what queue is to writes.
type keyQueue struct {
	client *Client
	to     gateKey
	bypass atomic.Int32 // How many of the next asks are not to be made.

	mu       sync.Mutex // Guards the fields below.
	window   window.Window
	waiting  window.Line[*ask]
	rows     int       // Of those.
	since    time.Time // When the first of them came.
	callAsks int       // In flight.
	vain     int       // See vainCalls.
	alarm    alarm
}

// IdleSince implements idler.
func (q *keyQueue) IdleSince(t time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.Empty() && q.window.IdleSince(t)
}

// enqueue returns the calls that are then due, which the caller must start. An ask with a hearer is taken only if it will not wait long.
func (q *keyQueue) enqueue(a *ask) (due []*keyCall, taken bool) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	if a.hearer != nil && (q.waiting.Len() >= maxUnwatchedAsks || !q.window.Calm(now) || q.waiting.Sheds(now)) {
		return nil, false
	}
	if q.waiting.Len() == 0 {
		q.since = now
	}
	q.waiting.Push(&a.place)
	q.rows += len(a.rows)
	return q.takeDue(now), true
}

// takeDue is that of queue.
func (q *keyQueue) takeDue(now time.Time) (due []*keyCall) {
	var wait time.Duration
	for q.waiting.Len() > 0 && wait <= 0 {
		load := Load{Full: q.rows >= wire.MaxKeyedRows/2, Width: 1, Calls: q.window.Calls(), Unanswered: q.callAsks + q.waiting.Len()}
		if wait = max(q.window.Wait(now), load.SendDelay()-now.Sub(q.since)); wait > 0 {
			break
		}
		if c := q.take(now); c != nil {
			due = append(due, c)
		} else {
			wait = window.Again
		}
	}
	q.alarm.set(now, wait, q)
	return due
}

// ring implements ringer.
func (q *keyQueue) ring() {
	q.mu.Lock()
	q.alarm.rung()
	q.unlockAndSend()
}

func (q *keyQueue) unlockAndSend() {
	due := q.takeDue(time.Now())
	q.mu.Unlock()
	for _, c := range due {
		go c.run(context.Background())
	}
}

// take makes a call of the next ask, and of those with the same filter that fit. It returns nil if none may go.
func (q *keyQueue) take(now time.Time) *keyCall {
	c, passed := &keyCall{queue: q, asks: make([]*ask, 0, min(q.waiting.Len(), wire.MaxKeyedRows))}, 0
	for place := range q.waiting.Next(now, &q.window) {
		if a := place.Value; len(c.asks) > 0 && (a.filter != c.asks[0].filter || c.rows+len(a.rows) > wire.MaxKeyedRows) {
			passed++
		} else {
			q.waiting.Remove(place)
			c.asks, c.rows = append(c.asks, a), c.rows+len(a.rows)
		}
		if passed == maxPassedOver || c.rows == wire.MaxKeyedRows {
			break
		}
	}
	if len(c.asks) == 0 {
		return nil
	}
	c.room = q.window.Begin(now, 0)
	q.rows, q.callAsks = q.rows-c.rows, q.callAsks+len(c.asks)
	return c
}

// keyCall is one read by key.
type keyCall struct {
	queue *keyQueue
	asks  []*ask
	rows  int
	room  window.Call
}

// run makes the call. It has the context of its caller, if it has only one.
func (c *keyCall) run(ctx context.Context) {
	q := c.queue
	if q.to.background {
		ctx = admit.Background(ctx)
	}
	answered, err := c.read(ctx)
	if err != nil && ctx.Err() == nil {
		blame(q.to.tablets, q.to.server, locate.Place{Key: c.asks[0].rows[0].key}, err)
	}
	outcome, comeBack := outcomeOf(unlessEnded(ctx, err))
	var unsent []*ask
	q.mu.Lock()
	if q.callAsks -= len(c.asks); q.window.End(time.Now(), c.room, outcome, comeBack) {
		unsent, q.rows = q.waiting.Drain(), 0
	}
	if q.vain++; err != nil || 4*answered > c.rows {
		q.vain = 0
	} else if q.vain >= vainCalls {
		q.bypass.Store(bypassAsks)
	}
	q.unlockAndSend()
	finish(unsent, errNotSent(q.to.server, window.ErrHopeless))
	if outcome == window.Refused {
		err = paced(err)
	}
	finish(c.asks, err)
}

// request has each key once.
func (c *keyCall) request() (*wire.ReadRequest, error) {
	first := c.asks[0]
	r := &wire.ReadRequest{Table: c.queue.to.tablets.Table(), ByKey: true, Ranges: make(keys.Set, 0, c.rows), For: first.host}
	for _, a := range c.asks {
		for i := range a.rows {
			r.Ranges = append(r.Ranges, a.rows[i].keys())
		}
		if a.host != first.host {
			if r.ForOthers == nil {
				r.ForOthers = map[string]int{}
			}
			r.ForOthers[a.host] += len(a.rows)
		}
	}
	slices.SortFunc(r.Ranges, func(a, b keys.Range) int { return bytes.Compare(a.Start, b.Start) })
	if r.Ranges = slices.CompactFunc(r.Ranges, keys.Range.Equal); first.filter == "" {
		return r, nil
	}
	return r, codec.Unmarshal([]byte(first.filter), &r.Filter)
}

// read fills in the rows of the asks, and counts those that were answered.
func (c *keyCall) read(ctx context.Context) (answered int, _ error) {
	request, err := c.request()
	if err != nil { // The filter is nested too deeply, as a scan will hear.
		return 0, nil
	}
	reply, err := c.send(ctx, request)
	if err != nil {
		return 0, err
	}
	cells := new(block.Block)
	if len(reply.Parts) > 0 {
		if err := cells.Decode(reply.Parts[0].Block); err != nil {
			return 0, err
		}
	}
	outside := func(r wire.KeyedRow) bool { return r.From < 0 || r.From > r.To || r.To > cells.Len() }
	if len(reply.Rows) != len(request.Ranges) || slices.ContainsFunc(reply.Rows, outside) {
		return 0, errs.New(errs.Corrupt, "an answer does not fit the keys that were asked for")
	}
	for _, a := range c.asks {
		for i := range a.rows {
			row := &a.rows[i]
			at, _ := slices.BinarySearchFunc(request.Ranges, row.key, func(r keys.Range, key []byte) int { return bytes.Compare(r.Start, key) })
			if row.KeyedRow, row.cells = reply.Rows[at], cells; row.Answered {
				answered++
			}
		}
		if a.heldBytes = cells.Size(); a.hearer == nil && len(c.asks) > 1 {
			a.takeCopies()
		}
	}
	return answered, nil
}

// takeCopies gives an ask a block of its own. A sink may change how a block holds its cells, so two goroutines must not share one.
func (a *ask) takeCopies() {
	own := new(block.Block)
	for i := range a.rows {
		if row := &a.rows[i]; row.From < row.To {
			from := own.Len()
			own.AddSpan(row.span())
			row.cells, row.From, row.To = own, from, own.Len()
		}
	}
	a.heldBytes = own.Size()
}

// send returns the last chunk of the answer. Any others only show that the server is at work.
func (c *keyCall) send(ctx context.Context, request *wire.ReadRequest) (*wire.Chunk, error) {
	client, addr := c.queue.client, c.queue.to.server.Addr
	w := newWatch(ctx)
	defer w.close()
	w.start(client.judgeRead(addr, firstSilence))
	client.directory.KeepUp(addr)
	reply := new(wire.Chunk)
	call, err := wire.Read.Open(w.ctx, client.pool, addr, request)
	if err == nil {
		defer call.Close()
	}
	for err == nil && !reply.Last {
		err = call.RecvValue(reply)
	}
	if err = w.stop(err); errors.Is(err, io.EOF) {
		return nil, errs.New(errs.Unknown, "%s ended its answer early", addr)
	} else if err == nil {
		client.directory.Read(reply.Logged)
	}
	return reply, err
}
