// Package intake decides when a gateway reads a call, so that one which it cannot answer in time costs next to nothing.
//
// Callers of the Bigtable and HTTP APIs have no window that shrinks, and some never repeat a write. So the gateway keeps
// their line. While a Flow's answers are slower than usual, it has only as many calls under way as it finishes in admit.Limit.
// The others wait, unread. One that would wait for too much of its time is refused at once, with a time to come back.
//
// Calls that fail at their owner are not timed. So one that is stuck holds up nobody else here, and a calm flow has no limit.
// The time that callers take to say that they still wait is measured apart. It only lets more calls be under way,
// unless many fail by it: the gateway may then be too far behind to hear them.
//
//	line.go    the decisions: events and the time go in, and verdicts come out
//	intake.go  the same for goroutines, in front of the process's admit.Gate
package intake

import (
	"container/list"
	"math"
	"time"

	"github.com/terntables/tern/internal/base/admit"
)

const (
	// A call weighs its bytes and what it costs besides.
	writeWeight, readWeight = 16 << 10, 32 << 10
	// leastWeight may always be under way. That much, or fewCalls, are no crowd.
	leastWeight, fewCalls = 1 << 20, 12
	// mostWeight leaves some of a gateway's room for requests to other flows.
	mostWeight = 24 << 20
	// lately is how long a slow answer keeps a flow limited, and how long a call counts that may be long.
	lately = 10 * admit.Limit
	// maxComeBack is the longest pause that stock clients make by themselves.
	maxComeBack = 2 * lately
	// mostUnheard of a flow's calls may fail for want of their callers' word. Beyond that, the gateway may be too busy to read it.
	mostUnheard = 0.25
	// memory is about how many answers make up a mean.
	memory = 8
)

// line is the state of a Flow. It has no clock, lock or goroutine. After each event, call next until it returns nil.
type line struct {
	waiting          list.List // Of *place.
	queued, underWay int64     // Their weights.

	answered       time.Duration // When a call was last timed.
	finished       float64       // The weight of those that have succeeded, as of then. It fades.
	latency, usual time.Duration // Of all, and of those that had no crowd about them.
	awaited        time.Duration // What a call waits for its caller, which is no part of those.
	unheard        float64       // The share of calls that have failed by that.
	slowAt         time.Duration // When a call last showed it to be slow, or zero,
	slowWith       int64         // and what was then under way.
	comeBack       time.Duration // When all that were refused could have been served.
}

// place is one call.
type place struct {
	weight  int64
	element *list.Element // Nil unless it waits.
	began   time.Duration
	gotRoom time.Duration // Zero if it needs none.
	awaited time.Duration // For its caller.
	unheard bool          // Its time ran out first.
	running bool
	alone   bool
	ticket  *Ticket
}

// horizon is how long a call may be under way. It grows with a slow disk or a distant caller, so that those are not taken for overload.
func (l *line) horizon() time.Duration { return admit.Limit + l.usual*3/2 + l.awaited }

// limit is what has been finished within the horizon.
func (l *line) limit(now time.Duration) float64 {
	return max(l.finished*math.Exp(float64(l.answered-now)/float64(l.horizon())), leastWeight)
}

func (l *line) slow() bool { return l.latency > l.usual+admit.Limit/2 || l.unheard > mostUnheard }

// hasRoom lets what is under way double in each horizon after a flow was slow. If all that wait came in at once, it would be slower than before.
func (l *line) hasRoom(now time.Duration) bool {
	if l.slowAt == 0 || now-l.slowAt >= lately+2*l.awaited {
		return true
	}
	limit := min(l.limit(now), mostWeight)
	if !l.slow() { // Those that were under way may be stuck, and so may all if answers have ceased.
		if now-l.answered >= admit.Limit {
			return true
		}
		limit = max(limit, float64(l.slowWith)) * math.Exp2(float64(now-l.slowAt)/float64(l.horizon()))
	}
	return float64(l.underWay) < limit
}

// timeFor returns how long the line takes to let in so much.
func (l *line) timeFor(weight int64, now time.Duration) time.Duration {
	return time.Duration(float64(weight) / l.limit(now) * float64(l.horizon()))
}

// tryBegin reports whether a call need not wait.
func (l *line) tryBegin(p *place, now time.Duration) bool {
	if l.waiting.Len() > 0 || !l.hasRoom(now) {
		return false
	}
	l.begin(p, now)
	return true
}

func (l *line) begin(p *place, now time.Duration) {
	p.began, p.running, p.alone = now, true, !l.crowds(p)
	l.underWay += p.weight
}

// crowds reports whether enough others are under way to hold a call up.
func (l *line) crowds(p *place) bool { return l.underWay >= max(leastWeight, fewCalls*p.weight) }

// join has a call wait.
func (l *line) join(p *place) {
	p.element = l.waiting.PushBack(p)
	l.queued += p.weight
}

// refuse tells each of a crowd a later time than the one before, so that they come back as fast as they can be served.
func (l *line) refuse(weight int64, now time.Duration) (comeBack time.Duration) {
	l.comeBack = min(max(l.comeBack, now+admit.Limit)+l.timeFor(weight, now), now+maxComeBack)
	return l.comeBack - now
}

// next returns a call that has waited and may now begin, or nil.
func (l *line) next(now time.Duration) *place {
	if l.waiting.Len() == 0 || !l.hasRoom(now) {
		return nil
	}
	p := l.waiting.Front().Value.(*place)
	l.leave(p, false, now)
	l.begin(p, now)
	return p
}

// leave ends a call or its wait. It may be called again.
func (l *line) leave(p *place, succeeded bool, now time.Duration) {
	if p.element != nil {
		l.waiting.Remove(p.element)
		p.element, l.queued = nil, l.queued-p.weight
	}
	if !p.running {
		return
	}
	p.running, l.underWay = false, l.underWay-p.weight
	if succeeded && now-p.gotRoom < admit.Limit/2 { // If calls need their room so briefly, those that kept it waiting are stuck.
		p.began = max(p.began, p.gotRoom)
	}
	took := now - p.began - p.awaited
	if !succeeded && !p.unheard && p.awaited <= took/2 {
		return
	}
	before := l.horizon()
	l.finished, l.answered = l.finished*math.Exp(float64(l.answered-now)/float64(before)), now
	l.awaited += (p.awaited - l.awaited) / memory
	if l.unheard -= l.unheard / memory; !succeeded {
		l.unheard += 1.0 / memory
	} else {
		l.finished += float64(p.weight)
		l.latency += (took - l.latency) / memory
		if p.alone && !l.crowds(p) {
			l.usual = max(took, l.usual+(took-l.usual)/memory) // It rises at once, since such calls are few while the flow is limited.
		}
		l.usual = min(l.usual, l.latency)
	}
	if l.slow() {
		l.slowAt, l.slowWith = now, l.underWay
	}
	l.finished *= float64(l.horizon()) / float64(before) // The pace stays as it was.
}
