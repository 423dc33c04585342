package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/client/window"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxSharedBytes bounds a call of several parts.
	maxSharedBytes = 128 << 10
	// maxPassedOver bounds the waiting parts that are looked at for a call and cannot go in it, so that a backlog does not make calls dearer.
	maxPassedOver = 256
	// Half of ampleTime is the usual life of an attempt, so a write that has that much cuts no other's short.
	ampleTime = 2 * time.Second
)

// destination is one table at one server.
type destination struct {
	tablets *locate.Map
	server  *locate.Server
	// milliseconds is as in wire.WriteRequest. It is here so that writes which differ in it share no call.
	milliseconds bool
	follower     schema.Follower // Likewise.
	background   bool            // See admit.Background.
	relayed      bool            // The server is a relay, and the parts are for the members of its group.
}

// queue holds the parts that wait for one destination, and has the window of the calls to it.
// Every write passes through these queues. A queue makes one attempt for each part: retrying,
// and keeping a row's writes in order, are left to the part's write.
//
// A waiting part only refers to the cells of its write, whose caller is blocked. So a
// queue holds no cells but those of its calls.
type queue struct {
	client *Client
	to     destination

	// mu guards the fields below. Every write takes it, so no cell is copied and no goroutine is started under it.
	mu     sync.Mutex
	window window.Window

	waiting window.Line[*part]
	bytes   int // Of those.
	// Of the parts that came since waiting was last empty: the first arrival, the least width,
	// and whether any had been batched already.
	since   time.Time
	width   int
	batched bool

	callParts int // In flight.
	alarm     alarm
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
	q := c.queues.of(to, func() *queue { return &queue{client: c.plain, to: to} })
	deadline, _ := p.write.ctx.Deadline()
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting.Len() == 0 {
		q.since, q.width, q.batched = now, p.width, false
	}
	q.width = min(q.width, p.width)
	q.batched = q.batched || p.write.options.Batched
	for _, other := range parts {
		if other.via.relay == p.via.relay {
			other.place = window.Waiter[*part]{Value: other, Since: p.write.began, Deadline: deadline, Favoured: p.write.favoured, Batch: p.write.tied}
			q.waiting.Push(&other.place)
			other.queue, q.bytes = q, q.bytes+other.bytes
		}
	}
	return q.takeDue(now)
}

// IdleSince implements idler.
func (q *queue) IdleSince(t time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.Empty() && q.window.IdleSince(t)
}

// takeDue returns the calls that are due. It sees that the queue is looked at again in time for the parts that are left.
func (q *queue) takeDue(now time.Time) (due []*call) {
	for q.waiting.Len() > 0 {
		if wait := q.window.Wait(now); wait > 0 {
			q.alarm.set(now, wait, q)
			return due
		}
		if delay := q.sendDelay(); delay > 0 && now.Sub(q.since) < delay {
			q.alarm.set(now, delay-now.Sub(q.since), q)
			return due
		}
		most := maxSharedBytes
		if q.to.relayed {
			if most = min(most, q.client.relays.uplink.room()); most == 0 {
				q.alarm.set(now, uplinkPoll, q)
				return due
			}
		}
		c := q.take(now, most)
		if c == nil {
			q.alarm.set(now, window.Again, q)
			return due
		}
		due = append(due, c)
	}
	q.alarm.set(now, 0, q)
	return due
}

func (q *queue) sendDelay() time.Duration {
	calls := q.window.Calls()
	if !q.to.relayed {
		return Load{Full: q.batched || q.bytes >= fullBytes, Width: q.width, Calls: calls, Unanswered: q.callParts + q.waiting.Len()}.SendDelay()
	}
	load := Load{Full: q.bytes >= maxSharedBytes, Width: 1, Calls: calls, Unanswered: calls + 1}
	if q.batched && !load.Full {
		return streamGather
	}
	return min(load.SendDelay(), maxRelayDelay)
}

// ring implements ringer.
func (q *queue) ring() {
	q.mu.Lock()
	q.alarm.rung()
	q.unlockAndSend()
}

// unlockAndSend releases q.mu, and starts the calls that are due.
func (q *queue) unlockAndSend() {
	due := q.takeDue(time.Now())
	q.mu.Unlock()
	for _, c := range due {
		go c.run()
	}
}

