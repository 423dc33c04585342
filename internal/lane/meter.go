package lane

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/split"
	"github.com/terntables/tern/internal/wire"
)

const (
	// measureEvery is how often counts become rates, and decisions follow them.
	measureEvery = 250 * time.Millisecond
	// smoothing is the weight of the latest period in a rate.
	smoothing = 0.3
	// readLoad is how many written cells a read is reckoned to cost.
	readLoad = 20
)

// meter measures a tablet's traffic.
type meter struct {
	writes, bytes, reads atomic.Int64                  // In the present period.
	sampler              atomic.Pointer[split.Sampler] // Only while the tablet is busy.

	load              atomic.Int64 // Lately, in cells written a second or what costs as much.
	growth            atomic.Int64 // What load is expected to rise by.
	unwritten, unused atomic.Int64 // For how many nanoseconds.
	flushBytes        atomic.Int64 // What was buffered at the last flush,
	flushedBytes      atomic.Int64 // and what that became.

	// Only the goroutine that measures uses these, once the tablet is in the layout.
	periods                          int
	writesPerS, bytesPerS, readsPerS float64

	splitting splitting
}

func (m *meter) wrote(cells, bytes int, anyKey func() []byte) {
	m.writes.Add(int64(cells))
	m.bytes.Add(int64(bytes))
	if s := m.sampler.Load(); s != nil {
		s.Observe(int64(cells), anyKey)
	}
}

func (m *meter) read(key []byte) {
	m.reads.Add(1)
	if s := m.sampler.Load(); s != nil {
		s.Observe(readLoad, func() []byte { return key })
	}
}

// weight is the load to plan for.
func (m *meter) weight() int64 { return m.load.Load() + m.growth.Load() }

// shrinkage is about how much file a byte of buffer makes.
func (m *meter) shrinkage() float64 {
	if flushed := m.flushedBytes.Load(); flushed > 0 {
		return float64(flushed) / float64(max(m.flushBytes.Load(), flushed))
	}
	return 1.0 / bufferShrinks
}

func (m *meter) unwrittenFor() time.Duration { return time.Duration(m.unwritten.Load()) }

// endPeriod returns the period's load.
func (m *meter) endPeriod(elapsed time.Duration) int64 {
	writes, reads := m.writes.Swap(0), m.reads.Swap(0)
	weight := smoothing
	if m.periods++; m.periods <= 2 {
		weight = 1 // There is no past, and the tablet was here for only part of the first.
	}
	smooth := func(rate *float64, count int64) { *rate += weight * (float64(count)/elapsed.Seconds() - *rate) }
	smooth(&m.writesPerS, writes)
	smooth(&m.bytesPerS, m.bytes.Swap(0))
	smooth(&m.readsPerS, reads)
	if m.periods > 1 {
		m.load.Store(int64(m.writesPerS + readLoad*m.readsPerS))
	}
	if m.unwritten.Add(int64(elapsed)); writes > 0 {
		m.unwritten.Store(0)
	}
	if m.unused.Add(int64(elapsed)); writes+reads > 0 {
		m.unused.Store(0)
	}
	return writes + readLoad*reads
}

// totals is what the last period showed of the whole lane.
type totals struct {
	writesPerS, readsPerS float64
	throttled             int
	judging               bool // A tablet has become too busy, and its keys are being sampled.
	notes                 []string
}

// maxObstacles bounds the notes about tablets that splitting cannot help.
const maxObstacles = 3

func (l *Lane) measureInBackground() {
	for last := time.Now(); backoff.Sleep(l.ctx, measureEvery) == nil; {
		now := time.Now()
		l.measure(now.Sub(last))
		last = now
	}
}

func (l *Lane) measure(elapsed time.Duration) {
	var t totals
	advice := l.advice.Load()
	backlog, tablets := l.backlog(elapsed)
	for h := range l.all() {
		load := h.meter.endPeriod(elapsed)
		t.writesPerS += h.meter.writesPerS
		t.readsPerS += h.meter.readsPerS
		h.watchLoad(load, elapsed, advice, &t)
		if l.adjustThrottle(h, backlog, tablets, elapsed) {
			t.throttled++
		}
	}
	if t.throttled > 0 {
		t.notes = append(t.notes, fmt.Sprintf(
			"compaction is %v behind, so writes to %d tablets are being slowed: add servers, or check the disks and `tern settings`",
			backlog.Lately.Round(time.Second), t.throttled))
	}
	l.totals.Store(&t)
}

// Load sums up the lane's tablets.
func (l *Lane) Load() wire.Load {
	t := l.totals.Load()
	load := wire.Load{
		WritesPerS: t.writesPerS, ReadsPerS: t.readsPerS, Throttled: t.throttled,
		BufferBytes: l.Env.BufferBytes(), LogBytes: l.Log.BytesAfter(l.flushedThrough()),
		Flushing: l.flushes.Load() > 0, MergedBytes: l.mergeMeter.total.Load(),
	}
	for h := range l.all() {
		n := h.currentNeed()
		load.Tablets++
		load.StoredBytes += h.row.Load().Bytes
		load.MostFiles = max(load.MostFiles, n.depth)
		load.DebtBytes += n.bytes
	}
	return load
}

// note records how some background work went.
func (l *Lane) note(chore string, err error) {
	if l.ctx.Err() == nil {
		l.trouble.Report(l.Logger, chore, err)
	}
}

// Notes returns what a person should know about the lane.
func (l *Lane) Notes() []string { return slices.Concat(l.trouble.Notes(), l.totals.Load().notes) }
