package intake

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// A call that waits holds its goroutine, and up to unreadBytes of its request. All of them may hold maxHeldBytes.
	unreadBytes, maxHeldBytes = 64 << 10, 80 << 20
	// A flow that has under leastWeight waiting may use this much more, so that one flood does not have all others refused.
	spareHeldBytes = 8 << 20
	// remembered is how long an idle flow is, and how long one counts as having been crowded.
	remembered = 60 * lately
)

// Refusal returns that of a call which is to come back after some time.
func Refusal(comeBack time.Duration) error {
	return &errs.Error{Kind: errs.Busy, Scope: errs.OfTable, RetryAfter: comeBack, Message: "the table is overloaded: slow down, or add servers"}
}

// Flow is the calls that share a line.
type Flow struct {
	token string
	table uint64
	reads bool
}

// FlowOf returns that of a token's reads or writes of a table. The token is anything that tells it from others.
func FlowOf(token string, table []byte, reads bool) Flow {
	return Flow{token, xxhash.Sum64(table), reads}
}

// Call is what is known of one before it is read.
type Call struct {
	Flow
	Table ids.Table // Zero if it is not known yet.
	Bytes int
	// Background says that it gets only the cores that others leave.
	Background bool
	// MayBeLong says that it can take any time by no fault of the cluster's, as a scan can. It then counts only at first.
	MayBeLong bool
	// Repeated says that its caller sends it again after a refusal.
	Repeated bool
	Patience time.Duration // How long it may wait.
	Waits    func()        // Unless it is nil, it is called before the call waits.
}

func (c *Call) weight() int64 {
	if c.reads {
		return readWeight + int64(c.Bytes)
	}
	return writeWeight + int64(c.Bytes)
}

// longestLine is the longest that the call joins. A long line stays long after its cause has gone, so it is only for calls that a refusal would lose.
func (c *Call) longestLine() time.Duration {
	if c.Repeated {
		return c.Patience / 4
	}
	return c.Patience / 4 * 3
}

// Intake is safe for concurrent use.
type Intake struct {
	gate  *admit.Gate
	began time.Time

	mu    sync.Mutex // Guards the fields below, and the places of tickets.
	flows map[Flow]*flow
	swept time.Duration
	held  atomic.Int64 // By the calls that wait. It is read without the lock too.
}

type flow struct {
	line
	seen         time.Duration
	crowdedUntil time.Duration
	timed        bool // A look at its line is scheduled.
}

// New returns the intake of a process, whose gate may be nil.
func New(gate *admit.Gate) *Intake {
	return &Intake{gate: gate, began: time.Now(), flows: map[Flow]*flow{}}
}

// Ticket is a call that has been let in. One goroutine at a time may Work. The nil Ticket holds nothing.
type Ticket struct {
	intake *Intake
	asks   admit.Flow
	flow   *flow
	place  place
	turn   chan struct{} // Made if it waits.
	lapse  *time.Timer   // Nil unless it may be long.
	core   *admit.Ticket

	// These are for its place, which the lapse may read.
	awaited atomic.Int64
	unheard atomic.Bool
}

// Enter returns when a call may be read. Its only error is errs.Busy, with a time to come back. The ticket must Leave.
func (in *Intake) Enter(ctx context.Context, c *Call) (*Ticket, error) {
	t := &Ticket{intake: in, asks: admit.Flow{Token: c.token, Table: uint64(c.Table), Class: admit.Forward, Background: c.Background}}
	t.place = place{weight: c.weight(), ticket: t}
	in.mu.Lock()
	now := time.Since(in.began)
	if t.flow = in.flowOf(c.Flow, now); t.flow.tryBegin(&t.place, now) {
		in.mu.Unlock()
	} else if err := t.await(ctx, c, now); err != nil {
		return nil, err
	}
	if c.MayBeLong {
		t.lapse = time.AfterFunc(lately, func() { t.leaveLine(false) })
	}
	return t, nil
}

func (in *Intake) flowOf(key Flow, now time.Duration) *flow {
	if now-in.swept > lately {
		in.swept = now
		maps.DeleteFunc(in.flows, func(_ Flow, f *flow) bool {
			return f.underWay+f.queued == 0 && (f.answered == 0 || now-f.seen > remembered)
		})
	}
	f := in.flows[key]
	if f == nil {
		f = new(flow)
		in.flows[key] = f
	}
	f.seen = now
	return f
}

