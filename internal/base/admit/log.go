package admit

import (
	"math"
	"time"
)

// leastLogBytes may always wait for the log, so that one which has stalled, or been idle, can show its pace.
const leastLogBytes = 4 << 20

// logRoom bounds the bytes that are in the log and not durable: to what the log has lately stored in Limit and two usual syncs.
type logRoom struct {
	bytes  int64
	usual  time.Duration // What a write takes that has no backlog ahead of it.
	stored float64       // It fades,
	asOf   time.Duration // and is as of this time.
}

// logEntry is a request's part of that.
type logEntry struct {
	bytes int64
	since time.Duration
	alone bool // It had no backlog ahead of it.
}

func (l *logRoom) storedLately(now time.Duration) float64 {
	return l.stored * math.Exp(float64(l.asOf-now)/float64(Limit+2*l.usual))
}

func (l *logRoom) full(now time.Duration) bool {
	return l.bytes > leastLogBytes && float64(l.bytes-leastLogBytes) > l.storedLately(now)
}

func (l *logRoom) add(e *logEntry, bytes int64, now time.Duration) {
	if e.bytes == 0 {
		e.since, e.alone = now, l.bytes < leastLogBytes/4
	}
	e.bytes += bytes
	l.bytes += bytes
}

func (l *logRoom) remove(e *logEntry, now time.Duration) {
	if e.bytes == 0 {
		return
	}
	l.stored, l.asOf = l.storedLately(now)+float64(e.bytes), now
	if e.alone {
		l.usual += (now - e.since - l.usual) / 8
	}
	l.bytes -= e.bytes
	e.bytes = 0
}
