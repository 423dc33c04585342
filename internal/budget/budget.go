// Package budget shares something scarce, such as memory, among callers of whom
// some may never send what they promised, or never read what they asked for.
//
// A limit alone would bound the memory and hand all of it to such callers. So a
// holder says when it is waiting for its caller, and while others are in need,
// those who have kept it waiting too long are evicted. With room to spare, a
// caller may be as slow as it likes.
//
// Nothing tells a stalling caller from an honest one before it has been let in.
// But eviction costs it its connection, so it is always a stranger. Strangers and
// known callers queue apart and take turns: a crowd of the one slows the other by
// half at most, and neither starves.
package budget

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/errs"
)

const (
	// A caller has stalled once it has had grace, and the time that its bytes take
	// at slowestBytesPerS. The grace outlasts one retransmission by TCP.
	grace            = 250 * time.Millisecond
	slowestBytesPerS = 8 << 20
	// sweepEvery is how often stalled callers are looked for, while there is need.
	sweepEvery = 20 * time.Millisecond
	// A sweep frees this fraction of the limit more than is needed, so that those
	// who come one at a time do not each wait for a sweep.
	headroom = 16

	// maxWait leaves a refusal time to arrive within a second.
	maxWait = 800 * time.Millisecond
	// maxQueue bounds each of the two queues, since those who wait cost memory too.
	maxQueue = 1024
)

// Caller is whoever holds shares of budgets: a connection, or one call.
type Caller struct {
	// Evict must soon lead to Release, and must not block. It may be called more
	// than once, and just after the caller has got going again.
	Evict func()
	// Known says that the caller has been seen to take an answer.
	Known atomic.Bool

	due atomic.Pointer[time.Time] // When it will have stalled. Nil unless it is awaited.
}

// Await says that nothing will happen until the caller has sent or read so many bytes.
func (c *Caller) Await(bytes int) {
	c.due.Store(new(time.Now().Add(grace + time.Duration(bytes)*time.Second/slowestBytesPerS)))
}

// Arrived ends Await.
func (c *Caller) Arrived() { c.due.Store(nil) }

// Budget is safe for concurrent use. It has no goroutine or timer unless it is short.
type Budget struct {
	what  string
	limit int64
	// outsize lets in, one at a time and on top of the limit, those who want more
	// than half of it. They would otherwise keep everyone out, or never get in.
	outsize *Budget

	mu       sync.Mutex // Guards the fields below.
	held     map[*Caller]int64
	used     int64        // The sum of held. Only Owe takes it over the limit.
	queues   [2]list.List // Of *waiter: strangers, and known callers.
	turn     int          // The queue that is served next.
	wanted   int64        // By all who wait.
	sweeping bool         // A sweep is scheduled.
}

type waiter struct {
	caller  *Caller
	amount  int64
	granted chan struct{}
}

// New returns a budget. Its refusals say that there are too many of what.
func New(what string, limit int64) *Budget {
	return &Budget{what: what, limit: limit, held: map[*Caller]int64{},
		outsize: &Budget{what: what, limit: 1, held: map[*Caller]int64{}}}
}

// Take adds to what c holds. If no room is made in time, the error is errs.Busy.
func (b *Budget) Take(ctx context.Context, c *Caller, amount int64) error {
	if amount > max(b.limit/2, 1) {
		b.Owe(c, 0) // So that Release looks there.
		return b.outsize.Take(ctx, c, 1)
	}
	b.mu.Lock()
	if b.wanted == 0 && b.used+amount <= b.limit {
		b.add(c, amount)
		b.mu.Unlock()
		return nil
	}
	queue := &b.queues[rank(c)]
	if queue.Len() >= maxQueue {
		b.mu.Unlock()
		return b.refusal()
	}
	w := &waiter{c, amount, make(chan struct{})}
	place := queue.PushBack(w)
	b.wanted += amount
	b.grant()
	b.scheduleSweep()
	b.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
	}
	queue.Remove(place)
	b.wanted -= amount
	b.grant()
	return b.refusal()
}

// Owe is Take for what is in memory already. It does not wait, and may overdraw.
func (b *Budget) Owe(c *Caller, amount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(c, amount)
	b.scheduleSweep()
}

// Admit is Take for one more connection, and waits until ctx ends.
func (b *Budget) Admit(ctx context.Context, c *Caller) error {
	for b.Take(ctx, c, 1) != nil {
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// Release gives back all that c holds, if it holds anything.
func (b *Budget) Release(c *Caller) {
	b.mu.Lock()
	amount, found := b.held[c]
	delete(b.held, c)
	b.used -= amount
	b.grant()
	b.mu.Unlock()
	if found && b.outsize != nil {
		b.outsize.Release(c)
	}
}

func rank(c *Caller) int {
	if c.Known.Load() {
		return 1
	}
	return 0
}

func (b *Budget) refusal() error {
	return errs.New(errs.Busy, "the node has too many %s just now: try again", b.what)
}

func (b *Budget) add(c *Caller, amount int64) {
	b.held[c] += amount
	b.used += amount
}

func (b *Budget) grant() {
	for b.wanted > 0 {
		if b.queues[b.turn].Len() == 0 {
			b.turn = 1 - b.turn
		}
		queue := &b.queues[b.turn]
		w := queue.Front().Value.(*waiter)
		if b.used+w.amount > b.limit {
			return
		}
		queue.Remove(queue.Front())
		b.add(w.caller, w.amount)
		b.wanted, b.turn = b.wanted-w.amount, 1-b.turn
		close(w.granted)
	}
}

func (b *Budget) scheduleSweep() {
	if !b.sweeping && b.used+b.wanted > b.limit {
		b.sweeping = true
		time.AfterFunc(sweepEvery, func() {
			for _, c := range b.sweep() {
				c.Evict()
			}
		})
	}
}

// sweep chooses whom to evict: strangers first, and the longest stalled first.
func (b *Budget) sweep() (evicted []*Caller) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweeping = false
	short := b.used + b.wanted - b.limit
	if short <= 0 {
		return nil
	}
	defer b.scheduleSweep()
	type stalled struct {
		*Caller
		rank  int
		since time.Time
	}
	var all []stalled
	now := time.Now()
	for c, amount := range b.held {
		if due := c.due.Load(); amount > 0 && due != nil && due.Before(now) {
			all = append(all, stalled{c, rank(c), *due})
		}
	}
	slices.SortFunc(all, func(a, b stalled) int { return cmp.Or(a.rank-b.rank, a.since.Compare(b.since)) })
	for short += b.limit / headroom; short > 0 && len(all) > 0; all = all[1:] {
		evicted, short = append(evicted, all[0].Caller), short-b.held[all[0].Caller]
	}
	return evicted
}
