package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/model/block"
)

const (
	// beatEvery is the time between a busy relay's calls to one owner. A batch waits half of it on average, and the cost of a group is nearly inverse to it.
	beatEvery = 10 * time.Millisecond
	// A beat keeps the next waiting until it is over, which saves calls while cores are short. But it makes way after longestPause,
	// or after half of the time that beats have lately needed if that is more. A slow relay so has two in flight, and not many.
	longestPause = 2 * beatEvery
	// Once half of its owners have answered, a beat waits as long again for the others, and at least leastGrace. It is over by longestBeat.
	leastGrace, longestBeat = 4 * time.Millisecond, longestPause + carryTimeout
	// Beats that usually need longer than tooSlowToOverlap do not overlap at all. It is then likely cores that are short, and more calls would cost more of them.
	tooSlowToOverlap = 100 * time.Millisecond
	// mostInFlight bounds an owner's deliveries of one flow, and so the shares that its death leaves unknown.
	mostInFlight = 8
	// returnWithin is how soon after their answers writers must all be back to count as waiting for nothing else.
	returnWithin = beatEvery / 4
)

// schedule is the state of the beats. Relay.mu guards it.
//
// A delivery may outlast its beat, and holds up no other owner's. Its own owner's later shares wait for it only if it is overdue: see member.isFree.
type schedule struct {
	waiting []*delivery // Not sent, oldest first.
	next    *beat       // Nil unless it is wanted.
	writes  int         // That wait for it.
	timer   *time.Timer // Sends it. Nil while running, or if none is wanted.
	running bool        // The last beat keeps the next waiting.
	// overlapped says that the next was wanted before the last made way.
	overlapped bool

	sentAt, overAt time.Time // Of the last beat.
	lastWrites     int
	usual          time.Duration // Until half of a beat's owners have answered.
}

// beat has the signals that its writes wait for.
type beat struct{ madeWay, over chan struct{} }

// await returns when the beat is over, or has made way and some seats have all their outcomes.
func (b *beat) await(seats []seat) {
	<-b.madeWay
	awaitSeats(seats, b.over)
}

// deliveryTo returns the delivery that a share of a flow for the member with some boot ID joins. It needs r.mu.
func (r *Relay) deliveryTo(bootID uint64, f flow, cells block.Span) (*delivery, error) {
	m := r.group.byBootID[bootID]
	if m == nil {
		return nil, errUnreached
	}
	for _, d := range slices.Backward(m.deliveries) {
		if d.flow == f && d.sentAt.IsZero() && d.fits(cells) {
			return d, nil
		}
	}
	if len(m.deliveries) >= maxDeliveries {
		return nil, errFull
	}
	d := newDelivery(m, f)
	m.deliveries, r.beats.waiting = append(m.deliveries, d), append(r.beats.waiting, d)
	return d, nil
}

// wantBeat sees that the next beat is sent when it is due, which may be sooner for a write that has just joined it. It needs r.mu.
func (r *Relay) wantBeat() *beat {
	s := &r.beats
	if s.next == nil {
		s.next = &beat{make(chan struct{}), make(chan struct{})}
	}
	switch {
	case s.running:
		s.overlapped = true
	case s.timer == nil:
		s.timer = time.AfterFunc(r.untilBeat(), r.beat)
	case r.untilBeat() <= 0 && s.timer.Stop():
		s.timer.Reset(0)
	}
	return s.next
}

// untilBeat returns the time until the first multiple of beatEvery after the last beat, by the time of day and the group's phase.
// It goes by the monotonic clock, so no step of the time of day makes a wait longer.
func (r *Relay) untilBeat() time.Duration {
	s := &r.beats
	if !s.overlapped && s.writes >= max(s.lastWrites, 1) && (s.lastWrites == 1 || time.Since(s.overAt) < returnWithin) {
		return 0 // The last beat's writers send batch after batch, and have nobody else to wait for.
	}
	shifted := s.sentAt.Add(-time.Duration(r.group.phase * float64(beatEvery)))
	return time.Until(s.sentAt.Add(beatEvery - shifted.Sub(shifted.Truncate(beatEvery))))
}

