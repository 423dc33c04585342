package late

import (
	"context"
	"maps"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// An attempt runs out after window, and a second for each slowBytes that it has, unless its deadline comes first.
	// That is more than a server keeps a write waiting on purpose.
	window    = time.Second
	slowBytes = 16 << 20
	// After an attempt has run out, those to its node get up to three times as long, for at least slowSpell.
	// An answer within prompt shows that the node had only stalled, and takes that back to firstExtra. See Change.
	slowSpell = 10 * time.Second
	prompt    = window / 2
	// A request of up to smallBytes is taken to travel as fast as a clock sample.
	smallBytes = 64 << 10
	// The first time they get only firstExtra more. The node may just have paused, and a cancelled call waits its attempt out.
	// The second time makes up for that.
	firstExtra = window * 3 / 4
	// A clock sample is used for maxSampleAge. The node's clock may meanwhile be slower than ours by one part in drift.
	maxSampleAge = 30 * time.Second
	drift        = 1000
)

// Sender is one client's side of its attempts at one address. The zero value is ready.
type Sender struct {
	mu     sync.Mutex
	id     uint64
	sample *Heard // Nil if the node must be asked.
	// abandoned has each attempt that may still land. It leaves when the node
	// has acknowledged a later one, or has been seen to pass its Until.
	abandoned map[Name]abandonment

	extra     time.Duration // What attempts get besides the window, until extraEnds.
	extraEnds time.Time
	// Of the last attempt that ran out: how long it took, and the extra time that it earned. No prompt answer takes those back.
	took, earned time.Duration

	trips trips
}

type abandonment struct {
	bootID  uint64 // That the attempt names.
	relayed bool
	at      time.Time
}

// Heard is a clock sample, and when it came.
type Heard struct {
	ClockSample
	at   time.Time
	took time.Duration

	resumes bool // It is a copy, for an attempt that takes a place.
}

// Read returns a recent clock sample, for which it may call Ask through ask. Its errors are ask's.
func (s *Sender) Read(ask func() (*ClockSample, error)) (*Heard, error) {
	s.mu.Lock()
	h := s.sample
	s.mu.Unlock()
	if h != nil && time.Since(h.at) < maxSampleAge {
		return h, nil
	}
	h, err := s.readAnew(ask)
	s.mu.Lock()
	unsure := err == nil && h.took > window && s.trips.lapse() == shortLapse
	s.mu.Unlock()
	if unsure { // A second tells a slow link from a stall. That is quicker than attempts that run out.
		return s.readAnew(ask)
	}
	return h, err
}

