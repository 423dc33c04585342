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
)

const (
	// maxCalledOff bounds the attempts that have been called off and have yet to run out, which most do within a second.
	maxCalledOff = 1 << 16
	// sweepEvery keeps callers from making a guard do nothing but look for those that have.
	sweepEvery = 100 * time.Millisecond
)

// Guard is the receiver's side. A process has one.
type Guard struct {
	life     uint64
	began    time.Time
	runs     func(ids.Incarnation) bool
	arrivals atomic.Uint64

	mu        sync.Mutex // Guards the fields below.
	calledOff map[Name]struct{}
	swept     time.Duration
	renewed   map[Name]renewal       // Of each request that is being followed.
	early     map[Name]time.Duration // The latest Lapses of each that was confirmed before it came.
}

// renewal has the latest Stop, Wanted and Lapses.
type renewal struct{ stop, wanted, lapses time.Duration }

// NewGuard answers Ask, CallOff, Renew and Confirm. It asks runs whether a gateway's incarnation still holds its lease.
func NewGuard(calls *rpc.Server, runs func(ids.Incarnation) bool) *Guard {
	g := &Guard{life: rand.Uint64() | 1, began: time.Now(), runs: runs, calledOff: map[Name]struct{}{}, renewed: map[Name]renewal{}}
	g.early = map[Name]time.Duration{}
	Ask.Handle(calls, func(context.Context, *rpc.None) (*Reading, error) { return new(g.Read()), nil })
	CallOff.Handle(calls, func(_ context.Context, t *Terms) (*rpc.None, error) { return nil, g.CallOff(t.Life, t.Name) })
	Renew.Handle(calls, func(_ context.Context, t *Terms) (*rpc.None, error) { return nil, g.Renew(t) })
	Confirm.Handle(calls, func(_ context.Context, t *Terms) (*Reading, error) {
		g.confirm(t)
		return new(g.Read()), nil
	})
	return g
}

// Read returns the answer to Ask.
func (g *Guard) Read() Reading {
	return Reading{Life: g.life, Elapsed: time.Since(g.began), Arrivals: g.arrivals.Load()}
}

// Elapsed is the clock that terms refer to.
func (g *Guard) Elapsed() time.Duration { return time.Since(g.began) }

// Arrive counts the arrival of tablets, before they serve. Check must be given the result for every write to them.
func (g *Guard) Arrive() uint64 { return g.arrivals.Add(1) }

// Admit is called when a request comes. If it succeeds, none of the attempts that t calls off passes a later Check.
func (g *Guard) Admit(t *Terms) error {
	if t != nil && t.Life == g.life && len(t.CalledOff) > 0 {
		if err := g.callOff(t.CalledOff, maxCalledOff); err != nil {
			return err
		}
	}
	return g.Check(t, 0)
}

func (g *Guard) callOff(names []Name, room int) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Since(g.began)
	g.sweep(now)
	for _, n := range names {
		if _, known := g.calledOff[n]; known || n.Until <= now {
			continue
		} else if len(g.calledOff) >= room {
			return errs.New(errs.Busy, "too many requests to this node have been given up: try again")
		}
		g.calledOff[n] = struct{}{}
	}
	return nil
}

// sweep needs g.mu.
func (g *Guard) sweep(now time.Duration) {
	if now-g.swept >= sweepEvery {
		g.swept = now
		maps.DeleteFunc(g.calledOff, func(n Name, _ struct{}) bool { return n.Until <= now })
		maps.DeleteFunc(g.early, func(_ Name, lapses time.Duration) bool { return lapses <= now })
	}
}

// Check refuses an attempt that may no longer be applied to tablets whose latest arrival is given.
// The caller must let no other change to its rows come between this and applying it.
func (g *Guard) Check(t *Terms, arrived uint64) error {
	if t == nil {
		return nil
	}
	g.mu.Lock()
	_, calledOff := g.calledOff[t.Name]
	renewed, until := g.renewed[t.Name], t.Name.Until
	if t.Lapses != 0 {
		until = min(until, max(t.Lapses, renewed.lapses))
	}
	until = max(until, renewed.stop)
	g.mu.Unlock()
	switch {
	case t.Life != g.life:
		return overdue("was made before this node started")
	case t.Arrivals < arrived:
		return overdue("may be older than the tablet's arrival on this server")
	case calledOff:
		return overdue("was called off by its sender")
	case until <= time.Since(g.began): // Read after calledOff, which forgets by this clock.
		return overdue("was held up too long")
	case t.Gateway != 0 && !g.runs(t.Gateway):
		return errs.New(errs.Busy, "the request came through a server that has lost its lease, and was not applied: try again")
	}
	return nil
}
