package late

// A write that goes through a relay has terms from its writer to its owner, and the relay only passes them on. So to this package
// a relay is part of the network: it may hold a write for any time, or lose it. It also brings the writer its clock samples of the owners.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// RelayWindow is how long a relayed attempt lasts, unless its deadline comes first. Its owner never keeps it waiting for other writes.
const RelayWindow = 500 * time.Millisecond

// ShareValidity is the Validity that a relayed attempt needs.
type ShareValidity struct {
	BootID          uint64 `cbor:"Life"`
	AssignmentEpoch uint64 `cbor:"Arrivals"`
	Name            Name
	Gateway         ids.Incarnation
	Wanted          time.Duration
	Sender          uint64
}

// Validity returns the terms in full.
func (s *ShareValidity) Validity() Validity {
	return Validity{BootID: s.BootID, AssignmentEpoch: s.AssignmentEpoch, Name: s.Name, Gateway: s.Gateway, Wanted: s.Wanted, Sender: s.Sender}
}

// Hear notes that a clock sample has just come.
func Hear(r ClockSample) *Heard { return &Heard{ClockSample: r, at: time.Now()} }

// Usable reports whether attempts may still be made by the clock sample, which may be nil.
func (h *Heard) Usable(now time.Time) bool { return h != nil && now.Sub(h.at) < maxSampleAge }

// By returns a clock sample that the node will have reached by a time.
func (h *Heard) By(t time.Time) ClockSample {
	return ClockSample{BootID: h.BootID, Elapsed: h.elapsedBy(t), AssignmentEpoch: h.AssignmentEpoch}
}

// WithEpoch returns the clock sample with a later AssignmentEpoch, which the node is known to have reached.
func (h *Heard) WithEpoch(epoch uint64) *Heard {
	later := *h
	later.AssignmentEpoch = epoch
	return &later
}

// Settled reports whether the sender has nothing to cancel.
func (s *Sender) Settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.abandoned) == 0
}

// MustCancel reports whether a write that began at some time has to cancel an attempt, and whether one of those went straight to the node.
// A relayed attempt cancels nothing. But a write does not follow a relayed one that was abandoned only after it had begun.
func (s *Sender) MustCancel(began time.Time) (some, direct bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, its := range s.abandoned {
		if !its.relayed {
			return true, true
		}
		some = some || !its.at.After(began)
	}
	return some, false
}

// Settle forgets the abandoned attempts that a relay's reading shows to have run out.
func (s *Sender) Settle(h *Heard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.Seen > 0 {
		s.passed(h.BootID, h.Seen)
	}
}

// ID returns the Sender of its attempts.
func (s *Sender) ID() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.id == 0 {
		s.id = rand.Uint64() | 1
	}
	return s.id
}

// Relaying is what the relayed attempts of one write have in common.
type Relaying struct {
	// Wanted is when the caller was last known to be waiting. A gateway sets it, to no sooner than its clock samples came.
	Wanted time.Time
	// Ends is when the attempts will have run out.
	Ends    time.Time
	gateway ids.Incarnation
}

// BeginRelaying is Sender.Begin for the attempts of one caller at many owners. Its errors are refusals.
func BeginRelaying(ctx context.Context) (r Relaying, err error) {
	r.Wanted = time.Now() // Before the permit, so that a pause after that counts.
	r.Ends = byDeadline(ctx, r.Wanted.Add(RelayWindow))
	r.gateway, err = Permitted(ctx)
	return r, err
}

// ValidityFor returns the terms of a sender's new attempt at the node that h was read from.
func (r *Relaying) ValidityFor(sender uint64, h *Heard) ShareValidity {
	name := Name{ID: rand.Uint64(), Until: h.elapsedBy(r.Ends)}
	return ShareValidity{BootID: h.BootID, AssignmentEpoch: h.AssignmentEpoch, Name: name, Gateway: r.gateway, Wanted: h.wantedAt(r.Wanted), Sender: sender}
}

// Attempt returns one of the attempts, so that it can be abandoned.
func (r *Relaying) Attempt(s *Sender, validity *ShareValidity) *Attempt {
	return &Attempt{Validity: validity.Validity(), sender: s, ends: r.Ends, relayed: true}
}

// Cancel returns nil once the attempt of that name can pass no Check.
func (g *Guard) Cancel(ctx context.Context, bootID uint64, name Name) error {
	if bootID != g.bootID {
		return errs.New(errs.Precondition, "the attempt was sent to another process")
	}
	return g.cancelRequest(ctx, []Name{name}, maxCancelled/2) // Half of a token's room is kept for its writes.
}

// AddShare is Queue.Await and History.Add for a relayed attempt that came at some Elapsed. It reports false where those would
// wait or give a place. Of several senders whose attempts came together, it accepts only one for each row.
func (h *History) AddShare(q *Queue, validity *ShareValidity, came time.Duration, rows []Row) bool {
	made, free := q.pass(came, rows)
	if !free || h.writtenSince(min(max(validity.Wanted, LongAgo), came-1), validity.Sender, rows) {
		return false
	}
	for len(rows) > 0 {
		rows = h.current(came).add(rows, validity.Sender, made)
	}
	return true
}

// pass reports whether no place holds any of the rows. It returns the time that join would say the write was made by.
func (q *Queue) pass(came time.Duration, rows []Row) (made time.Duration, free bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i := 0; len(q.byRow) > 0 && i < len(rows); i++ {
		if len(q.byRow[rows[i]]) > 0 {
			return 0, false
		}
	}
	return max(came, q.last), true
}
