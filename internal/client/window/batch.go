package window

import (
	"sync/atomic"
	"time"
)

// Batch ties together the waiters of one write, in the lines of its servers. Its methods need no line's lock.
//
// In a surge no two lines move at quite the same pace. The quicker would run ahead, and spend its
// server on batches that the slower will drop, while that server refuses other clients what their batches lack.
type Batch struct {
	lost  atomic.Bool           // One of its waiters has been dropped.
	lines []atomic.Pointer[lag] // The first so many are set.
	count int
}

// Reset readies a batch, none of whose waiters is in a line, for so many lines.
func (b *Batch) Reset(lines int) {
	if cap(b.lines) < lines {
		b.lines = make([]atomic.Pointer[lag], lines)
	}
	clear(b.lines)
	*b = Batch{lines: b.lines[:lines]}
}

// join is only for the goroutine that pushes the batch's waiters. It leaves out the lines that only later attempts come to.
func (b *Batch) join(l *lag) {
	if b != nil && b.count < len(b.lines) && (b.count == 0 || b.lines[b.count-1].Load() != l) {
		b.lines[b.count].Store(l)
		b.count++
	}
}

// lagsBeside reports whether any of its lines but one lags.
func (b *Batch) lagsBeside(own *lag, now time.Time) bool {
	for i := range b.lines {
		if l := b.lines[i].Load(); l != nil && l != own && l.holds(now) {
			return true
		}
	}
	return false
}

// lag says when a line is taken to be busy with the rest of batches that others have begun.
type lag struct{ spell atomic.Pointer[spell] }

type spell struct{ from, until time.Time }

func (l *lag) holds(now time.Time) bool {
	s := l.spell.Load()
	return s != nil && now.After(s.from) && now.Before(s.until)
}
