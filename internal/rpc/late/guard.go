package late

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	// maxCancelled bounds the attempts that one token has cancelled and that have yet to run out, which most do within a second.
	maxCancelled = 1 << 16
	// Once all tokens together have maxCancelledByAll, each may have only fewCancelled.
	maxCancelledByAll, fewCancelled = 4 * maxCancelled, 256
	// An attempt that lasts over longLife counts as longWeight of them, so that no flood holds memory for long.
	longLife, longWeight = time.Hour, 256
	// sweepEvery keeps callers from making a guard do nothing but look for those that have.
	sweepEvery = 100 * time.Millisecond
)

// Guard is the receiver's side. A process has one.
type Guard struct {
	bootID          uint64
	began           time.Time
	runs            func(ids.Incarnation) bool
	assignmentEpoch atomic.Uint64
	cancellations   atomic.Uint64

	mu        sync.Mutex // Guards the fields below.
	cancelled map[Name]cancellation
	weights   map[string]int // The sums of those, by token.
	feedEnd   *feedEntry     // The latest cancellation.
	swept     time.Duration
	renewed   map[Name]renewal       // Of each request that is being followed.
	early     map[Name]time.Duration // The latest Lapses of each that was confirmed before it came.
}

// cancellation says against whom it counts, and for how much.
type cancellation struct {
	token  string
	weight int
}

// renewal has the latest Stop, Wanted and Lapses.
type renewal struct{ stop, wanted, lapses time.Duration }

// NewGuard answers Ask, Cancel, Renew and Confirm. It asks runs whether a gateway's incarnation still holds its lease.
func NewGuard(calls *rpc.Server, runs func(ids.Incarnation) bool) *Guard {
	g := &Guard{bootID: rand.Uint64() | 1, began: time.Now(), runs: runs, cancelled: map[Name]cancellation{}, renewed: map[Name]renewal{}}
	g.early, g.weights, g.feedEnd = map[Name]time.Duration{}, map[string]int{}, new(feedEntry)
	Ask.Handle(calls, func(context.Context, *rpc.None) (*ClockSample, error) { return new(g.Read()), nil })
	Cancel.Handle(calls, func(ctx context.Context, t *Validity) (*rpc.None, error) { return nil, g.Cancel(ctx, t.BootID, t.Name) })
	Renew.Handle(calls, func(_ context.Context, t *Validity) (*rpc.None, error) { return nil, g.Renew(t) })
	Confirm.Handle(calls, func(_ context.Context, t *Validity) (*ClockSample, error) {
		g.Confirm(t)
		return new(g.Read()), nil
	})
	return g
}

// Read returns the answer to Ask.
func (g *Guard) Read() ClockSample {
	return ClockSample{BootID: g.bootID, Elapsed: time.Since(g.began), AssignmentEpoch: g.assignmentEpoch.Load()}
}

// Elapsed is the clock that terms refer to.
func (g *Guard) Elapsed() time.Duration { return time.Since(g.began) }

// Cancellations counts the attempts that have ever been cancelled.
func (g *Guard) Cancellations() uint64 { return g.cancellations.Load() }

// CancelFeed yields the names of cancelled attempts, in order. It keeps in memory those that it has yet to yield.
// It is not safe for concurrent use.
type CancelFeed struct{ last *feedEntry }

type feedEntry struct {
	name Name
	next atomic.Pointer[feedEntry]
}

// CancelFeed returns a feed of the attempts that are cancelled from now on.
func (g *Guard) CancelFeed() CancelFeed {
	g.mu.Lock()
	defer g.mu.Unlock()
	return CancelFeed{g.feedEnd}
}

// Next reports false if there is no further cancellation yet. The zero CancelFeed never has one.
func (f *CancelFeed) Next() (Name, bool) {
	if f.last == nil || f.last.next.Load() == nil {
		return Name{}, false
	}
	f.last = f.last.next.Load()
	return f.last.name, true
}

// Arrive counts the arrival of tablets, before they serve. Check must be given the result for every write to them.
func (g *Guard) Arrive() uint64 { return g.assignmentEpoch.Add(1) }

// Admit is called when a request comes. If it succeeds, none of the attempts that t cancels passes a later Check.
func (g *Guard) Admit(ctx context.Context, t *Validity) error {
	if t != nil && t.BootID == g.bootID && len(t.Cancelled) > 0 {
		if err := g.cancelRequest(ctx, t.Cancelled, maxCancelled); err != nil {
			return err
		}
	}
	return g.Check(t, 0)
}

func (g *Guard) cancelRequest(ctx context.Context, names []Name, room int) error {
	token := access.CallerOf(ctx).Identity()
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Since(g.began)
	g.sweep(now)
	for _, n := range names {
		if _, known := g.cancelled[n]; known || n.Until <= now {
			continue
		} else if has := g.weights[token]; has >= room || has >= fewCancelled && len(g.cancelled) >= maxCancelledByAll {
			return errs.New(errs.Busy, "too many requests to this node have been given up: try again")
		}
		c := cancellation{token, 1}
		if n.Until-now > longLife {
			c.weight = longWeight
		}
		g.cancelled[n] = c
		g.weights[token] += c.weight
		entry := &feedEntry{name: n}
		g.feedEnd.next.Store(entry)
		g.feedEnd = entry
		g.cancellations.Add(1)
	}
	return nil
}

// sweep needs g.mu.
func (g *Guard) sweep(now time.Duration) {
	if now-g.swept >= sweepEvery {
		g.swept = now
		for n, c := range g.cancelled {
			if n.Until <= now {
				delete(g.cancelled, n)
				g.weights[c.token] -= c.weight
			}
		}
		maps.DeleteFunc(g.weights, func(_ string, weight int) bool { return weight == 0 })
		maps.DeleteFunc(g.early, func(_ Name, lapses time.Duration) bool { return lapses <= now })
	}
}

// Check refuses an attempt that may no longer be applied to tablets whose latest arrival is given.
// The caller must let no other change to its rows come between this and applying it.
func (g *Guard) Check(t *Validity, arrived uint64) error {
	if t == nil {
		return nil
	}
	until, cancelled := g.state(t)
	switch {
	case t.BootID != g.bootID:
		return overdue("was made before this node started")
	case t.AssignmentEpoch < arrived:
		return overdue("may be older than the tablet's arrival on this server")
	case cancelled:
		return overdue("was cancelled by its sender")
	case until <= time.Since(g.began): // Read after cancelled, which forgets by this clock.
		return overdue("was held up too long")
	case t.Gateway != 0 && !g.runs(t.Gateway):
		return errs.New(errs.Busy, "the request came through a server that has lost its lease, and was not applied: try again")
	}
	return nil
}

// End returns the Elapsed at which an attempt runs out, with the renewals that have come so far. It is zero if Check refuses the attempt.
func (g *Guard) End(t *Validity) time.Duration {
	until, cancelled := g.state(t)
	if cancelled || g.Check(t, 0) != nil {
		return 0
	}
	return until
}

func (g *Guard) state(t *Validity) (until time.Duration, cancelled bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, cancelled = g.cancelled[t.Name]
	renewed, until := g.renewed[t.Name], t.Name.Until
	if t.Lapses != 0 {
		until = min(until, max(t.Lapses, renewed.lapses))
	}
	return max(until, renewed.stop), cancelled
}
