package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
)

// Small writes get no goroutine, context or ping of their own. They join the gateway's one queue, and leave it together as a
// round, which takes one ping for each connection. The calls of a round that one server owns are then merged, and sent in one attempt.
//
// That is only a short cut. A call that meets anything unusual, such as a lack of room, a cancellation or any refusal, is
// served alone from the start, like a large one. So none waits for another's tablet to move or recover.
const (
	// A round begins at once if under promptCalls are being written, so a few writers never wait. Otherwise it
	// waits for the next beat, or until it is as large as those: callers who await each answer have then all come back.
	promptCalls = 8
	// A busy log sends single rows at multiples of gatherBeat. Rounds begin gatherLead earlier, and so mostly wait here instead of there.
	gatherBeat = 3 * time.Millisecond
	gatherLead = 1500 * time.Microsecond
	// One sync of a log answers nearly all the calls at once. So what counts is the most that were being written within peakLife.
	peakLife = 20 * time.Millisecond
	// maxRoundBytes keeps a merged write too small to need room at its server.
	maxRoundBytes = 2 * smallBytes
	// maxHeldHeaderBytes bounds a call that is held, uncounted, until its request comes.
	maxHeldHeaderBytes = 1 << 10
	// maxSilentCalls may be held though nothing but their headers has come. Clients often send the request a moment later.
	maxSilentCalls = 2 * grpcconn.MaxRefusals
	// The calls of a round share the first of their deadlines. That may cost one a sixteenth of its time, but no more than maxLostTime.
	lostTimeShare = 16
	maxLostTime   = 50 * time.Millisecond
)

// SmallWrite is a call that may be merged with others.
type SmallWrite struct {
	Method  string
	Request []byte // Encoded, and not checked in any way.
}

// MergedWrite is some small writes that go to one server.
type MergedWrite interface {
	// Members returns their indexes in the round, rising.
	Members() []int
	// Repeatable reports whether stock clients send them again after a failure. That holds for all of them, or for none.
	Repeatable() bool
	// Write makes one attempt. It returns nil, or a slot for each member.
	Write(ctx context.Context) []error
	// Answer returns what a member's caller is told of an outcome: a message, or else an error.
	Answer(method string, outcome error) ([]byte, error)
	// Free is the last that is called.
	Free()
}

// Merge sorts a round of writes for one client. Those that it leaves out are served alone. It must not wait.
type Merge func(*client.Client, []SmallWrite) []MergedWrite

// MergeCalls has the small calls of some registered methods merged. It is called before Serve.
func (s *Server) MergeCalls(merge Merge, methods ...string) {
	s.merge = merge
	for _, name := range methods {
		s.methods[name].merged = true
	}
}

// bulkQueue has the small writes of all connections that wait for a round.
type bulkQueue struct {
	mu      sync.Mutex // Guards the fields below, and each connection's batch.
	batches []*batch
	waiting int         // The calls of those.
	writing int         // The calls of the rounds that have begun, until they are answered or served alone.
	timer   *time.Timer // Nil until it is needed.
	timed   bool
	peak    int       // The most that writing has lately been,
	peakAt  time.Time // and when.
}

// batch is small writes of one connection, with one token and about the same deadline.
type batch struct {
	holder
	calls    []arrival
	writes   []SmallWrite
	bytes    int
	due      deadlines
	answered <-chan struct{} // Its round's ping.
}

// deadlines are those that would suit some calls. The last is when the first of them runs out of time.
type deadlines struct{ first, last time.Time }

// narrow leaves those that suit other calls too. If none do, it changes nothing and reports false.
func (d *deadlines) narrow(other deadlines) bool {
	if other.first.After(d.last) || other.last.Before(d.first) {
		return false
	}
	if d.last = pulse.Earlier(d.last, other.last); other.first.After(d.first) {
		d.first = other.first
	}
	return true
}

// deadlines returns those for a wait that is no longer than limit.
func (a *arrival) deadlines(limit time.Duration) deadlines {
	timeout := limit
	if a.Timeout > 0 {
		timeout = max(timeoutOf(a.Since.Add(a.Timeout).Sub(a.Came), limit), 0)
	}
	return deadlines{a.Came.Add(timeout - min(timeout/lostTimeShare, maxLostTime)), a.Came.Add(timeout)}
}

func (b *batch) token() string { return b.calls[0].Authorization }

