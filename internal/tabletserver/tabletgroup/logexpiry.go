package tabletgroup

// A deleted cell is still in the log, in the record that wrote it. A quiet server would keep that segment for ever. So records
// expire: their segment is closed, the tablets that need it are flushed, and it is trimmed. docs/design/compaction.md has the bounds.

import (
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

// ExpireLog has all that is in the log now leave the disks soon.
func (l *Lane) ExpireLog() { l.Log.Expire(l.Log.Durable()) }

// isShortLived reports whether a tablet's deleted cells must leave the disks, as its windows do, sooner than they would leave the log.
func isShortLived(c tablet.Contents) bool {
	retention := c.Retention()
	return retention > 0 && retention < time.Hour.Microseconds()
}

// hurryLogExpiry is called when cells of a tablet may have been deleted.
func (l *Lane) hurryLogExpiry(c tablet.Contents) {
	if !isShortLived(c) {
		return
	}
	at := time.Now().Add(max(time.Duration(c.Retention())*time.Microsecond/2, minLogExpiry))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.expireLogAt.IsZero() || at.Before(l.expireLogAt) {
		l.expireLogAt = at
	}
}

// logExpiry belongs to the goroutine that trims the log.
type logExpiry struct {
	mark       ids.Position // What was durable
	markedAt   time.Time    // at this moment.
	shortLived map[*held]tablet.Contents
}

func (e *logExpiry) review(l *Lane) {
	if time.Since(e.markedAt) >= maxLogAge/2 {
		l.Log.Expire(e.mark)
		e.mark, e.markedAt = l.Log.Durable(), time.Now()
	}

	left := e.shortLived
	e.shortLived = map[*held]tablet.Contents{}
	for h := range l.all() {
		delete(left, h)
		if c := h.data.Contents(); isShortLived(c) {
			e.shortLived[h] = c
			if h.data.HasBufferedDeletes() {
				l.hurryLogExpiry(c)
			}
		}
	}
	for _, c := range left { // This server will not hear of their deletes.
		l.hurryLogExpiry(c)
	}

	l.mu.Lock()
	due := !l.expireLogAt.IsZero() && time.Now().After(l.expireLogAt)
	if due {
		l.expireLogAt = time.Time{}
	}
	l.mu.Unlock()
	if due {
		l.ExpireLog()
	}
}
