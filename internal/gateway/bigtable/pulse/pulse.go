// Package pulse dates a gateway's requests through its own pauses.
//
// A request can lie in a socket while this process is paused, and its timeout counts from the moment at which it is
// read. Its caller may by then have given it up, repeated it elsewhere and written something newer. So the gateway keeps
// watch on its own pauses, and takes a call that begins just after one to be as old as the pause.
package pulse

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/late"
)

const (
	beatEvery = 25 * time.Millisecond
	// ShortPause is the least gap between two beats that counts as a pause.
	ShortPause = 100 * time.Millisecond
	// What lay in the sockets is taken to have been read when the process has run for as long as it paused, or for this many beats.
	maxCatchUpBeats = 20
	// No change is sent for settleBeats after a pause, in which the cancellations that lay behind the requests are read.
	settleBeats = 2
	// A starved process pauses again before it has settled, so a call waits for that for no more than this many beats.
	maxSettleBeats = 8
	// No change outlives a longPause, whatever its deadline: its cancellation may have been lost.
	longPause = time.Second
)

// ErrCatchingUp refuses a change whose cancellation may have yet to be read.
var ErrCatchingUp = errs.New(errs.Busy, "not sent: the gateway is catching up after a pause")

// errStoodStill is the cause with which a call's context ends if the call has waited through a longPause.
var errStoodStill = errors.New("the gateway has stood still, and the request may have been given up meanwhile")

// Lease is that of the server that a gateway belongs to.
type Lease interface {
	// Since returns its incarnation; or errs.Fenced if one has ended since a time; or another refusal while it is not sure of its lease.
	Since(time.Time) (ids.Incarnation, error)
}

// Pulse notices when the process has stood still. The zero value is ready.
//
// It beats only while it is held. A connection that is made during an unwatched pause can carry no call from before its end,
// provided that its caller waits to be greeted, as gRPC's do.
type Pulse struct {
	last atomic.Pointer[beat] // Nil while nothing beats.

	mu      sync.Mutex // Guards the fields below, and changes to last.
	holders int
	stop    context.CancelFunc
}

// Hold keeps it beating until release is called. Each open connection holds it.
func (p *Pulse) Hold() (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holders++; p.holders == 1 {
		ctx, stop := context.WithCancel(context.Background())
		first := beat{at: time.Now()}
		p.last.Store(&first)
		p.stop = stop
		go p.run(ctx, first)
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.holders--; p.holders == 0 {
			p.stop()
			p.last.Store(nil)
		}
	}
}

type beat struct {
	at        time.Time
	number    int
	since     time.Time // The start of the earliest pause that has not been caught up with. Zero if there is none.
	settling  bool
	longEnded time.Time // When the latest long pause did.
}

// run beats until ctx ends.
func (p *Pulse) run(ctx context.Context, last beat) {
	type pause struct {
		began time.Time
		beats int // Until it has been caught up with.
	}
	var pauses []pause
	for calm := settleBeats; backoff.Sleep(ctx, beatEvery) == nil; {
		next := beat{at: time.Now(), number: last.number + 1, longEnded: last.longEnded}
		gap := next.at.Sub(last.at)
		if calm++; gap > ShortPause {
			pauses, calm = append(pauses, pause{last.at, min(int(gap/beatEvery), maxCatchUpBeats) + 1}), 0
		}
		if gap > longPause {
			next.longEnded = next.at
		}
		for i := range pauses {
			pauses[i].beats--
		}
		for len(pauses) > 0 && pauses[0].beats < 0 {
			pauses = pauses[1:]
		}
		if len(pauses) > 0 {
			next.since = pauses[0].began
		}
		next.settling = calm < settleBeats
		last = next
		p.mu.Lock()
		if ctx.Err() == nil {
			p.last.Store(&next)
		}
		p.mu.Unlock()
	}
}

// now is the latest beat, with a pause that has only just ended, and that run has yet to see.
func (p *Pulse) now() beat {
	last := p.last.Load()
	if last == nil {
		return beat{}
	}
	b := *last
	if gap := time.Since(b.at); gap > ShortPause {
		b.since, b.settling = Earlier(b.since, b.at), true
		if gap > longPause {
			b.longEnded = b.at.Add(gap)
		}
	}
	return b
}

// Earlier takes a zero time for none.
func Earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Dating is what is known of when a request came.
type Dating struct {
	Came  time.Time // When it was read.
	Since time.Time // The earliest moment at which it can have come.
	beat  int
}

// With returns the dating of two requests that are sent together.
func (a Dating) With(b Dating) Dating {
	return Dating{a.Came, Earlier(a.Since, b.Since), max(a.beat, b.beat)}
}

// BehindSince returns the start of the earliest pause that has not been caught up with, or zero.
func (p *Pulse) BehindSince() time.Time { return p.now().since }

// Date is called as soon as a request has been read.
func (p *Pulse) Date() Dating {
	now, b := time.Now(), p.now()
	return Dating{now, Earlier(now, b.since), b.number}
}

// Guard returns the context for a request. Its deadline counts from the earliest moment at which the request can have
// come, and it permits changes only while the caller can still be waiting and the lease, which may be nil, has not been fenced.
// It also asks check before each change.
func (p *Pulse) Guard(ctx context.Context, lease Lease, a Dating, check func() error) (context.Context, context.CancelFunc) {
	deadline, ok := ctx.Deadline()
	if !ok || !a.Since.Before(a.Came) {
		return p.Permit(ctx, lease, a, check)
	}
	ctx, release := context.WithDeadline(ctx, deadline.Add(a.Since.Sub(a.Came)))
	ctx, cancel := p.Permit(ctx, lease, a, check)
	return ctx, func() { cancel(); release() }
}

// Permit is Guard for a context whose deadline is right already.
func (p *Pulse) Permit(ctx context.Context, lease Lease, a Dating, check func() error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	return late.WithPermit(ctx, func() (id ids.Incarnation, err error) {
		b := p.now()
		if lease != nil {
			id, err = lease.Since(a.Since)
		}
		switch {
		case errs.Is(err, errs.Fenced):
			cancel(nil)
			return 0, errs.New(errs.Unreachable, "not sent: %w", err)
		case b.longEnded.After(a.Since):
			cancel(errStoodStill)
			return 0, errs.New(errs.Unreachable, "not sent: %w", errStoodStill)
		case b.settling && b.number-a.beat < maxSettleBeats:
			return 0, ErrCatchingUp
		}
		if err := check(); err != nil {
			return 0, err
		}
		return id, err
	}), func() { cancel(nil) }
}