// hold keeps a call until the reader has caught up, since it may turn out to be a small write, or to have been cancelled.
func (c *connection) hold(a arrival) bool {
	if c.meter.Metering() { // The reader goes on only once this call is answered.
		return false
	}
	// A connection's calls mostly have the same long headers, of which one copy is held.
	if a.Size() > maxHeldHeaderBytes {
		if c.heldBytes += a.Share(&c.heldHeader); c.heldBytes > 2*grpcconn.MaxHeaderBytes {
			c.CaughtUp()
			c.heldBytes = a.Size()
		}
		c.heldHeader = a.Header
	}
	c.held = append(c.held, a)
	return true
}

// CaughtUp implements grpcconn.Handler.
func (c *connection) CaughtUp() {
	if len(c.held) == 0 {
		return
	}
	silent, rest := 0, c.resting.length
	c.heldBytes, c.heldHeader = 0, grpcconn.Header{}
	c.held = slices.DeleteFunc(c.held, func(a arrival) bool {
		if c.resting.length = 0; c.shed(&a) {
			return true
		}
		mayAsk := a.isRead() && c.kinds.Load() != nil
		if !a.method.merged && !mayAsk || !a.Plain() || !c.caller.Known.Load() || a.Size() > maxHeldHeaderBytes {
			c.serveAlone(a)
			return true
		}
		request, isSilent := a.Whole()
		if isSilent && silent < maxSilentCalls {
			silent, c.resting.length = silent+1, rest
			return false
		}
		switch {
		case request == nil || len(request) > smallBytes || a.Cancelled():
		case mayAsk:
			if c.ask(a, request) {
				return true
			}
		case a.isBatch() && rowcodec.Head(request).HasSeveralEntries():
		case c.enqueue(a, request):
			return true
		}
		c.serveAlone(a)
		return true
	})
	if cap(c.held) > 4*maxSilentCalls {
		c.held = slices.Clone(c.held)
	}
	c.server.finished(0)
}

// enqueue reports false if the call would have to wait for a place.
func (c *connection) enqueue(a arrival, request []byte) bool {
	q, due := &c.server.bulk, a.deadlines(maxWriteWait)
	q.mu.Lock()
	defer q.mu.Unlock()
	b := c.batch
	if b == nil || b.bytes >= maxRoundBytes || b.token() != a.Authorization || !b.due.narrow(due) {
		b = &batch{due: due}
		b.join(c)
	}
	if !c.server.calls.TryTake(&b.caller, 1) {
		if b != c.batch {
			b.leave()
		}
		return false
	}
	if b != c.batch {
		c.batch, q.batches = b, append(q.batches, b)
	}
	b.calls, b.writes = append(b.calls, a), append(b.writes, SmallWrite{a.Method, request})
	b.bytes += len(request)
	q.waiting++
	c.resting.queued(a.Came, q.peak >= crowdCalls && q.gathers(a.Came))
	return true
}

// gathers reports whether the waiting calls should wait for more. It needs mu.
func (q *bulkQueue) gathers(now time.Time) bool {
	busy := q.writing
	if now.Sub(q.peakAt) <= peakLife {
		busy = q.peak
	}
	return busy >= promptCalls && q.waiting < busy
}

// finished is told of calls that are no longer being written in bulk, and begins the next rounds if they are due.
func (s *Server) finished(calls int) {
	q := &s.bulk
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.writing -= calls; q.waiting == 0 {
		return
	}
	if now := time.Now(); !q.gathers(now) {
		s.beginRounds(now)
	} else if !q.timed {
		ahead := now.Add(gatherLead)
		wait := gatherBeat - ahead.Sub(ahead.Truncate(gatherBeat))
		if q.timed = true; q.timer == nil {
			q.timer = time.AfterFunc(wait, s.flushQueue)
		} else {
			q.timer.Reset(wait)
		}
	}
}

// flushQueue begins rounds for all the waiting calls.
func (s *Server) flushQueue() {
	s.bulk.mu.Lock()
	defer s.bulk.mu.Unlock()
	s.beginRounds(time.Now())
}

// beginRounds needs the queue's lock. A connection empties the queue before it ends, so the server has not stopped if there are any.
func (s *Server) beginRounds(now time.Time) {
	q := &s.bulk
	if q.timed {
		q.timer.Stop()
	}
	if q.writing += q.waiting; q.writing >= q.peak || now.Sub(q.peakAt) > peakLife {
		q.peak, q.peakAt = q.writing, now
	}
	for _, b := range q.batches {
		b.connection.batch = nil
	}
	for _, r := range s.roundsOf(q.batches) {
		s.spawn(r.run)
	}
	q.batches, q.waiting, q.timed = nil, 0, false
}
