package late

// A write that goes through a relay has terms from its writer to its owner, and the relay only passes them on. So to this package
// a relay is part of the network: it may hold a write for any time, or lose it. It also brings the writer its readings of the owners.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// RelayWindow is how long a relayed attempt lasts, unless its deadline comes first. Its owner never keeps it waiting for other writes.
const RelayWindow = 500 * time.Millisecond

// ShareTerms are the Terms that a relayed attempt needs.
type ShareTerms struct {
	Life, Arrivals uint64
	Name           Name
	Gateway        ids.Incarnation
	Wanted         time.Duration
	Sender         uint64
}

// Terms returns them in full.
func (s *ShareTerms) Terms() Terms {
	return Terms{Life: s.Life, Arrivals: s.Arrivals, Name: s.Name, Gateway: s.Gateway, Wanted: s.Wanted, Sender: s.Sender}
}

// Hear notes that a reading has just come.
func Hear(r Reading) *Heard { return &Heard{Reading: r, at: time.Now()} }

// Usable reports whether attempts may still be made by the reading, which may be nil.
func (h *Heard) Usable(now time.Time) bool { return h != nil && now.Sub(h.at) < readingLife }

// By returns a reading that the node will have reached by a time.
func (h *Heard) By(t time.Time) Reading {
	return Reading{Life: h.Life, Elapsed: h.elapsedBy(t), Arrivals: h.Arrivals}
}

// Settled reports whether the sender has nothing to call off. Only then may its next attempt be relayed, since that calls nothing off.
func (s *Sender) Settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.abandoned) == 0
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
	// Wanted is when the caller was last known to be waiting. A gateway sets it, to no sooner than its readings came.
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

// TermsFor returns the terms of a sender's new attempt at the node that h was read from.
func (r *Relaying) TermsFor(sender uint64, h *Heard) ShareTerms {
	name := Name{ID: rand.Uint64(), Until: h.elapsedBy(r.Ends)}
	return ShareTerms{Life: h.Life, Arrivals: h.Arrivals, Name: name, Gateway: r.gateway, Wanted: h.wantedAt(r.Wanted), Sender: sender}
}

// Attempt returns one of the attempts, so that it can be abandoned and outlasted.
func (r *Relaying) Attempt(s *Sender, terms *ShareTerms) *Attempt {
	return &Attempt{Terms: terms.Terms(), sender: s, ends: r.Ends}
}

// CallOff returns nil once the attempt of that name can pass no Check.
func (g *Guard) CallOff(life uint64, name Name) error {
	if life != g.life {
		return errs.New(errs.Precondition, "the attempt was sent to another process")
	}
	return g.callOff([]Name{name}, maxCalledOff/2) // Any token may ask, so half the room is kept for writers.
}

// AddShare is Queue.Await and History.Add for a relayed attempt that came at some Elapsed. It reports false where those would
// wait or give a place. Of several senders whose attempts came together, it accepts only one for each row.
func (h *History) AddShare(q *Queue, terms *ShareTerms, came time.Duration, rows []Row) bool {
	made, free := q.pass(came, rows)
	if !free || h.writtenSince(min(max(terms.Wanted, LongAgo), came-1), terms.Sender, rows) {
		return false
	}
	for len(rows) > 0 {
		rows = h.current(came).add(rows, terms.Sender, made)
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
