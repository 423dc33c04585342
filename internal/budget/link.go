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
	share   int64      // All bytes that have crossed, each divided among the callers of that moment.
	paid    time.Time  // The bytes that have crossed are enough until then. It is never over grace ahead.
}

// Crossed is told of the bytes that were sent or received.
func (l *Link) Crossed(bytes int) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.share += int64(bytes) / max(l.callers, 1)
	l.paid = now.Add(min(max(l.paid.Sub(now), 0)+timeFor(bytes), grace))
}

// join returns the share by which a caller has had its turn. That is above zero.
func (l *Link) join(bytes int) (turn int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callers++
	return l.share + 2*int64(bytes) + turnSlack
}

func (l *Link) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callers--
}

func (l *Link) excuses(turn int64, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.share < turn && l.paid.After(now)
}
