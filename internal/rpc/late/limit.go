package late

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
)

// Renew is answered by any master or server. If the work of the request with that BootID and Name is under way, it may go on until Stop.
const Renew = rpc.Method[Validity, rpc.None]("renew-terms")

// renewEvery leaves most of a Limit of a second to the two round trips of a renewal.
// The first few come sooner, since a drop from a tablet that is being written waits for one.
const renewEvery, firstRenewal = 100 * time.Millisecond, 25 * time.Millisecond

// Limit bounds a change that its receiver passes on to other nodes, as a master does a drop of rows. Validity says only
// until when such a change may begin. Under a Limit they also have a Stop, and the receiver's own orders run out by then.
// The sender moves the Stop on for as long as it waits, and the receiver does the same for its orders.
type Limit struct {
	Length time.Duration // From the start of each attempt or renewal, unless the deadline comes first.
	Ends   time.Time     // Of the latest attempt. Zero if none has had a Stop.
}

// Renewer sends one renewal. If that is lost, the next makes up for it.
type Renewer func(context.Context, *Validity) error

// setStop gives the attempt a Stop, if its change has a Limit.
func (a *Attempt) setStop(c Caller) {
	extra := a.extra
	if a.Lapses != 0 { // Its receiver waits for a renewal.
		extra = min(extra, a.lapses.Sub(a.began)-window)
	}
	if l := c.Change.Limit; l != nil {
		a.limit, l.Ends = l, byDeadline(c.Context, a.began.Add(l.Length+extra))
		a.Stop = max(a.heard.elapsedBy(l.Ends), 1)
	}
}

func byDeadline(ctx context.Context, t time.Time) time.Time {
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(t) {
		return deadline
	}
	return t
}

// KeepRenewing moves the attempt's Stop on, if it has one, until ctx ends or end is called. Only then may its Limit be read.
func (a *Attempt) KeepRenewing(ctx context.Context, renew Renewer) (end func()) {
	if a.Stop == 0 {
		return func() {}
	}
	l := a.limit
	return keepRenewing(ctx, func(ctx context.Context) {
		now := time.Now() // Before the permit, so that a pause after that counts.
		gateway, err := Permitted(ctx)
		if err != nil || ctx.Err() != nil {
			return
		}
		ends := byDeadline(ctx, now.Add(l.Length))
		if ends.After(l.Ends) {
			l.Ends = ends
		}
		_ = renew(ctx, &Validity{BootID: a.BootID, Name: a.Name, Gateway: gateway, Stop: a.heard.elapsedBy(ends), Wanted: a.heard.wantedAt(now)})
	})
}

func keepRenewing(ctx context.Context, renew func(context.Context)) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for pause := firstRenewal; backoff.Sleep(ctx, pause) == nil; pause = min(2*pause, renewEvery) {
			renew(ctx)
		}
	}()
	return func() { cancel(); <-ended }
}

// elapsedBy returns an Elapsed that the node's clock will have reached by a time. The clock sample was taken before it came.
func (h *Heard) elapsedBy(t time.Time) time.Duration {
	left := t.Sub(h.at)
	return h.Elapsed + left - left.Abs()/drift
}

// LongAgo is the Wanted of an attempt whose caller may have given up at any time.
const LongAgo time.Duration = 1

func (h *Heard) wantedAt(t time.Time) time.Duration { return max(h.elapsedBy(t), LongAgo) }

// Follow lets the sender of a request renew its terms, which may be nil, until end is called.
func (g *Guard) Follow(t *Validity) (end func()) {
	if t == nil {
		return func() {}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, followed := g.renewed[t.Name]; followed {
		return func() {}
	}
	g.renewed[t.Name] = renewal{lapses: g.early[t.Name]}
	delete(g.early, t.Name)
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.renewed, t.Name)
	}
}

// Renew answers the call of that name.
func (g *Guard) Renew(t *Validity) error {
	if t.BootID != g.bootID || t.Gateway != 0 && !g.runs(t.Gateway) {
		return errs.New(errs.Precondition, "the attempt was sent to another process, or by a server that has lost its lease")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if r, followed := g.renewed[t.Name]; followed {
		g.renewed[t.Name] = renewal{max(r.stop, t.Stop), max(r.wanted, t.Wanted), r.lapses}
	}
	return nil
}

// WantedSince reports whether the caller of a request has been waiting at some Elapsed or later. Older senders do not say, and count as waiting.
func (g *Guard) WantedSince(t *Validity, elapsed time.Duration) bool {
	if t == nil || t.Wanted == 0 {
		return true
	}
	return g.latest(t).wanted >= elapsed
}

func (g *Guard) latest(t *Validity) renewal {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.renewed[t.Name]
	return renewal{max(t.Stop, r.stop), max(t.Wanted, r.wanted), max(t.Lapses, r.lapses)}
}

// work is a request that has a Stop, at its receiver.
type work struct {
	guard    *Guard
	validity *Validity
}

type workKey struct{}

// passedOn returns the work's latest Stop and Wanted by the clock of another node.
func (w work) passedOn(h *Heard) renewal {
	r := w.guard.latest(w.validity)
	r.stop, r.lapses = h.elapsedBy(w.guard.began.Add(r.stop)), 0
	if r.wanted > LongAgo {
		r.wanted = h.wantedAt(w.guard.began.Add(r.wanted))
	}
	return r
}

// WithStop returns the context in which to do the work of a request that has been admitted. Call end when that is done.
func (g *Guard) WithStop(ctx context.Context, t *Validity) (_ context.Context, end func()) {
	if t == nil || t.Stop == 0 {
		return ctx, func() {}
	}
	return context.WithValue(ctx, workKey{}, work{g, t}), g.Follow(t)
}

// Stopped reports whether the Stop of the work has passed. A renewal can still move it on.
func Stopped(ctx context.Context) bool {
	w, found := ctx.Value(workKey{}).(work)
	return found && w.guard.latest(w.validity).stop <= w.guard.Elapsed()
}

// PassOn returns terms that run out by the Stop of the work, for the node that ask calls, and renews them until end is called.
// They are nil if there is no Stop. Its errors are ask's.
func PassOn(ctx context.Context, ask func() (*ClockSample, error), renew Renewer) (_ *Validity, end func(), _ error) {
	w, found := ctx.Value(workKey{}).(work)
	if !found {
		return nil, func() {}, nil
	}
	h, err := new(Sender).Read(ask)
	if err != nil {
		return nil, func() {}, err
	}
	sent := w.passedOn(h)
	validity := &Validity{BootID: h.BootID, Name: Name{ID: rand.Uint64(), Until: sent.stop}, Wanted: sent.wanted}
	return validity, keepRenewing(ctx, func(ctx context.Context) {
		if r := w.passedOn(h); r != sent && renew(ctx, &Validity{BootID: h.BootID, Name: validity.Name, Stop: r.stop, Wanted: r.wanted}) == nil {
			sent = r
		}
	}), nil
}
