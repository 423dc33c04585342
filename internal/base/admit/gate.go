package admit

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/workclass"
)

// Gate admits the requests of one process. It is safe for concurrent use, and has no goroutine. The nil Gate admits everything.
type Gate struct {
	// Burden, if it is set, is called by each request once it has a core. The simulation, whose CPU takes no time, sleeps in it.
	Burden func(_ Flow, makesWay bool)

	scheduler *workclass.Scheduler
	began     time.Time

	mu      sync.Mutex // Guards the fields below, and the requests of tickets.
	queue   *queue
	timer   *time.Timer
	due     time.Duration // When the timer goes off, or zero.
	freed   time.Duration // When a core was last given up.
	yielded time.Duration // When a request last let others arrive: see Ticket.await.
	counts  [classes]Counts
}

// Counts is what has become of the requests of a class.
type Counts struct {
	Class             Class
	Admitted, Refused int64
	Queued            time.Duration // Summed over those that were admitted.
	Waiting           int           // Just now.
}

// NewGate returns a gate for so many cores. The scheduler, which may be nil, says how much of them the others leave to the background.
func NewGate(cores int, scheduler *workclass.Scheduler) *Gate {
	return &Gate{scheduler: scheduler, began: time.Now(), queue: newQueue(cores, scheduler.Book)}
}

func (g *Gate) now() time.Duration { return time.Since(g.began) }

// Counts returns those of each class.
func (g *Gate) Counts() []Counts {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	counts := g.counts
	for class := range classes {
		counts[class].Class = class
	}
	for _, f := range g.queue.backlog {
		counts[f.Class].Waiting += f.waiting.Len()
	}
	return counts[:]
}

// GiveWay lets requests go first, if the process may have no core to take them. A loop that has no ticket calls it
// every few hundred microseconds, with no mutex held.
func (g *Gate) GiveWay() {
	if g == nil {
		return
	}
	g.mu.Lock()
	tight := g.queue.tight(1)
	if g.mu.Unlock(); tight {
		g.scheduler.Poll()
	} else {
		g.scheduler.GiveWay()
	}
}

// Ticket is a request that has been admitted. The nil Ticket holds nothing, and never waits.
type Ticket struct {
	gate    *Gate
	request request
	came    time.Duration
	crowded bool
	decided chan struct{} // Made when it first waits.
}

// Enter waits for a core. Its only error is errs.Busy, with a time to come back. The ticket must Leave.
func (g *Gate) Enter(ctx context.Context, flow Flow) (*Ticket, error) {
	return g.enter(ctx, flow, false)
}

// EnterAhead is Enter for a request that others wait for, such as one that has a place in a row's queue. It goes to the front of its own flow.
func (g *Gate) EnterAhead(ctx context.Context, flow Flow) (*Ticket, error) {
	return g.enter(ctx, flow, true)
}

func (g *Gate) enter(ctx context.Context, flow Flow, ahead bool) (*Ticket, error) {
	if g == nil {
		return nil, nil
	}
	t := &Ticket{gate: g, request: request{Flow: flow, ahead: ahead, deadline: never}}
	if t.request.ticket = t; ctx.Err() != nil {
		t.request.deadline = 0
	} else if deadline, ok := ctx.Deadline(); ok {
		t.request.deadline = deadline.Sub(g.began)
	}
	g.mu.Lock()
	t.came = g.now()
	if t.await(ctx, t.came) {
		if g.Burden != nil {
			g.Burden(flow, t.request.yielding)
		}
		return t, nil
	}
	return nil, Refusal(errs.OfTable, t.request.comeBack, "the server is overloaded: slow down, or add servers")
}

// Refusal is that of any limit which may have room again after some time. It spreads a crowd's returns.
func Refusal(scope errs.Scope, wait time.Duration, message string) *errs.Error {
	wait = min(max(wait, Limit/2), maxComeBack)
	return &errs.Error{Kind: errs.Busy, Message: message, Scope: scope, RetryAfter: wait/2 + rand.N(wait/2)}
}