func (s *Sender) readAnew(ask func() (*ClockSample, error)) (*Heard, error) {
	began := time.Now()
	r, err := ask()
	if err != nil {
		return nil, err
	}
	h := &Heard{ClockSample: *r, at: time.Now(), took: time.Since(began)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sample = h
	s.trips.note(began)
	s.passed(r.BootID, r.Elapsed)
	return h, nil
}

// passed notes that the node has been seen at some Elapsed. It needs s.mu.
func (s *Sender) passed(bootID uint64, elapsed time.Duration) {
	maps.DeleteFunc(s.abandoned, func(n Name, its abandonment) bool { return its.bootID == bootID && n.Until <= elapsed })
}

// Change is what all the attempts at one change share. They keep the extra time that they earn, so a change that is
// slow by itself gets through though its node answers others promptly. The zero value is ready.
type Change struct {
	Limit *Limit // May be nil. Its attempts update it.

	extra atomic.Int64 // The most that one has earned.
}

func (c *Change) raise(extra time.Duration) {
	for had := c.extra.Load(); had < int64(extra) && !c.extra.CompareAndSwap(had, int64(extra)); {
		had = c.extra.Load()
	}
}

// Caller is one of those for whom an attempt is made.
type Caller struct {
	Context context.Context
	Change  *Change
}

// Attempt is one sending of a request.
type Attempt struct {
	Validity

	sender      *Sender
	heard       *Heard
	began, ends time.Time // By ends, the receiver's clock has passed Until.
	extra       time.Duration
	changes     []*Change // Of its callers.
	limit       *Limit    // Nil unless it has a Stop.
	settles     []Name    // All that had been abandoned when it began.
	relayed     bool      // Such an attempt has one caller, and is abandoned once.

	// The sender's lock guards these.
	lapses  time.Time // Zero if it needs no confirming. By then, the receiver's clock has passed every Lapses that was sent.
	givenUp bool

	stopped atomic.Pointer[chan struct{}] // Nil until Outlast cancels it. Closed when it can no longer land.
}

// Begin makes the terms of an attempt of some bytes, on behalf of some callers.
// They must all still be waiting, and h must have been read before that was seen. Its errors are refusals.
func (s *Sender) Begin(h *Heard, bytes int, callers ...Caller) (*Attempt, error) {
	a := &Attempt{sender: s, heard: h, began: time.Now()} // Before the permits, so that a pause after them counts.
	a.changes = make([]*Change, 0, len(callers))
	var deadline time.Time // The first of them, if any has one.
	for _, c := range callers {
		if d, ok := c.Context.Deadline(); ok && (deadline.IsZero() || d.Before(deadline)) {
			deadline = d
		}
		a.changes, a.extra = append(a.changes, c.Change), max(a.extra, time.Duration(c.Change.extra.Load()))
	}
	a.Sender = s.ID()
	s.mu.Lock()
	if a.began.Before(s.extraEnds) {
		shared := s.extra
		if h.took <= prompt && bytes <= smallBytes { // The link is quick, so others ran out by their size or inside the node.
			shared = min(shared, firstExtra)
		}
		// A change that is as slow would be sent once for each doubling, and its deadline may leave no time for that.
		if sends := max(3, bits.Len(uint(s.earned/window))); !deadline.IsZero() && deadline.Sub(a.began) < time.Duration(sends)*s.took {
			shared = s.earned
		}
		a.extra = max(a.extra, shared)
	}
	if lapse := s.trips.lapse(); lapse > 2*(window+confirmEvery) { // Small calls take longer than a window.
		a.extra = max(a.extra, lapse-window)
	}
	a.ends = a.began.Add(window + a.extra + time.Duration(bytes)*time.Second/slowBytes)
	if a.Patient = bytes <= smallBytes; a.Patient && h.resumes {
		a.ends = a.ends.Add(maxFirm)
	}
	if !deadline.IsZero() && deadline.Before(a.ends) {
		a.ends = deadline
	}
	if lapses := a.began.Add(s.trips.lapse()); a.ends.Sub(lapses) > unconfirmedExtra {
		a.lapses, a.Lapses = lapses, max(h.elapsedBy(lapses), 1)
	}
	for name, its := range s.abandoned {
		if a.settles = append(a.settles, name); its.bootID == h.BootID {
			a.Cancelled = append(a.Cancelled, name)
		}
	}
	s.mu.Unlock()
	for _, c := range callers {
		gateway, err := Permitted(c.Context)
		if err != nil {
			return nil, err
		}
		if a.Gateway == 0 || gateway != 0 && gateway < a.Gateway {
			a.Gateway = gateway
		}
	}
	a.BootID, a.AssignmentEpoch, a.Name = h.BootID, h.AssignmentEpoch, Name{ID: rand.Uint64(), Until: h.elapsedBy(a.ends)}
	a.Wanted = h.wantedAt(a.began)
	if len(callers) == 1 {
		a.setStop(callers[0])
	}
	return a, nil
}

// Abandon has later attempts cancel this one. It must be called before any caller is told that its outcome is unknown.
func (a *Attempt) Abandon() {
	s := a.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sample = nil // So a node that is silent is sent no more of them, and the next clock sample clears those that have run out.
	a.givenUp = true
	if s.abandoned == nil {
		s.abandoned = map[Name]abandonment{}
	}
	s.abandoned[a.Name] = abandonment{a.BootID, a.relayed, time.Now()}
}

// End is told how the call ended, or an Overdue refusal of some part of it.
func (a *Attempt) End(err error) {
	if err == nil && len(a.settles) == 0 && a.extra == 0 {
		return
	} else if err != nil && !errs.KindOf(err).Refused() {
		a.Abandon()
		return
	}
	s := a.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.extra > firstExtra && time.Since(a.began) <= prompt && !errs.Is(err, errs.Unreachable) {
		s.extra = firstExtra
		if s.sample != nil && s.sample.took > prompt { // It may be behind by that much.
			s.sample = nil
		}
	}
	switch {
	case err == nil:
		for _, name := range a.settles {
			delete(s.abandoned, name)
		}
	case Overdue(err):
		if s.sample != nil && s.sample.at.Equal(a.heard.at) {
			s.sample = nil
		}
		if took := time.Since(a.began) + a.heard.took; took > window/2+a.extra { // Otherwise it did not lack time.
			s.extra, s.extraEnds = max(a.extra, 2*min(took, max(window+a.extra, 3*window))), time.Now().Add(max(slowSpell, 2*took))
			if a.extra == 0 {
				s.extra = min(s.extra, firstExtra)
			}
			s.took, s.earned = took, s.extra
			for _, c := range a.changes {
				c.raise(s.extra)
			}
		}
	}
}

// RanOut reports whether the attempt's time is up.
func (a *Attempt) RanOut() bool { return !time.Now().Before(a.ends) }

// Outlast waits until an attempt that ended with err can no longer land. The caller may then have its change
// repeated by another process, which could not cancel the attempt. If ctx ends first, Outlast tries to shorten
// the wait by making the call Cancel through cancelRequest. Several callers that share the attempt share that call too.
func (a *Attempt) Outlast(ctx context.Context, err error, cancelRequest func(context.Context, *Validity) error) {
	if a == nil || err == nil || errs.KindOf(err).Refused() {
		return
	}
	ends := a.giveUp()
	if _ = backoff.Sleep(ctx, time.Until(ends)); !time.Now().Before(ends) {
		return
	}
	stopped := make(chan struct{})
	if !a.stopped.CompareAndSwap(nil, &stopped) {
		<-*a.stopped.Load()
		return
	}
	defer close(stopped)
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), ends)
	defer cancel()
	if cancelRequest(ctx, &Validity{BootID: a.BootID, Name: a.Name}) != nil {
		<-ctx.Done()
	}
}

// Permit is how a gateway says, just before each attempt, that its own caller can still be waiting. It returns
// the incarnation in whose name it acts, if it has one, or else a refusal. It must not wait.
type Permit func() (ids.Incarnation, error)

type permitKey struct{}

// WithPermit returns a context under which no change is sent unless p allows it.
func WithPermit(ctx context.Context, p Permit) context.Context {
	return context.WithValue(ctx, permitKey{}, p)
}

// Permitted asks the permit of ctx, if it has one.
func Permitted(ctx context.Context) (ids.Incarnation, error) {
	if p, ok := ctx.Value(permitKey{}).(Permit); ok {
		return p()
	}
	return 0, nil
}
