package wal

import (
	"math"
	"time"

	"github.com/terntables/tern/internal/storage/storerpc"
)

// A commit costs the writer and three nodes as much CPU as some hundred rows do, however few it covers. So a log with several
// callers has a budget of one commit in each beat. Its first record in a beat goes at once, and later ones when the next begins.
// Beats are aligned to the time of day, so the records of many logs reach a node together, and share the sync of its journal.
//
// Callers who wait for each answer before they send again would only be slowed by that. So the log now and then tries a longer or a
// shorter beat, and keeps the longest that costs no throughput. A lone writer has none.

const (
	// Each level has twice the beat of the one before. Level 0 has none.
	shortestBeat = 1500 * time.Microsecond
	// Those who send single rows want their answer, so rowLevel is the most that a record waits which is Urgent or under batchBytes.
	rowLevel, batchLevel = 2, 4
	batchBytes           = 2 << 10
	// A log is crowded if it has so many records in each of the longest beats that they may wait for. They may then wait for twice as long.
	crowdRecords = 2
	// enoughBytes are worth a commit of their own.
	enoughBytes = 256 << 10

	// A period is a whole number of beats of any level. Throughput is compared between one and the next.
	period = 120 * time.Millisecond
	// restPeriods pass after a trial that has changed nothing.
	restPeriods = 8
	// A writer is lone once no record has come beside another for lonePeriods.
	lonePeriods = 8
	// leastMargin is the smallest difference in throughput that counts. With few records, chance makes it more.
	leastMargin = 0.04
)

// gatherer decides when records are sent. The zero value is ready. Writer.mu guards it.
type gatherer struct {
	level   int
	trial   int  // What this period adds to level: -1, 0 or 1.
	goDown  bool // The direction of the next trial.
	rest    int  // Periods before that.
	company int  // Periods before the writer counts as lone.
	extra   int  // One while the log is crowded.

	ends      time.Time // This period does.
	now, last tally     // Of this period, and the one before.
	sentAt    time.Time
}

// tally sums up the records of a period.
type tally struct {
	records, cells float64
	batches        bool // One of them may wait for batchLevel.
}

// add counts a record, and returns when it is to be sent. beside says that an earlier one is not yet durable.
func (g *gatherer) add(now time.Time, bytes int, contents Contents, beside bool) time.Time {
	if !now.Before(g.ends) {
		g.endPeriod(now)
	}
	if beside {
		g.company = lonePeriods
	}
	level, isBatch := g.level+g.trial, !contents.Urgent && bytes >= batchBytes
	if !isBatch {
		level = min(level, rowLevel+g.extra)
	}
	g.now = tally{g.now.records + 1, g.now.cells + float64(max(contents.Cells, 1)), g.now.batches || isBatch}
	if level == 0 {
		return now
	}
	return nextMultiple(g.sentAt, beatOf(level))
}

func beatOf(level int) time.Duration { return shortestBeat << (level - 1) }

// pace returns the first byte of a message to a quiet segment.
func (g *gatherer) pace() []byte {
	if g.level+g.trial > 0 {
		return []byte{storerpc.OnTheBeat}
	}
	return []byte{storerpc.Alone}
}

// nextMultiple keeps the monotonic reading of t, so no step of the clock makes a wait longer than d.
func nextMultiple(t time.Time, d time.Duration) time.Time { return t.Add(d - t.Sub(t.Truncate(d))) }

// endPeriod judges a trial, or begins one.
func (g *gatherer) endPeriod(now time.Time) {
	idle := int(min(now.Sub(g.ends)/period, lonePeriods))
	top := rowLevel
	if g.now.batches {
		top = batchLevel
	}
	if g.extra = 0; idle == 0 && g.now.records >= float64(crowdRecords*period/beatOf(top)) {
		g.extra = 1
	}
	top += g.extra
	g.level = min(g.level, top)
	switch g.company -= 1 + idle; {
	case g.company <= 0:
		*g = gatherer{sentAt: g.sentAt}
	case g.trial != 0:
		margin := max(leastMargin, 1/math.Sqrt(g.last.records))
		if gain := g.now.cells/g.last.cells - 1; g.trial > 0 && gain > -margin || gain > 2*margin {
			g.level = min(max(g.level+g.trial, 0), top)
		} else {
			g.rest, g.goDown = restPeriods, !g.goDown
		}
		g.trial = 0
	case g.rest > 0:
		g.rest--
	default:
		if g.trial, g.goDown = 1, g.level == top || g.goDown && g.level > 0; g.goDown {
			g.trial = -1
		}
	}
	g.ends, g.now, g.last = nextMultiple(now, period), tally{}, g.now
}

// gather sends the latest record with those that are held, or holds it too. It needs w.mu.
func (w *Writer) gather(now time.Time, bytes int, contents Contents) {
	at := w.gatherer.add(now, bytes, contents, len(w.pending) > 1 && !w.config.Prompt)
	if w.heldBytes += int64(bytes); w.heldBytes >= enoughBytes || !at.After(now) {
		w.release(now)
	} else if w.releaseAt.IsZero() || at.Before(w.releaseAt) {
		w.releaseAt = at
		w.wakeAt(at, now)
	}
}

// release gives the replicas all records that are held. It needs w.mu.
func (w *Writer) release(now time.Time) {
	for _, l := range w.open {
		l.enqueue(w.pending[w.released:], now)
	}
	w.commits.began(w.last.Load(), now)
	w.released, w.heldBytes, w.releaseAt, w.gatherer.sentAt = len(w.pending), 0, time.Time{}, now
	w.stir()
}
