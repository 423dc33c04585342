package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
)

// Small writes get no goroutine, context or ping of their own. They join their connection's queue, and leave it together as a
// round, which takes one ping. The calls of a round that one server owns are then merged, and sent in one attempt.
//
// That is only a short cut. A call that meets anything unusual, such as a lack of room, a cancellation or any refusal, is
// served alone from the start, like a large one. So none waits for another's tablet to move or recover.
const (
	// A round begins at once if under promptCalls are being written, so a caller with a few writers never waits. Otherwise it
	// waits until it is half as large as those, but no longer than maxGatherTime.
	promptCalls   = 8
	maxGatherTime = 1500 * time.Microsecond
	// One sync of a log answers nearly all the calls at once. So what counts is the most that were being written within peakLife.
	peakLife = 20 * time.Millisecond
	// maxRoundBytes keeps a merged write too small to need room at its server.
	maxRoundBytes = 2 * smallBytes
	// maxHeldHeaderBytes bounds a call that is held, uncounted, until its request comes.
	maxHeldHeaderBytes = 1 << 10
	// The calls of a round share the first of their deadlines. That may cost one a sixteenth of its time, but no more than maxLostTime.
	lostTimeShare = 16
	maxLostTime   = 50 * time.Millisecond
)

var errOneGivenUp = errs.New(errs.Busy, "not sent, because a write that shared its call was given up")

// SmallWrite is a call that may be merged with others.
type SmallWrite struct {
	Method  string
	Request []byte // Encoded, and not checked in any way.
}

