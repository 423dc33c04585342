package window

import (
	"iter"
	"time"
)

const (
	// slice is long enough to even out what a window carries, and short beside most deadlines.
	slice = 250 * time.Millisecond
	// A line sheds load until nobody has missed a deadline for shedFor. Misses come in bursts, a slice apart.
	shedFor = 2 * slice
	// After shedAtMost it starts afresh. Callers that wait for their answers might all be served in turn, and yet
	// be shed for ever: those that are passed over miss their deadlines, and come again.
	shedAtMost = 15 * time.Second
	// It also starts afresh this long after a stall, whose misses are no sign of a surge.
	afreshAfter = 5 * slice
	// A line lags once it has had favoured waiters for lagAfter. Other lines then look past at most mostHeld waiters that it has too.
	lagAfter = 100 * time.Millisecond
	mostHeld = 64
	// A lag counts for lagAtMost after the server's last answer.
	lagAtMost = time.Second
	// Again is for Line.Next.
	Again = slice
)

// Waiter is a place in a Line.
type Waiter[T any] struct {
	Value T
	// Since is when the caller first asked, and so stays the same from attempt to attempt. Deadline may be zero.
	Since, Deadline time.Time
	Favoured        bool   // See Line.Favour.
	Batch           *Batch // Nil unless its caller waits in other lines too.
	// Chosen is set by Line.Next, if the line has a backlog. The rest of the batch should then be favoured, once this part has been served.
	Chosen bool

	in             *list[T]
	previous, next *Waiter[T]
}

// Line holds those who wait for a window. The zero value is ready.
//
// It serves the oldest first, for as long as that serves them all. Once some miss their deadlines, the oldest
// are about to miss theirs, and would keep every later one waiting as long. So it then sheds load: at the end
// of each slice of time it passes over those that are left from the slice before, who go only when the window is calm and empty.
//
// A batch is worth something only if all its servers serve it. So all lines cut at the same moments, and see Favour and Batch.
type Line[T any] struct {
	favoured, fresh, passed, dropped list[T]

	busySince time.Time // Zero if it has been empty since Next was last called.
	lag       lag

	missedAt    time.Time // When a waiter last missed its deadline.
	shedSince   time.Time
	missedAfter time.Duration // How long that one was given.
}

// Len counts those who may yet be served.
func (l *Line[T]) Len() int { return l.favoured.count + l.fresh.count + l.passed.count }

// Empty reports whether all have been removed, the dropped too.
func (l *Line[T]) Empty() bool { return l.Len()+l.dropped.count == 0 }

// Sheds reports whether the line is shedding load.
func (l *Line[T]) Sheds(now time.Time) bool {
	return !l.missedAt.IsZero() && now.Sub(l.missedAt) < shedFor
}

// Favour lets a waiter go first from now on. It is for the rest of a batch, of which a Chosen part has been served.
func (l *Line[T]) Favour(w *Waiter[T], now time.Time, of *Window) {
	if w.Favoured = true; w.in == &l.fresh || w.in == &l.passed {
		w.moveTo(&l.favoured)
		l.noteLag(now, of)
	}
}

// Push adds a waiter. One that comes back from an attempt is among the oldest, and goes to the front.
func (l *Line[T]) Push(w *Waiter[T]) {
	if w.Batch.join(&l.lag); l.Len() == 0 {
		l.busySince = time.Time{}
	}
	f := &l.fresh
	if w.Favoured {
		f = &l.favoured
	}
	if f.count > 0 && w.Since.Sub(f.first.Since) < f.last.Since.Sub(w.Since) {
		f.insert(w, nil, f.first)
	} else {
		f.insert(w, f.last, nil)
	}
}

// Remove takes a waiter out, and reports whether it was in.
func (l *Line[T]) Remove(w *Waiter[T]) bool {
	if w.in == nil {
		return false
	}
	w.in.remove(w)
	return true
}

// Leave is Remove for a caller that has given up.
func (l *Line[T]) Leave(w *Waiter[T], now time.Time, of *Window) bool {
	if w.in != nil && w.in != &l.dropped && !w.Deadline.IsZero() && !now.Before(w.Deadline) {
		l.miss(w, now, of)
	}
	defer l.noteLag(now, of)
	return l.Remove(w)
}

