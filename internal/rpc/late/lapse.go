package late

// An attempt that is large, or follows some that ran out, may last for many seconds. Its caller must not have to wait those out if it
// gives up while the node is silent. So such an attempt also lapses after a short time, unless its sender keeps confirming it.
// That only ever refuses more: the attempt still runs out at its Until, and can be cancelled until then.

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc"
)

// Confirm is answered by any node whose ClockSample says so. The request with the same Name then does not lapse before Lapses.
const Confirm = rpc.Method[Validity, ClockSample]("confirm-terms")

const (
	// An attempt lapses shortLapse after it was sent or confirmed, unless small calls are too slow for that.
	shortLapse = window + firstExtra
	// unconfirmedExtra spares the confirmations of an attempt that would outlast its lapse by no more.
	unconfirmedExtra = window / 8
	// confirmEvery is the pause before each confirmation. Nearly all calls end before the first.
	confirmEvery = window / 4
	// A request that comes with less than lapseMargin left waits for a confirmation, but not long: it holds room that others need.
	lapseMargin, confirmTimeout = window / 2, window
	confirmPoll                 = 10 * time.Millisecond
	// maxEarly bounds the confirmations that are kept for requests which have yet to come. Beyond it, those must wait for their next.
	maxEarly, earlyLife = 1 << 12, time.Minute
)

// trips has the times that the last two small calls to a node took. Calls that overlap count as one, since one stall holds up them all.
type trips struct {
	before, last time.Duration
	ended        time.Time // Of the last.
}

func (t *trips) note(began time.Time) {
	if took := time.Since(began); began.Before(t.ended) {
		t.last = min(t.last, took)
	} else {
		t.before, t.last, t.ended = t.last, took, time.Now()
	}
}

// lapse is long enough for each confirmation to arrive before the last has lapsed, with confirmEvery to spare.
func (t *trips) lapse() time.Duration {
	return max(shortLapse, 2*(min(t.before, t.last)+confirmEvery))
}

// KeepConfirming keeps the attempt from lapsing, if it can, until ctx ends, end is called or it is given up.
func (a *Attempt) KeepConfirming(ctx context.Context, confirm func(context.Context, *Validity) (*ClockSample, error)) (end func()) {
	if a.Lapses == 0 {
		return func() {}
	}
	ctx, end = context.WithDeadline(ctx, a.ends)
	go func() {
		s, heard := a.sender, a.heard
		for backoff.Sleep(ctx, confirmEvery) == nil {
			began := time.Now()
			lapses, wanted := a.prolong(began)
			if !wanted {
				return
			}
			r, err := confirm(ctx, &Validity{BootID: a.BootID, Name: a.Name, Lapses: heard.elapsedBy(lapses)})
			if err != nil || r.BootID != a.BootID {
				continue
			}
			if now := time.Now(); r.Elapsed > heard.elapsedBy(now) { // The attempt's own clock sample was held up on its way here.
				heard = &Heard{ClockSample: *r, at: now}
			}
			s.mu.Lock()
			s.trips.note(began)
			s.mu.Unlock()
		}
	}()
	return end
}

// prolong notes a later lapse before a confirmation names it, unless the attempt has been given up.
func (a *Attempt) prolong(now time.Time) (lapses time.Time, wanted bool) {
	a.sender.mu.Lock()
	defer a.sender.mu.Unlock()
	if next := now.Add(a.sender.trips.lapse()); !a.givenUp && next.After(a.lapses) {
		a.lapses = next
	}
	return a.lapses, !a.givenUp
}

// giveUp ends the confirmations, and returns the time from which the attempt can no longer land.
func (a *Attempt) giveUp() time.Time {
	a.sender.mu.Lock()
	defer a.sender.mu.Unlock()
	if a.givenUp = true; !a.lapses.IsZero() && a.lapses.Before(a.ends) {
		return a.lapses
	}
	return a.ends
}

// Confirm answers the call of that name.
func (g *Guard) Confirm(t *Validity) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.BootID != g.bootID {
		return
	}
	if r, followed := g.renewed[t.Name]; followed {
		r.lapses = max(r.lapses, t.Lapses)
		g.renewed[t.Name] = r
		return
	}
	g.sweep(g.Elapsed())
	if was, known := g.early[t.Name]; known || len(g.early) < maxEarly {
		g.early[t.Name] = max(was, min(t.Lapses, g.Elapsed()+earlyLife))
	}
}

// Receive is Admit for a request that its sender may confirm, until end is called. One that has been long on its way waits for that.
func (g *Guard) Receive(ctx context.Context, t *Validity) (end func(), _ error) {
	if t == nil || t.Lapses == 0 || t.BootID != g.bootID {
		return func() {}, g.Admit(ctx, t)
	}
	end = g.Follow(t)
	for limit := min(t.Name.Until, g.Elapsed()+confirmTimeout); g.Elapsed() < limit && g.awaitsSender(t); {
		if backoff.Sleep(ctx, confirmPoll) != nil {
			break
		}
	}
	err := g.Admit(ctx, t)
	if err != nil {
		end()
	}
	return end, err
}

func (g *Guard) awaitsSender(t *Validity) bool {
	g.mu.Lock()
	_, cancelled := g.cancelled[t.Name]
	g.mu.Unlock()
	r, now := g.latest(t), g.Elapsed()
	return !cancelled && (r.lapses < now+lapseMargin || t.Stop != 0 && r.stop <= now)
}
