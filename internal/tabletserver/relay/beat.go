package relay

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/late"
)

const (
	// beatEvery is the time between a busy relay's calls to one owner. A batch waits half of it on average, and the cost of a group is nearly inverse to it.
	beatEvery = 10 * time.Millisecond
	// Once half of its owners have answered, a beat waits as long again for the others, and at least leastGrace. It is over by longestBeat.
	leastGrace, longestBeat = 4 * time.Millisecond, 2 * beatEvery
	// But if most have logged their shares by then, it is the disks that are slow, and it may last until the relay gives those up. A beat
	// that left without those owners would have only the few that are free, and all the rest would then wait for it too.
	longestCarriedBeat = longestBeat + carryTimeout
	// returnWithin is how soon after their answers writers must all be back to count as waiting for nothing else.
	returnWithin = beatEvery / 4
)

// schedule is the state of the beats, which follow each other and never overlap. Relay.mu guards it.
//
// An owner has one delivery of each flow in flight, which may outlast its beat. Its later shares wait for the first beat after that.
// So a slow owner gets fewer and larger calls, and holds up no other.
type schedule struct {
	waiting []*delivery   // Not sent, oldest first.
	over    chan struct{} // Closed when the next beat is over. Nil unless that beat is wanted.
	writes  int           // That wait for it.
	timer   *time.Timer   // Sends it. Nil while a beat is under way, or none is wanted.
	running bool          // A beat has been sent, and is not over.
	// overlapped says that the next was wanted before the last was over.
	overlapped bool

	sentAt, overAt time.Time // Of the last beat.
	lastWrites     int
}

// deliveryTo returns the delivery that a share of a flow for the member with some boot ID joins. It needs r.mu.
func (r *Relay) deliveryTo(bootID uint64, f flow, cells block.Span) (*delivery, error) {
	m := r.group.byBootID[bootID]
	if m == nil {
		return nil, errUnreached
	}
	for _, d := range slices.Backward(m.deliveries) {
		if d.flow == f && !d.sent && d.fits(cells) {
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
func (r *Relay) wantBeat() (over <-chan struct{}) {
	s := &r.beats
	if s.over == nil {
		s.over = make(chan struct{})
	}
	switch {
	case s.running:
		s.overlapped = true
	case s.timer == nil:
		s.timer = time.AfterFunc(r.untilBeat(), r.beat)
	case r.untilBeat() <= 0 && s.timer.Stop():
		s.timer.Reset(0)
	}
	return s.over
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
	over, due := s.over, r.takeDue()
	s.over, s.timer, s.running, s.overlapped = nil, nil, true, false
	s.sentAt, s.lastWrites, s.writes = time.Now(), s.writes, 0
	r.mu.Unlock()

	if len(due) > 0 {
		r.counts.beats.Add(1)
		r.send(due)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	s.running, s.overAt = false, time.Now()
	close(over)
	if s.over != nil {
		r.wantBeat()
	}
}

// takeDue returns the deliveries of a beat, and declines those whose owners have not answered the last. It needs r.mu.
func (r *Relay) takeDue() (due []*delivery) {
	r.beats.waiting = slices.DeleteFunc(r.beats.waiting, func(d *delivery) bool {
		switch {
		case slices.ContainsFunc(d.to.deliveries, func(other *delivery) bool { return other.sent && other.flow == d.flow }):
			return false
		case d.to.heard == nil:
			d.end(receiptOf(errUnreached, len(d.shares)))
		default:
			d.sent, due = true, append(due, d)
		}
		return true
	})
	return due
}

// send starts some deliveries, and waits for all that are not stragglers.
func (r *Relay) send(due []*delivery) {
	began, left := time.Now(), len(due)
	half, all := make(chan struct{}), make(chan struct{})
	// The calls have no deadline, which would keep an owner from seeing its write through.
	ctx, cancel := context.WithCancel(r.ctx)
	patience := time.AfterFunc(late.RelayWindow, cancel)
	c := &carrier{relay: r, expected: len(due)}
	for _, d := range due {
		go func() {
			receipt := r.deliver(ctx, d, c)
			r.mu.Lock()
			defer r.mu.Unlock()
			if !receipt.declined() {
				r.hear(d.to, receipt)
			}
			d.end(receipt)
			if slices.ContainsFunc(d.to.deliveries, func(next *delivery) bool { return !next.sent }) {
				r.wantBeat()
			}
			left--
			if left == len(due)/2 {
				close(half)
			}
			if left == 0 {
				close(all)
				patience.Stop()
				cancel()
			}
		}()
	}

	longest := longestBeat
	awaitClose(half, longest)
	if int(c.brought.Load()) > max(len(due)/2, 1) { // One owner alone may be the slow one.
		longest = longestCarriedBeat
	}
	awaitClose(half, longest-time.Since(began))
	took := time.Since(began)
	awaitClose(all, min(max(leastGrace, took), longest-took))
}

func awaitClose(c <-chan struct{}, longest time.Duration) {
	limit := time.NewTimer(longest)
	defer limit.Stop()
	select {
	case <-c:
	case <-limit.C:
	}
}
