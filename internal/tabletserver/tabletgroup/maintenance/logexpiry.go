package maintenance

// A deleted cell is still in the log, in the record that wrote it. A quiet server would keep that segment for ever. So records
// expire: their segment is closed, the tablets that need it are flushed, and it is trimmed. docs/design/compaction.md has the bounds.

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
)

const (
	// A record expires at between half this age and all of it. A busy log has trimmed it long before.
	maxLogAge = 50 * time.Minute
	// minLogExpiry bounds how often a table with a very short age limit has all the server's tablets flushed.
	minLogExpiry = 10 * time.Second
)

// isShortLived reports whether a tablet's deleted cells must leave the disks, as its windows do, sooner than they would leave the log.
func isShortLived(c tablet.Contents) bool {
	retention := c.Retention()
	return retention > 0 && retention < time.Hour.Microseconds()
}

// HurryLogExpiry is called when cells of a tablet may have been deleted.
func (m *Manager) HurryLogExpiry(c tablet.Contents) {
	if !isShortLived(c) {
		return
	}
	at := time.Now().Add(max(time.Duration(c.Retention())*time.Microsecond/2, minLogExpiry))
	e := &m.logExpiry
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.at.IsZero() || at.Before(e.at) {
		e.at = at
	}
}

type logExpiry struct {
	mu sync.Mutex // Guards at.
	at time.Time  // Unless it is zero, all that the log then has expires.

	// The rest belongs to the caller of ReviewLogExpiry.
	mark       ids.Position // What was durable when markDue last held.
	nextMark   time.Time
	shortLived map[*Tablet]tablet.Contents
}

// markDue holds once in half of maxLogAge. The first time is random, or servers that started together would flush all their tablets together.
func (e *logExpiry) markDue(now time.Time) bool {
	if e.nextMark.IsZero() {
		e.nextMark = now.Add(rand.N(maxLogAge / 2))
	}
	if now.Before(e.nextMark) {
		return false
	}
	e.nextMark = now.Add(maxLogAge / 2)
	return true
}

// ReviewLogExpiry tells the log which records have expired. One goroutine calls it, before each trim.
func (m *Manager) ReviewLogExpiry() {
	e := &m.logExpiry
	if e.markDue(time.Now()) {
		m.cfg.Log.Expire(e.mark)
		e.mark = m.cfg.Log.Durable()
	}

	left := e.shortLived
	e.shortLived = map[*Tablet]tablet.Contents{}
	for t := range m.group.All() {
		delete(left, t)
		if c := t.Data.Contents(); isShortLived(c) {
			e.shortLived[t] = c
			if t.Data.HasBufferedDeletes() {
				m.HurryLogExpiry(c)
			}
		}
	}
	for _, c := range left { // This server will not hear of their deletes.
		m.HurryLogExpiry(c)
	}

	e.mu.Lock()
	due := !e.at.IsZero() && time.Now().After(e.at)
	if due {
		e.at = time.Time{}
	}
	e.mu.Unlock()
	if due {
		m.cfg.Log.Expire(m.cfg.Log.Durable())
	}
}
