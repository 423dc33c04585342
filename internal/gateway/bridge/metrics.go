package bridge

import (
	"errors"
	"sync"
	"time"

	"github.com/terntables/tern/internal/observe/metrics"
)

// idleAfter is how long after its last batch a bridge is taken to have caught up.
const idleAfter = 5 * time.Second

// lag is how far a bridge is behind, in time. MQTT does not say how long a queue is, so it goes by the readings' own times.
type lag struct {
	mu      sync.Mutex
	oldest  time.Time     // When the batch that is next to be settled arrived, if there is one.
	settled time.Time     // When the last one with a row was.
	age     time.Duration // Of its newest reading, then.
}

func (l *lag) await(received time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.oldest = received
}

func (l *lag) settle(f *flight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.oldest = (time.Time{}); f.newest > 0 {
		l.settled, l.age = time.Now(), time.Since(f.newest.Time())
	}
}

// waiting returns for how long the oldest message has been held.
func (l *lag) waiting() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.oldest.IsZero() {
		return 0
	}
	return time.Since(l.oldest)
}

func (l *lag) behind() time.Duration {
	waited := l.waiting()
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.settled) > idleAfter {
		return waited
	}
	return max(waited, l.age)
}

func (b *Bridge) count(f *flight) {
	written := int64(f.gone)
	for _, why := range f.why {
		switch {
		case why == nil:
			written++
		case errors.Is(why, errExpired):
			b.Expired.Add(1)
		case !errors.Is(why, errLeft):
			b.Bad.Add(1)
		}
	}
	b.Written.Add(written)
	b.lag.settle(f)
}

// Report gives the bridge's metrics to a scrape.
func (b *Bridge) Report(report metrics.Report) {
	const setAside, help = "tern_ingest_set_aside_total", "Messages that went to the table of dead letters."
	report("tern_ingest_written_total", "Messages whose rows are durable.", float64(b.Written.Load()))
	report(setAside, help, float64(b.Bad.Load()), "reason", "bad")
	report(setAside, help, float64(b.Expired.Load()), "reason", "expired")
	report("tern_ingest_lag_seconds", "The age of the readings being written, or how long the oldest message has been held.", b.lag.behind().Seconds())
}
