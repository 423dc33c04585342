package streams

import (
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/stream"
)

// mark is a round's stamp, and when the round began. Ages go by the latter, since stamps can be far from the time.
type mark struct {
	stamp stream.Stamp
	at    time.Time
}

// progress works the watermark out from the rounds' lists and the logs' answers. It does no I/O.
type progress struct {
	latest    mark
	watermark mark                             // Invariant: it is the least of latest and of what the logs that are not drained have published.
	counter   stream.Stamp                     // The highest that any log has told of.
	logs      map[ids.Incarnation]*logProgress // Those that the latest round has listed.
}

type logProgress struct {
	published mark // The log has no unpublished batch up to this, and can begin none.
	sealed    bool
	drained   bool  // It has none at all.
	asking    bool  // A goroutine is at work on it.
	failure   error // Of the last call.
}

// list begins a round, which has found a watermark stored, and some logs that are sealed or not.
func (p *progress) list(round mark, stored stream.Stamp, logs map[ids.Incarnation]bool) {
	if p.logs == nil { // The term's first.
		p.watermark.stamp = stored
		p.latest = p.watermark
	}
	next := make(map[ids.Incarnation]*logProgress, len(logs))
	for id, sealed := range logs {
		if next[id] = p.logs[id]; next[id] == nil { // The round before did not list it, so it has seen that round.
			next[id] = &logProgress{published: p.latest}
		}
		next[id].sealed = sealed
	}
	p.latest, p.logs = round, next
	p.advance()
}

// hear takes a log's answer to a round, and reports whether the watermark has risen.
func (p *progress) hear(log *logProgress, round mark, counter stream.Stamp, drained bool) bool {
	log.published, log.drained, log.failure = round, drained, nil
	p.counter = max(p.counter, counter)
	return p.advance()
}

func (p *progress) advance() (risen bool) {
	least := p.latest
	if _, log := p.slowest(); log != nil {
		least = log.published
	}
	if risen = least.stamp > p.watermark.stamp; risen {
		p.watermark = least
	}
	return risen
}

// slowest returns a log that is furthest behind the latest round, or nil if none is behind.
func (p *progress) slowest() (id ids.Incarnation, slowest *logProgress) {
	least := p.latest.stamp
	for other, log := range p.logs {
		if !log.drained && log.published.stamp < least {
			id, slowest, least = other, log, log.published.stamp
		}
	}
	return id, slowest
}