// await needs the lock, and releases it.
func (t *Ticket) await(ctx context.Context, c *Call, now time.Duration) error {
	in, f, p := t.intake, t.flow, &t.place
	defer in.mu.Unlock()
	if in.mayWait(f, c, now) {
		t.turn = make(chan struct{})
		f.join(p)
		in.held.Add(c.held())
		defer in.held.Add(-c.held())
		in.dispatch(f, now)
		timeout := time.NewTimer(max(c.Patience-f.horizon(), c.Patience/2))
		defer timeout.Stop()
		in.mu.Unlock()
		if c.Waits != nil {
			c.Waits()
		}
		select {
		case <-t.turn:
		case <-timeout.C:
		case <-ctx.Done():
		}
		in.mu.Lock()
		if now = time.Since(in.began); p.running {
			return nil
		}
		f.leave(p, false, now)
	}
	return Refusal(f.turnAway(c, now))
}

func (c *Call) held() int64 { return writeWeight + int64(min(c.Bytes, unreadBytes)) }

func (in *Intake) mayWait(f *flow, c *Call, now time.Duration) bool {
	room := maxHeldBytes - in.held.Load()
	if f.queued < leastWeight {
		room += spareHeldBytes
	}
	return c.held() <= room && f.timeFor(f.queued, now) <= max(c.longestLine()-f.awaited/2, 0)
}

// turnAway returns the time to come back.
func (f *flow) turnAway(c *Call, now time.Duration) time.Duration {
	f.crowdedUntil = now + remembered
	comeBack := f.refuse(c.weight(), now)
	return comeBack + rand.N(comeBack/8)
}

// Crowded reports whether any call waits. Unless one does, Sheds refuses none.
func (in *Intake) Crowded() bool { return in.held.Load() > 0 }

// Sheds returns the time to come back if Enter would refuse a call at once, and otherwise zero. It does not wait.
func (in *Intake) Sheds(c *Call) time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Since(in.began)
	if f := in.flows[c.Flow]; f != nil && f.waiting.Len() > 0 && !in.mayWait(f, c, now) {
		return f.turnAway(c, now)
	}
	return 0
}

// dispatch needs the lock.
func (in *Intake) dispatch(f *flow, now time.Duration) {
	for p := f.next(now); p != nil; p = f.next(now) {
		close(p.ticket.turn)
	}
	if f.waiting.Len() == 0 || f.timed {
		return
	}
	f.timed = true
	time.AfterFunc(admit.Limit, func() { // The calls that are under way may be stuck.
		in.mu.Lock()
		defer in.mu.Unlock()
		f.timed = false
		in.dispatch(f, time.Since(in.began))
	})
}

// Work waits for one of the process's cores, until Pause. The first time it may fail, if ctx ends or patience does.
func (t *Ticket) Work(ctx context.Context, patience time.Duration) (err error) {
	if t == nil {
		return nil
	}
	if t.core != nil {
		t.core.Yield(ctx)
		return nil
	}
	for began := time.Now(); ; {
		if t.core, err = t.intake.gate.Enter(ctx, t.asks); err == nil {
			return nil
		}
		if pause := errs.From(err).RetryAfter; time.Since(began)+pause > patience || backoff.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

// Pause comes before any wait, for an owner or for the caller.
func (t *Ticket) Pause() {
	if t != nil {
		t.core.Pause()
	}
}

// GotRoom says that the call has got the memory for its request, for which it may have waited.
func (t *Ticket) GotRoom() {
	if t != nil {
		t.intake.mu.Lock()
		defer t.intake.mu.Unlock()
		t.place.gotRoom = time.Since(t.intake.began)
	}
}

// Awaited is told how long the call has waited to hear that its caller is still there, and whether it has heard.
// Later questions, while an owner keeps it waiting, do not count: a stuck owner would look like a crowd.
func (t *Ticket) Awaited(took time.Duration, heard bool) {
	if t != nil {
		t.awaited.Add(int64(took))
		t.unheard.Store(!heard)
	}
}

// Leave ends the call. It has succeeded only if all of it has.
func (t *Ticket) Leave(succeeded bool) {
	if t == nil {
		return
	}
	if t.core.Leave(); t.lapse != nil {
		t.lapse.Stop()
	}
	t.leaveLine(succeeded)
}

func (t *Ticket) leaveLine(succeeded bool) {
	in := t.intake
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Since(in.began)
	t.place.awaited, t.place.unheard = min(time.Duration(t.awaited.Load()), now-t.place.began), t.unheard.Load()
	t.flow.leave(&t.place, succeeded, now)
	in.dispatch(t.flow, now)
}

// Advice returns the factor by which the callers of the ticket's flow should change their rates. It is zero unless the flow has lately been crowded.
func (t *Ticket) Advice() float64 {
	if t == nil {
		return 0
	}
	in, f := t.intake, t.flow
	in.mu.Lock()
	defer in.mu.Unlock()
	switch now := time.Since(in.began); {
	case now < f.comeBack || f.timeFor(f.queued, now) > admit.Limit:
		f.crowdedUntil = now + remembered
		return 0.8
	case now < f.crowdedUntil:
		return 1.2
	}
	return 0
}
