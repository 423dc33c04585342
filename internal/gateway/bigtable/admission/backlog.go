package admission

import (
	"time"

	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
)

// backlog says that the bytes last read from a connection may have come long before.
type backlog struct {
	since time.Time
	read  time.Time
	more  bool // They filled the buffer, so the next may be as old.
	// throttled says that nothing has been read since, though more may have come.
	throttled bool
}

func (c *connection) Read(p []byte) (int, error) {
	c.rest()
	c.reading.Store(true)
	n, err := c.Conn.Read(p)
	c.reading.Store(false)
	c.resting.more = n == len(p)
	c.link.Crossed(n)
	since := c.server.pulse.BehindSince()
	if b := c.behind(); b.more {
		since = pulse.Earlier(since, b.since)
	}
	if !since.IsZero() {
		c.backlog.Store(&backlog{since: since, read: time.Now(), more: n == len(p)})
	}
	return n, err
}

// Throttled implements grpcconn.Handler. Calls that have lain unread must not look new, since their cancellations may lie behind them.
func (c *connection) Throttled(throttled bool) {
	b := c.behind()
	b.read, b.throttled = time.Now(), throttled
	c.backlog.Store(&b)
}

// behind returns the backlog for as long as it may take to begin its calls, and then a zero one.
func (c *connection) behind() backlog {
	switch b := c.backlog.Load(); {
	case b == nil:
	case time.Since(b.read) < pulse.ShortPause:
		return *b
	case b.throttled:
		return backlog{since: pulse.Earlier(b.since, b.read), more: true}
	default:
		c.backlog.CompareAndSwap(b, nil)
	}
	return backlog{}
}

func (c *connection) checkCaughtUp() error {
	if c.behind().more {
		return pulse.ErrCatchingUp
	}
	return nil
}