// take makes a call of the next waiting part, and of the small ones that can go with it. It returns nil if none may go.
// A large part goes alone: a server that slows it down then keeps nobody else waiting.
func (q *queue) take(now time.Time, mostBytes int) *call {
	c := newCall(q, min(q.waiting.Len(), maxPassedOver))
	var stamped stampedColumns
	several, passed := q.waiting.Len() > 1, 0
	for place := range q.waiting.Next(now, &q.window) {
		if p := place.Value; len(c.parts) > 0 && !p.mayJoin(c, now) || several && p.bytes < fullBytes && !stamped.addAll(p.stamped) {
			passed++
		} else {
			q.waiting.Remove(place)
			c.parts = append(c.parts, p)
			c.bytes += p.bytes
			p.call = c
		}
		if passed == maxPassedOver || c.isFull(mostBytes) {
			break
		}
	}
	if len(c.parts) == 0 {
		return nil
	}
	// A write that was given up unheard may have been queued behind a later one, and must not undo it.
	slices.SortStableFunc(c.parts, func(a, b *part) int { return a.write.caller.firstAsked().Compare(b.write.caller.firstAsked()) })
	c.room.Call, c.room.parts = q.window.Begin(now, c.bytes), len(c.parts)
	if q.to.relayed {
		c.room.sending = q.client.relays.uplink.begin(now, c.bytes)
	}
	q.bytes -= c.bytes
	q.callParts += len(c.parts)
	return c
}

func (p *part) goesAlone() bool { return p.bytes >= fullBytes || p.write.caller.isAlone() }

// mayJoin keeps apart writes that have much more time than each other, since a direct attempt runs out at the first deadline of its parts.
func (p *part) mayJoin(c *call, now time.Time) bool {
	own, first := p.timeLeft(now), c.parts[0].timeLeft(now)
	return !p.goesAlone() && (c.queue.to.relayed || max(own, first) <= 2*min(own, first))
}

// timeLeft is at most ampleTime.
func (p *part) timeLeft(now time.Time) time.Duration {
	if p.place.Deadline.IsZero() {
		return ampleTime
	}
	return min(p.place.Deadline.Sub(now), ampleTime)
}

func (c *call) isFull(mostBytes int) bool {
	return len(c.parts) > 0 && (c.parts[0].goesAlone() || c.bytes >= mostBytes || len(c.parts) == wire.MaxShares)
}

// room is a call's share of its queue's window.
type room struct {
	window.Call
	sending  sending // If it is to a relay.
	parts    int
	answered bool        // Guarded by queue.mu.
	paced    atomic.Bool // It was refused, and the window makes its parts wait as the server has asked.
}

// answered tells the window of a call's first answer, or of its error, which must not be due to the call's context.
// If to wait is hopeless, the waiting parts go back to be routed again: were they sent there too, their outcome might be unknown.
func (q *queue) answered(c *call, err error) {
	q.mu.Lock()
	q.window.Open++
	q.leave(c, err)
}

// ended counts the end of a call, which is also its answer unless it has had one.
func (q *queue) ended(c *call, err error) {
	if q.mu.Lock(); !c.room.answered {
		q.leave(c, err)
		return
	}
	q.window.Open--
	q.unlockAndSend()
}

// leave releases q.mu.
func (q *queue) leave(c *call, err error) {
	outcome, comeBack := outcomeOf(err)
	c.room.answered = true
	c.room.paced.Store(outcome == window.Refused)
	q.callParts -= c.room.parts
	if q.to.relayed {
		q.client.relays.uplink.end(time.Now(), c.room.sending, outcome)
	}
	var unsent []*part
	if q.window.End(time.Now(), c.room.Call, outcome, comeBack) {
		unsent, q.bytes = q.waiting.Drain(), 0
	}
	q.unlockAndSend()
	if len(unsent) > 0 && outcome == window.Silent {
		err = errs.New(errs.Unreachable, "not sent, because another call failed: %v", err)
	} else if len(unsent) > 0 {
		err = errs.New(errs.Busy, "not sent, because another call was refused: %v", err)
	}
	for _, p := range unsent {
		p.finish(nil, err)
	}
}

// favour lets a part go first, if it is waiting.
func (q *queue) favour(p *part) {
	q.mu.Lock()
	q.waiting.Favour(&p.place, time.Now(), &q.window)
	q.unlockAndSend()
}

// withdraw has a part returned soon, because its write's context has ended for that reason.
func (q *queue) withdraw(p *part, reason error) {
	q.mu.Lock()
	c, waiting := p.call, q.waiting.Leave(&p.place, time.Now(), &q.window)
	if waiting {
		q.bytes -= p.bytes
	}
	q.unlockAndSend()
	if waiting {
		p.finish(nil, errs.New(errs.Unreachable, "not sent to %s: %w", p.server.Addr, reason))
	} else if c != nil {
		c.abandon(p, reason)
	}
}