// Next yields those who may go in the window's next call, in order. The loop may remove the one that it is given.
//
// If it yields nobody, and Len is not zero, ask again after Again.
//
// It drops those whose deadline is too near for the window's usual call. They stay until they leave, unserved.
func (l *Line[T]) Next(now time.Time, of *Window) iter.Seq[*Waiter[T]] {
	return func(yield func(*Waiter[T]) bool) {
		if l.busySince.IsZero() {
			l.busySince = now
		}
		defer l.noteLag(now, of)
		for _, from := range [...]*list[T]{&l.passed, &l.fresh} {
			for from.first != nil && tooLate(from.first, now, of) {
				l.drop(from.first, now, of)
			}
		}
		if w := l.fresh.first; w != nil && of.stalled(now) && !w.Deadline.IsZero() && w.Deadline.Sub(now) < now.Sub(w.Since)/4 {
			l.miss(w, now, of) // If each were sent just before its deadline, none would ever miss it here, nor be answered.
		}
		order := []*list[T]{&l.favoured, &l.passed, &l.fresh}
		if l.Sheds(now) && !of.justResumed(now) { // A stall's backlog may be served in a moment.
			l.passOver(now, of)
			if order[1], order[2] = order[2], order[1]; of.calls > 0 || !of.Calm(now) {
				order = order[:2]
			}
		}
		held := 0
		for _, from := range order {
			for w := from.first; w != nil && held < mostHeld; {
				next := w.next
				w.Chosen = l.Sheds(now) || now.Sub(l.busySince) > slice && now.Sub(w.Since) > slice
				switch tied := w.Chosen && w.Batch != nil; {
				case tooLate(w, now, of) || tied && w.Batch.lost.Load():
					l.drop(w, now, of)
				case tied && !w.Favoured && w.Batch.lagsBeside(&l.lag, now):
					held++
				case !yield(w):
					return
				}
				w = next
			}
		}
	}
}

// noteLag lets a lag lapse with the server's answers, so one that stands still holds up no other.
func (l *Line[T]) noteLag(now time.Time, of *Window) {
	was, until := l.lag.spell.Load(), of.answeredAt.Add(lagAtMost)
	switch {
	case l.favoured.count > 0 && was == nil:
		l.lag.spell.Store(&spell{now.Add(lagAfter), until})
	case l.favoured.count > 0:
		l.lag.spell.Store(&spell{was.from, until})
	case was != nil:
		l.lag.spell.Store(nil)
	}
}

// passOver drops those that it has passed over for half their time, so that a backlog ends soon after its surge.
// But a caller who is more patient than those that miss their deadlines must not starve, and goes first in the end.
func (l *Line[T]) passOver(now time.Time, of *Window) {
	for cut := now.Add(-slice).Truncate(slice); l.fresh.first != nil && l.fresh.first.Since.Before(cut); {
		l.fresh.first.moveTo(&l.passed)
	}
	if of.stalled(now) { // Any of them may yet be served.
		return
	}
	soon := of.resumedAt.Add(afreshAfter)
	afresh := now.Sub(l.shedSince) > shedAtMost || l.shedSince.Before(soon) && !now.Before(soon)
	for w := l.passed.first; w != nil; w = l.passed.first {
		waited, given := now.Sub(w.Since), w.Deadline.Sub(w.Since)
		if patient := w.Deadline.IsZero() || given > 2*l.missedAfter; patient && (afresh || waited > l.missedAfter) {
			l.Favour(w, now, of)
		} else if !patient && (afresh || waited > given/2) {
			l.drop(w, now, of)
		} else {
			break
		}
	}
	if afresh {
		l.missedAt = time.Time{}
	}
}

// tooLate spares a waiter that has half of its time left, since its call may be far quicker than the usual one.
func tooLate[T any](w *Waiter[T], now time.Time, of *Window) bool {
	return !w.Deadline.IsZero() && w.Deadline.Sub(now) <= min(2*of.expected(now), now.Sub(w.Since))
}

func (l *Line[T]) drop(w *Waiter[T], now time.Time, of *Window) {
	if l.miss(w, now, of); w.Batch != nil {
		w.Batch.lost.Store(true)
	}
	w.moveTo(&l.dropped)
}

func (l *Line[T]) miss(w *Waiter[T], now time.Time, of *Window) {
	if w.Since.Before(of.resumedAt) && now.Sub(of.resumedAt) >= afreshAfter {
		return // The stall took its time.
	}
	if !l.Sheds(now) {
		l.shedSince = now
	}
	l.missedAt, l.missedAfter = now, w.Deadline.Sub(w.Since)
}

// Drain removes all the waiters, and returns their values.
func (l *Line[T]) Drain() (values []T) {
	for _, from := range [...]*list[T]{&l.dropped, &l.favoured, &l.passed, &l.fresh} {
		for from.first != nil {
			values = append(values, from.first.Value)
			from.remove(from.first)
		}
	}
	return values
}

func (w *Waiter[T]) moveTo(to *list[T]) {
	w.in.remove(w)
	to.insert(w, to.last, nil)
}

// list is linked through its waiters, so that one leaves it at a cost that does not depend on the others.
type list[T any] struct {
	first, last *Waiter[T]
	count       int
}

func (l *list[T]) insert(w, previous, next *Waiter[T]) {
	w.in, w.previous, w.next = l, previous, next
	*l.after(previous), *l.before(next) = w, w
	l.count++
}

func (l *list[T]) remove(w *Waiter[T]) {
	*l.after(w.previous), *l.before(w.next) = w.next, w.previous
	w.in, w.previous, w.next = nil, nil, nil
	l.count--
}

func (l *list[T]) after(w *Waiter[T]) **Waiter[T] {
	if w == nil {
		return &l.first
	}
	return &w.next
}

func (l *list[T]) before(w *Waiter[T]) **Waiter[T] {
	if w == nil {
		return &l.last
	}
	return &w.previous
}