// await asks for a core, and reports whether it got one. It needs g.mu, and releases it.
func (t *Ticket) await(ctx context.Context, now time.Duration) bool {
	g, r := t.gate, &t.request
	begun := r.begun
	r.resumed = never
	if g.queue.arrive(r, now); r.state == waiting {
		if t.decided == nil {
			t.decided = make(chan struct{}, 1)
		}
		g.dispatch(now)
		g.mu.Unlock()
		select {
		case <-t.decided:
		case <-ctx.Done():
		}
		g.mu.Lock()
		if now = g.now(); r.state == waiting {
			g.queue.pause(r, now)
		} else if len(t.decided) > 0 {
			<-t.decided
		}
	}
	admitted := r.state == running || r.state == lapsed
	if counts := &g.counts[r.Class]; !begun && admitted {
		t.crowded = r.flow.underWay > few && !r.ahead
		counts.Admitted++
		counts.Queued += now - t.came
	} else if !begun {
		counts.Refused++
	}
	// Go runs each goroutine to its end, so a backlog would stand in its own queues, unseen. While requests follow
	// closely on each other, one now and then lets all others run first. They find the cores taken, and line up here.
	// Once they do, messages that have come go first too, or the log and other flows' requests would wait for the whole line.
	busy := admitted && g.queue.tight(0) && now-g.freed < stint && now-g.yielded > stint/time.Duration(g.queue.cores)
	if busy {
		g.yielded = now
	} else {
		r.resumed = now
	}
	yielding, backlogged := r.yielding, r.flow.waiting.Len() > 0
	g.mu.Unlock()
	if busy {
		t.letOthersArrive(backlogged)
	}
	if yielding {
		g.scheduler.NoteWork()
	}
	return admitted
}

func (t *Ticket) letOthersArrive(byMessagesToo bool) {
	g := t.gate
	if byMessagesToo {
		g.scheduler.Poll()
	} else {
		runtime.Gosched()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	t.request.resumed = g.now()
}

// dispatch needs g.mu.
func (g *Gate) dispatch(now time.Duration) {
	for r := g.queue.next(now); r != nil; r = g.queue.next(now) {
		r.ticket.decided <- struct{}{}
	}
	due := g.queue.due(now)
	if g.queue.waiting == 0 || g.due != 0 && g.due <= due {
		return
	}
	if g.due = due; g.timer != nil {
		g.timer.Reset(due - now)
		return
	}
	g.timer = time.AfterFunc(due-now, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.due = 0
		g.dispatch(g.now())
	})
}

// release gives up the core, if the ticket has one, and then calls f with g.mu.
func (t *Ticket) release(f func(q *queue, now time.Duration)) {
	if t == nil {
		return
	}
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.now()
	if state := t.request.state; state == running || state == lapsed {
		g.queue.pause(&t.request, now)
		g.freed = now
	}
	f(g.queue, now)
	g.dispatch(now)
}

// Pause gives up the core, before a wait. Any goroutine may call it, at any time.
func (t *Ticket) Pause() { t.release(func(*queue, time.Duration) {}) }

// Logged is Pause for a write that has put so many bytes of cells into the log. They count against the log until Leave.
func (t *Ticket) Logged(bytes int) {
	t.release(func(q *queue, now time.Duration) { q.logged(&t.request, int64(bytes), now) })
}

// Leave ends the request. It may be called again.
func (t *Ticket) Leave() {
	var interactive bool
	t.release(func(q *queue, now time.Duration) {
		r := &t.request
		q.log.remove(&r.entry, now)
		r.countIn(nil)
		interactive = !r.yielding && !r.Background && r.Class != Forward // Its owner will tell.
	})
	if interactive {
		t.gate.scheduler.NoteInteractive()
	}
}

// Yield waits for a core, or until ctx ends, if the request has paused or has had its stint. It returns how long that took.
// Long work calls it every few hundred microseconds, from one goroutine, with no mutex held.
func (t *Ticket) Yield(ctx context.Context) (waited time.Duration) {
	if t == nil {
		return 0
	}
	g, r := t.gate, &t.request
	g.mu.Lock()
	now := g.now()
	if (r.state == running || r.state == lapsed) && now-r.resumed < stint {
		g.mu.Unlock()
		return 0
	}
	g.queue.pause(r, now)
	g.freed = now
	t.await(ctx, now)
	return g.now() - now
}

// Demote moves the request to the background, from its next stint on.
func (t *Ticket) Demote() {
	if t != nil {
		t.gate.mu.Lock()
		defer t.gate.mu.Unlock()
		t.request.Background, t.request.ahead = true, false
	}
}

// InCrowd reports whether many of the request's flow were under way when it was admitted. Room that all flows share keeps a reserve for the others.
func (t *Ticket) InCrowd() bool { return t == nil || t.crowded }

// InBackground reports whether the request is. Only the goroutine that may Demote it can ask.
func (t *Ticket) InBackground() bool { return t != nil && t.request.Background }

// Patience returns how much longer the request may wait, for anything but its own work and the log.
func (t *Ticket) Patience() time.Duration {
	if t == nil {
		return Patience
	}
	return max(t.came+Patience-t.gate.now(), 0)
}

type (
	ticketKey     struct{}
	backgroundKey struct{}
)

// With returns the context of a request that has a ticket.
func With(ctx context.Context, t *Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// Of returns the ticket of a request, or nil.
func Of(ctx context.Context) *Ticket {
	t, _ := ctx.Value(ticketKey{}).(*Ticket)
	return t
}

// Background returns a context whose calls ask servers for no more than others leave.
func Background(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// IsBackground reports whether a context comes from Background.
func IsBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }
