package bridge

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/observe/metrics"
)

const (
	// idleAfter is how long a bridge must have held nothing before it is taken to have caught up.
	idleAfter = 5 * time.Second
	// futureAfter is how far ahead a reading's time must be to say nothing of the lag.
	futureAfter = time.Minute
)

// lag is how far a bridge is behind, in time. MQTT does not say how long a queue is, so it goes by the readings' own times.
type lag struct {
	mu        sync.Mutex
	held      int           // Batches.
	oldest    time.Time     // When the batch that is next to be settled arrived, if there is one.
	idleSince time.Time     // When the last was settled.
	age       time.Duration // Of the newest reading of the last flight, when that was settled.
}

// hold is told of each batch that arrives, and release of each that has been settled.
func (l *lag) hold(received time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isIdle() {
		l.age = 0
	}
	if l.held++; l.held == 1 {
		l.oldest = received
	}
}

func (l *lag) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held--; l.held == 0 {
		l.oldest, l.idleSince = time.Time{}, time.Now()
	}
}

// isIdle needs l.mu.
func (l *lag) isIdle() bool { return l.held == 0 && time.Since(l.idleSince) > idleAfter }

func (l *lag) await(received time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.oldest = received
}

func (l *lag) settle(newest tern.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest > 0 {
		l.age = time.Since(newest.Time())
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
	if l.isIdle() {
		return waited
	}
	return max(waited, l.age)
}

func (b *Bridge) count(f *flight) {
	written, newest, future := int64(0), tern.Timestamp(0), tern.At(time.Now().Add(futureAfter))
	for i, why := range f.why {
		if at := f.rows.rows[i].Timestamp; f.outcomes[i] != refused && at < future {
			newest = max(newest, at)
		}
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
	b.lag.settle(newest)
}

// Report gives the bridge's metrics to a scrape. To hold nothing means no lag only while the source is in step with its broker.
func (b *Bridge) Report(report metrics.Report, isInStep bool) {
	lag := b.lag.behind().Seconds()
	if lag == 0 && !isInStep {
		lag = math.NaN()
	}
	const setAside, help = "tern_ingest_set_aside_total", "Messages that went to the table of dead letters."
	report("tern_ingest_written_total", "Messages whose rows are durable.", float64(b.Written.Load()))
	report(setAside, help, float64(b.Bad.Load()), "reason", "bad")
	report(setAside, help, float64(b.Expired.Load()), "reason", "expired")
	report("tern_ingest_lag_seconds", "The age of the readings being written, or how long the oldest message has been held.", lag)
}
