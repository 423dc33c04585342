package rowlock

// A client's write waits only briefly for its row, since it holds memory meanwhile. Behind slow updates that follow
// each other it would hardly ever be there when the row is released. So a write that a slow holder has kept out
// leaves a reservation behind, which holds no memory. Once that holder has gone, only the writes that have such a reservation
// get the row, each once. Those that are kept out meanwhile form the next round.
//
// Reservations only refuse writes, and so no promise rests on them.

import (
	"maps"
	"time"
)

const (
	// slowHold is how long a holder must keep its row for others to be owed a turn. It is more than a
	// write waits for room and for throttles, so overload alone makes no rounds.
	slowHold = time.Second
	// reservationKept is how long a reservation waits for its write to be sent again. A client pauses for up to 0.75 s.
	reservationKept = 1500 * time.Millisecond
	// resendBytesPerS adds the time that a large call needs to arrive, up to maxResend.
	resendBytesPerS = 8 << 20
	maxResend       = 8 * time.Second
	// maxReservations bounds each round of a row.
	maxReservations = 1024
)

// Fingerprint returns a hash of what a write does to its row, which is the same in each of its attempts. It is seldom called.
type Fingerprint func() uint64

// round has the times at which reservations expire, by fingerprint.
type round map[uint64]time.Time

func (r round) prune() {
	now := time.Now()
	maps.DeleteFunc(r, func(_ uint64, expires time.Time) bool { return !now.Before(expires) })
}

// reservations are those of one row. They are guarded by Table.mu.
type reservations struct {
	owed round // While it has any, nobody else gets the row.
	next round
}

// keep gives a write a reservation, or renews the one that it has.
func (p *reservations) keep(write uint64, callBytes int) {
	r := p.owed
	if _, owed := r[write]; !owed {
		if p.next == nil {
			p.next = round{}
		}
		r = p.next
	}
	if len(r) >= maxReservations {
		r.prune()
	}
	if _, renewed := r[write]; renewed || len(r) < maxReservations {
		r[write] = time.Now().Add(reservationKept + min(time.Duration(callBytes)*time.Second/resendBytesPerS, maxResend))
	}
}

// any reports whether some write is owed a turn, or may come to be.
func (p *reservations) any() bool { return len(p.owed)+len(p.next) > 0 }

// take reports whether a write may have the row, which is free, and if so uses up its reservation.
func (p *reservations) take(write uint64) bool {
	if _, owed := p.owed[write]; !owed {
		if p.owed.prune(); len(p.owed) > 0 {
			return false
		}
	}
	delete(p.owed, write)
	delete(p.next, write)
	return true
}

// released is told how long the row was held.
func (p *reservations) released(after time.Duration) {
	p.owed.prune()
	p.next.prune()
	if len(p.owed) == 0 && after >= slowHold {
		p.owed, p.next = p.next, nil
	}
}