// beat sends the deliveries whose owners are free, and returns when the beat is over.
func (r *Relay) beat() {
	s := &r.beats
	r.mu.Lock()
	b, due := s.next, r.takeDue()
	s.next, s.timer, s.running, s.overlapped = nil, nil, true, false
	s.sentAt, s.lastWrites, s.writes = time.Now(), s.writes, 0
	pause := max(longestPause, s.usual/2)
	r.mu.Unlock()

	makeWay := sync.OnceFunc(func() {
		close(b.madeWay)
		if s.running = false; s.next != nil {
			r.wantBeat()
		}
	})
	if len(due) > 0 {
		r.counts.beats.Add(1)
		limit := time.AfterFunc(pause, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			makeWay()
		})
		r.send(due)
		limit.Stop()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	s.overAt = time.Now()
	close(b.over)
	makeWay()
}

// isFree reports whether a member may be sent another delivery of a flow. It needs Relay.mu.
//
// Where beats may overlap, deliveries that are merely slow, as the member's last ones were, keep none waiting: that would double a share's time.
// They are spaced evenly.
// One that is overdue does, since its owner may have died, and all that is sent there would be unknown.
func (m *member) isFree(f flow, now time.Time, overlap bool) bool {
	inFlight := 0
	for _, d := range m.deliveries {
		if d.flow != f || d.sentAt.IsZero() {
			continue
		}
		age := now.Sub(d.sentAt)
		if inFlight++; inFlight == mostInFlight || !overlap || age <= m.lately/mostInFlight || age >= 2*m.lately {
			return false
		}
	}
	return true
}

// takeDue returns the deliveries of a beat, and declines those whose owners have not answered the last. It needs r.mu.
func (r *Relay) takeDue() (due []*delivery) {
	now := time.Now()
	r.beats.waiting = slices.DeleteFunc(r.beats.waiting, func(d *delivery) bool {
		switch {
		case !d.to.isFree(d.flow, now, !d.background && r.beats.usual < tooSlowToOverlap):
			return false
		case d.to.heard == nil:
			d.end(receiptOf(errUnreached, len(d.shares)))
		default:
			d.sentAt, due = now, append(due, d)
		}
		return true
	})
	return due
}

// send starts some deliveries, and waits for all that are not stragglers.
func (r *Relay) send(due []*delivery) {
	began, left := time.Now(), len(due)
	half, all := make(chan struct{}), make(chan struct{})
	c := &carrier{relay: r, expected: len(due)}
	for _, d := range due {
		go func() {
			receipt := r.deliver(d, c)
			r.mu.Lock()
			defer r.mu.Unlock()
			if !receipt.declined() {
				r.hear(d.to, receipt)
			}
			took, telling := time.Since(began), receipt.Reading.BootID != 0 && !d.background
			if telling {
				d.to.lately = max(took, d.to.lately-d.to.lately/8)
			}
			d.end(receipt)
			if slices.ContainsFunc(d.to.deliveries, func(next *delivery) bool { return next.sentAt.IsZero() }) {
				r.wantBeat()
			}
			left--
			if left == len(due)/2 {
				close(half)
				if telling && left > 0 { // One owner alone may be the slow one.
					r.beats.usual += (took - r.beats.usual) / 4
				}
			}
			if left == 0 {
				close(all)
			}
		}()
	}

	awaitClose(half, longestBeat)
	took := time.Since(began)
	awaitClose(all, min(max(leastGrace, took), longestBeat-took))
}

func awaitClose(c <-chan struct{}, longest time.Duration) {
	limit := time.NewTimer(longest)
	defer limit.Stop()
	select {
	case <-c:
	case <-limit.C:
	}
}
