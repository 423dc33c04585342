// Package admit decides which of its callers' requests a process works on, and in which order.
//
// Only as many requests run as there are cores. The others wait, undecoded, in a queue for each Flow, and a core
// that comes free goes to the flow that has had the least time. A queue takes what it can serve within Limit, at
// the pace at which it has been moving. The rest is refused, with a time to come back.
//
// Nothing is estimated from a request's size. The pace of a queue is measured, so it allows for whatever holds
// the queue up: dear requests, other flows, a slow log, or other programs on the machine.
//
//	queue.go  the decisions: events and the time go in, and verdicts come out
//	flood.go  which writes make way for other tables
//	log.go    how much may wait for the log
//	gate.go   the same for goroutines
package admit

import (
	"container/list"
	"math"
	"slices"
	"time"
)

const (
	// Limit is how much work a queue holds.
	Limit = 100 * time.Millisecond
	// Patience is how long a request may wait at a server in all: for a core, a place, a row's lock or room.
	// It is well within the terms of a write.
	Patience = 4 * Limit
	// maxQueued is the part of that for a core. It ends a burst that came before the pace was known.
	maxQueued = Limit * 5 / 2
	// maxComeBack keeps callers from staying away for long. A batch waits for the last of its servers.
	maxComeBack = maxQueued
	// stint is how long a request keeps a core that others want, if it can yield.
	stint = 500 * time.Microsecond
	// lapse is when its core is given to another all the same. So a wait that nobody has told of holds nothing up for long.
	lapse = 10 * time.Millisecond
	never = time.Duration(math.MaxInt64)

	// The background is owed one part in backgroundShare of the cores, however many others want them,
	// and a turn after maxUnowed, which is less than maxQueued.
	backgroundShare, maxUnowed = 32, 2 * Limit
	// few is how many requests of a flow may be under way before it counts as a crowd.
	few = 16
	// unknownWork is how many cores even a small server may have on packing, flushes and merges.
	unknownWork = 4
	// maxWaiting bounds one queue, and maxWaitingInAll those that have more than one request.
	maxWaiting, maxWaitingInAll = 2048, 4096
)

// Class is a kind of work. Each has its own queues, so a table's readers do not wait behind its writers.
type Class uint8

// The classes.
const (
	Read    Class = iota
	Write         // It also waits while the log is behind.
	Forward       // A gateway's or a relay's work, for some owner.
	classes
)

func (c Class) String() string { return [...]string{"read", "write", "forward"}[c] }

// Flow is the requests that share a queue.
type Flow struct {
	Token      string
	Table      uint64
	Class      Class
	Background bool // It gets what the others leave.
}

// flow is the state of a Flow. Like all times here, its times are since the queue was made.
type flow struct {
	Flow
	waiting  list.List     // Of *request.
	used     time.Duration // Of the cores, on the scale of queue.clock.
	underWay int           // Its requests that have had a core, and have not left.

	arrived, written float64 // Its requests and their bytes, lately: see review.
	floods           bool

	// Since its queue was last empty, it has served so many requests in so much time. Both fade.
	since, moved time.Duration
	served, took float64
	comeBack     time.Duration // When all that were refused could have been served.
}

// interval returns the time between two requests that leave the queue, or zero if that is not known yet.
func (f *flow) interval(now time.Duration) time.Duration {
	if f.waiting.Len() == 0 || now-f.since < Limit/4 {
		return 0
	}
	return time.Duration((f.took + float64(now-f.moved)) / (f.served + 1))
}

// makesWay reports whether the flow gets only what others leave.
func (f *flow) makesWay() bool { return f.Background || f.floods }

func (f *flow) first() *request { return f.waiting.Front().Value.(*request) }

type state uint8

const (
	paused state = iota // It has no core, and wants none.
	waiting
	running
	lapsed // It may be running, but its core has gone to another.
	refused
)

// request is one that has arrived.
type request struct {
	Flow
	ahead    bool          // It goes to the front of its queue.
	deadline time.Duration // For its first core.
	ticket   *Ticket

	state    state
	begun    bool // It has had a core, and can no longer be refused.
	yielding bool // It has its core only because others leave it.
	since    time.Duration
	resumed  time.Duration // When its goroutine went on, or never. On full cores that can be many stints later than since.
	flow     *flow
	counted  *flow // In whose underWay it is, or nil.
	place    *list.Element
	comeBack time.Duration // From its refusal.
	entry    logEntry
}

// queue makes the decisions. It has no clock, lock or goroutine. After each event, call next until it returns nil.
type queue struct {
	cores int
	// rest is told what work in the background has cost, and returns how long such work must now stand still.
	rest func(cost time.Duration) time.Duration

	flows    map[Flow]*flow
	reviewed time.Duration
	backlog  []*flow // Those that have waiting requests.
	waiting  int
	running  []*request
	lapsed   int
	clock    time.Duration // The use of the flow that was served last.
	log      logRoom

	restUntil, floodsRestUntil time.Duration
	owedAt                     time.Duration // When the background will have had no more than its share.
	foregroundUntil            time.Duration // A little after the last request that does not make way.
}

func newQueue(cores int, rest func(time.Duration) time.Duration) *queue {
	return &queue{cores: cores, rest: rest, flows: map[Flow]*flow{}}
}

func (q *queue) flowOf(key Flow, now time.Duration) *flow {
	if now-q.reviewed >= reviewEvery {
		q.review(now)
	}
	f := q.flows[key]
	if f == nil {
		f = &flow{Flow: key}
		q.flows[key] = f
	}
	f.arrived++
	return f
}

