package budget

import (
	"sync"
	"time"
)

// turnSlack allows for frames, and for callers that are not served quite in turn.
const turnSlack = 64 << 10

// Link is a connection whose speed several callers share. One of them has not stalled while the
// link as a whole is fast enough, unless its even share has been twice what it needs. The zero value is ready.
type Link struct {
	mu      sync.Mutex // Guards the fields below.
	callers int64      // Those that are awaited for some bytes.
	total   int64      // All bytes that have crossed.
	share   int64      // The same, each divided among the callers of that moment.
	paid    time.Time  // The bytes that have crossed are enough until then. It is never over grace ahead.
}

// Crossed is told of the bytes that were sent or received.
func (l *Link) Crossed(bytes int) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total += int64(bytes)
	l.share += int64(bytes) / max(l.callers, 1)
	l.paid = now.Add(min(max(l.paid.Sub(now), 0)+timeFor(bytes), grace))
}

// join returns the share and the total by which a caller has had its turn. The share is above zero.
func (l *Link) join(bytes, ahead int) (turn, total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callers++
	return l.share + 2*int64(bytes) + turnSlack, l.total + int64(ahead)
}

func (l *Link) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callers--
}

func (l *Link) excuses(turn, total int64, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return (l.share < turn || l.total < total) && l.paid.After(now)
}
