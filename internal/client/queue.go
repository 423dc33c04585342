package client

import (
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxCalls and maxCallBytes bound what is in flight to one server, and so the connections
	// and the encoded copies. A server admits no more bytes than this from all its clients.
	maxCalls     = 128
	maxCallBytes = 64 << 20
	// maxSharedBytes bounds a call of several parts.
	maxSharedBytes = 128 << 10
	// maxPassedOver bounds the waiting parts that are looked at for a call and cannot go in it, so that a backlog does not make calls dearer.
	maxPassedOver = 256
)

// destination is one table at one server.
type destination struct {
	tablets *locate.Map
	server  *locate.Server
	// milliseconds is as in wire.WriteRequest. It is here so that writes which differ in it share no call.
	milliseconds bool
	relayed      bool // The server is a relay, and the parts are for the members of its group.
}

// queue holds the parts that wait for one destination, and counts the calls in flight to it.
// Every write passes through these queues. A queue makes one attempt for each part: retrying,
// and keeping a row's writes in order, are left to the part's write.
//
// A waiting part only refers to the cells of its write, whose caller is blocked. So a
// queue holds no cells but those of its calls.
type queue struct {
	client *Client
	to     destination

	// mu guards the fields below. Every write takes it, so no cell is copied and no goroutine is started under it.
	mu      sync.Mutex
	retired bool // It was idle, and has left Client.queues.

	waiting partList // In the order of their arrival.
	// Of the parts that came since waiting was last empty: the first arrival, the least width,
	// and whether any had been batched already.
	since   time.Time
	width   int
	batched bool

	calls, callBytes, callParts int // In flight.

	timer *time.Timer // Nil until it is first needed.
	due   time.Time   // When the timer fires. Zero if it is not set.
}

// enqueue adds the first of a write's parts to its queue, with those of the others that go through the
// same relay. It returns the calls that are then due. The caller must start them.
func (c *Client) enqueue(parts []*part, now time.Time) []*call {
	p, to := parts[0], parts[0].destination
	if p.via.relay != nil {
		to.server, to.relayed = p.via.relay, true
	} else {
		parts = parts[:1]
	}
	q := c.lockQueue(to)
	defer q.mu.Unlock()
	if q.waiting.count == 0 {
		q.since, q.width, q.batched = now, p.width, false
	}
	q.width = min(q.width, p.width)
	q.batched = q.batched || p.write.options.Batched
	for _, other := range parts {
		if other.via.relay == p.via.relay {
			q.waiting.push(other)
			other.queue = q
		}
	}
	return q.takeDue(now)
}

func (c *Client) lockQueue(to destination) *queue {
	for {
		found, ok := c.queues.Load(to)
		if !ok {
			found, _ = c.queues.LoadOrStore(to, &queue{client: c.plain, to: to})
		}
		q := found.(*queue)
		q.mu.Lock()
		if !q.retired {
			return q
		}
		q.mu.Unlock()
	}
}

// takeDue returns the calls that are due. It sees that the queue is looked at again in
// time for the parts that are left, and retires a queue that is idle.
func (q *queue) takeDue(now time.Time) (due []*call) {
	for q.waiting.count > 0 {
		if q.calls >= maxCalls || q.callBytes >= maxCallBytes {
			return due // Until a call ends.
		}
		if delay := q.sendDelay(); delay > 0 && now.Sub(q.since) < delay {
			q.setTimer(q.since.Add(delay), now)
			return due
		}
		due = append(due, q.take())
	}
	q.setTimer(time.Time{}, now)
	if q.calls == 0 && !q.retired {
		q.retired = true
		q.client.queues.Delete(q.to)
	}
	return due
}

func (q *queue) sendDelay() time.Duration {
	if !q.to.relayed {
		return Load{Full: q.batched || q.waiting.bytes >= fullBytes, Width: q.width, Calls: q.calls, Unanswered: q.callParts + q.waiting.count}.SendDelay()
	}
	load := Load{Full: q.waiting.bytes >= maxSharedBytes, Width: 1, Calls: q.calls, Unanswered: q.calls + 1}
	if q.batched && !load.Full {
		return streamGather
	}
	return min(load.SendDelay(), maxRelayDelay)
}