// arrive asks for a core, for the first time or again. It leaves the request running, waiting or refused.
func (q *queue) arrive(r *request, now time.Duration) {
	f := q.flowOf(r.Flow, now)
	r.flow, r.since = f, now
	if !f.makesWay() {
		q.foregroundUntil = now + reviewEvery
	}
	n := f.waiting.Len()
	if n == 0 {
		f.used = max(f.used, q.clock-lapse) // It saves up only enough to go first.
		if q.waiting == 0 && len(q.running) < q.cores && q.mayRun(r, now) {
			q.run(r, now)
			return
		}
		f.since, f.moved, f.served, f.took = now, now, 0, 0
		q.backlog = append(q.backlog, f)
	} else if wait := time.Duration(n) * f.interval(now); !r.begun &&
		(n >= maxWaiting || q.waiting >= maxWaitingInAll || !r.ahead && wait > min(Limit, r.deadline-now)) {
		q.refuse(r, now)
		return
	}
	// Long reads take turns. Otherwise what has begun is finished first.
	if r.state = waiting; r.ahead || r.begun && !r.Background {
		r.place = f.waiting.PushFront(r)
	} else {
		r.place = f.waiting.PushBack(r)
	}
	q.waiting++
}

// refuse tells each of a crowd a later time than the one before, so that they come back as fast as they can be served.
func (q *queue) refuse(r *request, now time.Duration) {
	f := r.flow
	f.comeBack = min(max(f.comeBack, now+Limit/2)+f.interval(now), now+maxComeBack)
	r.state, r.comeBack = refused, f.comeBack-now
}

// tight reports whether all cores may be taken, by the running requests, so many others, and work of which the queue knows nothing.
// Otherwise some core is looking for work, and to yield would only wake a thread.
func (q *queue) tight(others int) bool {
	return q.cores-len(q.running)-others <= max(q.cores/2, unknownWork)
}

func (q *queue) mayRun(r *request, now time.Duration) bool {
	if r.Class == Write && !r.begun && q.log.full(now) {
		return false
	}
	if !r.flow.makesWay() {
		return true
	}
	yielding := 0
	for _, other := range q.running {
		if other.yielding {
			yielding++
		}
	}
	rested := r.Background && now >= q.restUntil || !r.Background && now >= q.floodsRestUntil
	return rested && (yielding < max(q.cores-1, 1) || now >= q.foregroundUntil)
}

func (r *request) countIn(f *flow) {
	if r.counted != nil {
		r.counted.underWay--
	}
	if r.counted = f; f != nil {
		f.underWay++
	}
}

func (q *queue) run(r *request, now time.Duration) {
	r.countIn(r.flow)
	r.state, r.begun, r.yielding, r.since = running, true, r.flow.makesWay(), now
	q.running, q.clock = append(q.running, r), max(q.clock, r.flow.used)
}

// pause takes a request's core, or its place in a queue.
func (q *queue) pause(r *request, now time.Duration) {
	switch f := r.flow; r.state {
	case waiting:
		f.waiting.Remove(r.place)
		if q.waiting--; f.waiting.Len() == 0 {
			q.backlog = slices.DeleteFunc(q.backlog, func(other *flow) bool { return other == f })
		}
	case running:
		q.running = slices.DeleteFunc(q.running, func(other *request) bool { return other == r })
		q.charge(r, min(now-r.since, q.lapsesAfter()), now)
	case lapsed:
		q.lapsed--
		q.charge(r, min(now-r.since, Limit), now) // Any more is likely to be a stall.
	case paused, refused:
	}
	r.state = paused
}

func (q *queue) charge(r *request, cost, now time.Duration) {
	if r.flow.Background {
		worked := min(cost, max(now-r.resumed, 0))
		q.restUntil = now + q.rest(worked)
		q.owedAt = min(max(q.owedAt, now-worked)+worked*backgroundShare/time.Duration(q.cores), now+maxUnowed)
	}
	r.flow.used += cost
}

// lapsesAfter grows while lapsed requests pile up. They may be slow because the process is short of cores, and more would make that worse.
func (q *queue) lapsesAfter() time.Duration {
	return min(lapse*time.Duration(1+q.lapsed/q.cores), Limit)
}

// goesBefore puts the background last, unless it is owed a turn.
func (q *queue) goesBefore(f, other *flow, now time.Duration) bool {
	if f.Background != other.Background {
		return f.Background == (now >= q.owedAt)
	}
	return f.used < other.used
}

// next returns a request that has waited and is now running or refused, or nil if there is none.
func (q *queue) next(now time.Duration) *request {
	if q.waiting == 0 {
		return nil
	}
	for len(q.running) > 0 && now-q.running[0].since >= q.lapsesAfter() {
		r := q.running[0]
		q.pause(r, now)
		r.state, r.since = lapsed, now
		q.lapsed++
	}
	var best *flow
	for _, f := range q.backlog {
		if r := f.first(); !r.begun && now >= min(r.deadline, r.since+maxQueued) {
			q.pause(r, now)
			q.refuse(r, now)
			return r
		} else if len(q.running) < q.cores && (best == nil || q.goesBefore(f, best, now)) && q.mayRun(r, now) {
			best = f
		}
	}
	if best == nil {
		return nil
	}
	r, gap := best.first(), float64(min(now-best.moved, Limit))
	fade := 1 - gap/float64(2*Limit)
	best.served, best.took, best.moved = best.served*fade+1, best.took*fade+gap, now
	best.used = max(best.used, q.clock-lapse) // It earns nothing by resting.
	q.pause(r, now)
	q.run(r, now)
	return r
}

// due returns when next must be called even if nothing happens. That holds only while requests wait.
func (q *queue) due(now time.Duration) time.Duration {
	due := now + lapse
	for _, rested := range []time.Duration{q.restUntil, q.floodsRestUntil} {
		if now < rested {
			due = min(due, rested)
		}
	}
	return due
}
