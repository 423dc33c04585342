package client

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/locate"
	"github.com/terntables/tern/internal/wire"
)

const (
	// A call costs both ends as much as some dozens of rows do. So once this many
	// small requests are on their way to a server, further ones share a call.
	maxSmallCalls = 4
	smallBytes    = 4 << 10
	// A shared call leaves when another returns, when it has this much, or after
	// this long, since the others may be held up by tablets that it does not need.
	tripBytes = 128 << 10
	tripWait  = time.Millisecond
)

// route is the way to one server, for one table.
type route struct {
	tablets *locate.Map
	server  *locate.Server
}

// carpool lets the small writes of many callers share calls. It makes one attempt
// for each: retrying, and keeping a row's writes in order, stay with its caller.
// The zero value is ready.
type carpool struct {
	mu     sync.Mutex
	routes map[route]*road // Only those in use.
}

// road is the traffic on a route.
type road struct {
	calls    int   // On their way.
	boarding *trip // If not nil, counted in calls already.
}

// trip is one shared call.
type trip struct {
	depart chan struct{} // Closed when boarding ends.
	cancel context.CancelFunc

	// Guarded by carpool.mu.
	cells   block.Block
	entries []int
	riders  int // Who still want to know how it went.

	done     chan struct{} // Closed when the fields below are set.
	failures []error
	err      error
}

// sendSmall sends a request alone or with others, and sets its outcome.
func (c *Client) sendSmall(ctx context.Context, to route, cells *block.Block, r *request) {
	p := &c.carpool
	p.mu.Lock()
	traffic := p.routes[to]
	if traffic == nil {
		if traffic = new(road); p.routes == nil {
			p.routes = map[route]*road{}
		}
		p.routes[to] = traffic
	}
	if traffic.boarding == nil && traffic.calls < maxSmallCalls {
		traffic.calls++
		p.mu.Unlock()
		c.sendAlone(ctx, to, cells, r)
		p.returned(to)
		return
	}
	t := traffic.boarding
	if t == nil {
		t = c.newTrip(ctx, to)
		traffic.calls, traffic.boarding = traffic.calls+1, t
	}
	first := len(t.entries)
	for _, e := range r.entries {
		t.cells.AddSpan(block.Span{Block: cells, From: e.from, To: e.to})
		t.entries = append(t.entries, e.to-e.from)
	}
	if t.riders++; t.cells.Size() >= tripBytes {
		traffic.closeDoors()
	}
	p.mu.Unlock()

	select {
	case <-t.done:
		if r.err = t.err; t.failures != nil {
			r.failures = t.failures[first : first+len(r.entries)]
		}
	case <-ctx.Done():
		r.err = errs.New(errs.Unknown, "no answer from %s: %w", to.server.Addr, ctx.Err())
		p.leave(to, t)
	}
}

// newTrip begins a call that belongs to no one caller.
func (c *Client) newTrip(ctx context.Context, to route) *trip {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	t := &trip{depart: make(chan struct{}), done: make(chan struct{}), cancel: cancel}
	go func() {
		defer cancel()
		timer := time.AfterFunc(tripWait, func() { c.carpool.dispatch(to, t) })
		<-t.depart
		timer.Stop()
		message := &wire.WriteRequest{Cells: t.cells.Encode(nil, block.Fast), Entries: t.entries}
		t.failures, t.err = c.write(ctx, to, message, len(t.entries), bytes.Clone(t.cells.Row(0)))
		close(t.done)
		c.carpool.returned(to)
	}()
	return t
}

func (t *road) closeDoors() {
	if t.boarding != nil {
		close(t.boarding.depart)
		t.boarding = nil
	}
}

// dispatch sends a trip off, unless it has gone.
func (p *carpool) dispatch(to route, t *trip) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if traffic := p.routes[to]; traffic != nil && traffic.boarding == t {
		traffic.closeDoors()
	}
}

// leave gives a trip up when its last rider does.
func (p *carpool) leave(to route, t *trip) {
	p.dispatch(to, t) // Nobody may board one that is given up.
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.riders--; t.riders == 0 {
		t.cancel()
	}
}

// returned counts the end of a call, which makes way for the next trip.
func (p *carpool) returned(to route) {
	p.mu.Lock()
	defer p.mu.Unlock()
	traffic := p.routes[to]
	if traffic.calls--; traffic.calls == 0 {
		delete(p.routes, to)
	} else if traffic.calls <= maxSmallCalls {
		traffic.closeDoors()
	}
}