// setTimer has the queue looked at when it is due. A zero time stops the timer.
func (q *queue) setTimer(due, now time.Time) {
	switch {
	case due.Equal(q.due):
	case due.IsZero():
		q.timer.Stop()
	case q.timer != nil:
		q.timer.Reset(due.Sub(now))
	default:
		q.timer = time.AfterFunc(due.Sub(now), func() {
			q.mu.Lock()
			q.due = time.Time{}
			q.unlockAndSend()
		})
	}
	q.due = due
}

// unlockAndSend releases q.mu, and starts the calls that are due.
func (q *queue) unlockAndSend() {
	due := q.takeDue(time.Now())
	q.mu.Unlock()
	for _, c := range due {
		go c.run()
	}
}

// take makes a call of the first waiting part, and of the small ones that can go with it.
// A large part goes alone: a server that slows it down then keeps nobody else waiting.
func (q *queue) take() *call {
	c := newCall(q, min(q.waiting.count, maxPassedOver))
	var stamped stampedColumns
	several := q.waiting.count > 1
	for p, passed := q.waiting.first, 0; p != nil && passed < maxPassedOver && !c.isFull(); {
		next := p.next
		if len(c.parts) > 0 && p.goesAlone() || several && p.bytes < fullBytes && !stamped.addAll(p.stamped) {
			passed++
		} else {
			q.waiting.remove(p)
			c.parts = append(c.parts, p)
			c.bytes += p.bytes
			p.call = c
		}
		p = next
	}
	// A write that was given up unheard may have been queued behind a later one, and must not undo it.
	slices.SortStableFunc(c.parts, func(a, b *part) int { return a.write.caller.firstAsked().Compare(b.write.caller.firstAsked()) })
	q.calls++
	q.callBytes += c.bytes
	q.callParts += len(c.parts)
	return c
}

func (p *part) goesAlone() bool { return p.bytes >= fullBytes || p.write.caller.isAlone() }

func (c *call) isFull() bool {
	return len(c.parts) > 0 && (c.parts[0].goesAlone() || c.bytes >= maxSharedBytes || len(c.parts) == wire.MaxShares)
}

// ended counts the end of a call. If the server did not answer, the waiting parts go back to
// be routed again: were they sent there too, their outcome might be unknown.
func (q *queue) ended(c *call, silence error) {
	q.mu.Lock()
	q.calls--
	q.callBytes -= c.bytes
	q.callParts -= len(c.parts)
	var unsent []*part
	for silence != nil && q.waiting.first != nil {
		unsent = append(unsent, q.waiting.first)
		q.waiting.remove(q.waiting.first)
	}
	q.unlockAndSend()
	for _, p := range unsent {
		p.finish(nil, errs.New(errs.Unreachable, "not sent, because another call failed: %v", silence))
	}
}

// withdraw has a part returned soon, because its write's context has ended for that reason.
func (q *queue) withdraw(p *part, reason error) {
	q.mu.Lock()
	c, waiting := p.call, p.listed
	if waiting {
		q.waiting.remove(p)
	}
	q.unlockAndSend()
	if waiting {
		p.finish(nil, errs.New(errs.Unreachable, "not sent to %s: %w", p.server.Addr, reason))
	} else if c != nil {
		c.abandon(p, reason)
	}
}

// partList is linked through its parts, so that one leaves it at a cost that does not depend on the others.
type partList struct {
	first, last  *part
	count, bytes int
}

func (l *partList) push(p *part) {
	if p.previous, p.listed = l.last, true; l.last == nil {
		l.first = p
	} else {
		l.last.next = p
	}
	l.last, l.count, l.bytes = p, l.count+1, l.bytes+p.bytes
}

func (l *partList) remove(p *part) {
	if p.previous == nil {
		l.first = p.next
	} else {
		p.previous.next = p.next
	}
	if p.next == nil {
		l.last = p.previous
	} else {
		p.next.previous = p.previous
	}
	p.previous, p.next, p.listed = nil, nil, false
	l.count, l.bytes = l.count-1, l.bytes-p.bytes
}