// MergedWrite is some small writes that go to one server.
type MergedWrite interface {
	// Members returns their indexes in the round, rising.
	Members() []int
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

type bulkQueue struct {
	held []arrival // Calls that have yet to be looked at, or whose requests have yet to come. Only the reader uses it.

	mu      sync.Mutex  // Guards the fields below.
	next    *round      // The one that calls are joining, or nil.
	writing int         // The calls of the rounds that have begun, until they are answered or served alone.
	timer   *time.Timer // Begins next. Nil until it is needed.
	timed   bool
	peak    int       // The most that writing has lately been,
	peakAt  time.Time // and when.
}

// round is small writes of one connection, with one token and about the same deadline.
type round struct {
	holder
	calls  []arrival
	writes []SmallWrite
	bytes  int
	due    time.Time // When the first of them runs out of Timeout.
	slack  time.Duration

	asked    time.Time
	answered <-chan struct{}
}

// hold keeps a call until the reader has caught up, if it may turn out to be a small write.
func (c *connection) hold(a arrival) bool {
	if !a.method.merged || !a.Plain() || !c.caller.Known.Load() || a.Size() > maxHeldHeaderBytes {
		return false
	}
	c.bulk.held = append(c.bulk.held, a)
	return true
}

// CaughtUp implements grpcconn.Handler.
func (c *connection) CaughtUp() {
	q := &c.bulk
	if len(q.held) == 0 {
		return
	}
	silent := 0
	q.held = slices.DeleteFunc(q.held, func(a arrival) bool {
		request, isSilent := a.Whole()
		if isSilent && silent < maxSilentCalls {
			silent++
			return false
		}
		if request == nil || len(request) > smallBytes || a.Cancelled() || !c.enqueue(a, request) {
			c.serveAlone(a)
		}
		return true
	})
	if cap(q.held) > 4*maxSilentCalls {
		q.held = slices.Clone(q.held)
	}
	q.mu.Lock()
	c.unlockAndBegin(false)
}

// maxSilentCalls may be held though nothing but their headers has come. Clients often send the request a moment later.
const maxSilentCalls = 2 * grpcconn.MaxRefusals

// enqueue reports false if the call would have to wait for a place.
func (c *connection) enqueue(a arrival, request []byte) bool {
	q := &c.bulk
	due := a.read.Add(maxWriteWait)
	if a.Timeout > 0 {
		due = a.read.Add(timeoutOf(a.since.Add(a.Timeout).Sub(a.read)))
	}
	q.mu.Lock()
	if r := q.next; r != nil && !r.takes(&a, due) {
		c.unlockAndBegin(true)
		q.mu.Lock()
	}
	defer q.mu.Unlock()
	r := q.next
	if r == nil {
		slack := min(due.Sub(a.read)/lostTimeShare, maxLostTime)
		r = &round{due: due.Add(-slack / 2), slack: slack}
		r.join(c)
	}
	if !c.server.calls.TryTake(&r.caller, 1) {
		if q.next == nil {
			r.leave()
		}
		return false
	}
	r.calls, r.writes = append(r.calls, a), append(r.writes, SmallWrite{a.Method, request})
	q.next, r.bytes = r, r.bytes+len(request)
	return true
}

func (r *round) takes(a *arrival, due time.Time) bool {
	lost := due.Sub(r.due)
	return lost >= 0 && lost <= r.slack && r.bytes < maxRoundBytes && a.Authorization == r.calls[0].Authorization
}

// gathers reports whether a round should wait for more calls. It needs mu.
func (q *bulkQueue) gathers(r *round) bool {
	busy := q.writing
	if time.Since(q.peakAt) <= peakLife {
		busy = q.peak
	}
	return busy >= promptCalls && 2*len(r.calls) < busy
}

// unlockAndBegin releases the queue's lock, and begins the next round if it is due, or must be now.
func (c *connection) unlockAndBegin(now bool) {
	q := &c.bulk
	r := q.next
	if r == nil || !now && q.gathers(r) {
		if r != nil && !q.timed {
			q.timed = true
			if q.timer == nil {
				q.timer = time.AfterFunc(maxGatherTime, func() { q.mu.Lock(); c.unlockAndBegin(true) })
			}
			q.timer.Reset(maxGatherTime)
		}
		q.mu.Unlock()
		return
	}
	if q.timed {
		q.timer.Stop()
	}
	q.next, q.timed, q.writing = nil, false, q.writing+len(r.calls)
	if at := time.Now(); q.writing >= q.peak || at.Sub(q.peakAt) > peakLife {
		q.peak, q.peakAt = q.writing, at
	}
	c.server.running.Add(1) // The connection may end while the timer is here.
	defer c.server.running.Done()
	q.mu.Unlock()
	r.asked = time.Now()
	r.answered = c.grpc.Ping()
	c.server.spawn(r.run)
}

// finished is told of calls that are no longer being written in bulk.
func (c *connection) finished(calls int) {
	c.bulk.mu.Lock()
	c.bulk.writing -= calls
	c.unlockAndBegin(false)
}

// run decodes the requests while the ping is on its way.
func (r *round) run() {
	from, s := r.connection, r.connection.server
	var writes []MergedWrite
	ctx, cancel := context.WithDeadline(context.Background(), r.due)
	if c, err := s.clientFor(ctx, tokenOf(r.calls[0].Stream)); err == nil {
		writes = s.merge(c, r.writes)
	}
	r.caller.Await(aheadOfPingBytes)
	unanswered := awaitPing(ctx, r.answered)
	r.caller.Arrived()
	cancel()

	merges, merged := make([]merge, len(writes)), make([]bool, len(r.calls))
	for i, w := range writes {
		m := &merges[i]
		m.MergedWrite, m.round = w, r
		m.join(from)
		s.calls.Pass(&r.caller, &m.caller, int64(len(w.Members())))
		for _, member := range w.Members() {
			merged[member] = true
		}
	}
	r.leave()
	for i := 1; i < len(merges); i++ {
		s.spawn(func() { merges[i].run(unanswered) })
	}
	for i, a := range r.calls {
		if !merged[i] {
			from.serveAlone(a)
			from.finished(1)
		}
	}
	if len(merges) > 0 {
		merges[0].run(unanswered)
	}
}

// merge is the calls of a round that are written together.
type merge struct {
	holder
	MergedWrite
	round *round
}

// run writes them and answers, unless it is given the reason why they are not sent.
func (m *merge) run(unsent error) {
	from, members := m.connection, m.Members()
	var outcomes []error
	final := unsent != nil // A refusal is the answer.
	if final {
		outcomes = slices.Repeat([]error{unsent}, len(members))
	} else {
		outcomes, final = m.write()
	}
	var alone []int
	now := time.Now()
	for i, member := range members {
		var outcome error
		if outcomes != nil {
			outcome = outcomes[i]
		}
		if outcome != nil && !final && errs.KindOf(outcome).Refused() {
			alone = append(alone, member)
			continue
		}
		a := &m.round.calls[member]
		message, err := m.Answer(a.Method, outcome)
		if err == nil {
			err = m.send(context.Background(), a.Stream, message)
		}
		a.end(from.server, err, now)
	}
	m.leave()                   // First, or a call that comes again would count twice, and could find the queue for places full.
	from.finished(len(members)) // The next round's ping may share a write with these answers.
	from.grpc.Flush()
	m.Free()
	for _, member := range alone {
		from.serveAlone(m.round.calls[member])
	}
}

// write also reports whether the calls have had all their time, or have had to make way.
func (m *merge) write() (outcomes []error, ended bool) {
	from, r, s := m.connection, m.round, m.connection.server
	first := r.calls[m.Members()[0]].dating
	streams := make(streams, 0, len(m.Members())) // Another's call, which this one shared, may ask after it has been freed.
	for _, member := range m.Members() {
		streams = append(streams, r.calls[member].Stream)
		first.since = earlier(first.since, r.calls[member].since)
		m.requestBytes += len(r.writes[member].Request)
	}
	ctx, release := context.WithDeadline(context.Background(), r.due)
	defer release()
	ctx, stop := m.yielding(ctx)
	defer stop()
	ctx, cancel := s.pulse.permit(ctx, s.Host, first, func() error { return cmp.Or(streams.checkWaiting(), from.checkCaughtUp()) })
	defer cancel()
	outcomes = m.Write(client.WithCaller(ctx, r.asked, func(ctx context.Context) error {
		if err := from.ping(ctx); err != nil {
			return err
		}
		return streams.checkWaiting()
	}))
	return outcomes, ctx.Err() != nil
}

type streams []*grpcconn.Stream

func (s streams) checkWaiting() error {
	if slices.ContainsFunc(s, (*grpcconn.Stream).Cancelled) {
		return errOneGivenUp
	}
	return nil
}
