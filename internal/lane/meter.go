package lane

import (
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/wire"
)

const (
	// measureEvery is how often counts become rates.
	measureEvery = 250 * time.Millisecond
	// smoothing is the weight of the latest interval in a rate.
	smoothing = 0.3
)

// meter measures a tablet's traffic.
type meter struct {
	writes, reads atomic.Int64 // Since they were last turned into rates.
	idle          atomic.Int64 // How long nothing has been written, in nanoseconds.

	writesPerS, readsPerS float64 // Only measure uses these.
}

func (m *meter) idleFor() time.Duration { return time.Duration(m.idle.Load()) }

func (m *meter) update(elapsed time.Duration) {
	writes, reads := m.writes.Swap(0), m.reads.Swap(0)
	m.writesPerS += smoothing * (float64(writes)/elapsed.Seconds() - m.writesPerS)
	m.readsPerS += smoothing * (float64(reads)/elapsed.Seconds() - m.readsPerS)
	if m.idle.Add(int64(elapsed)); writes > 0 {
		m.idle.Store(0)
	}
}

func (l *Lane) measureInBackground() {
	for last := time.Now(); backoff.Sleep(l.ctx, measureEvery) == nil; {
		now := time.Now()
		l.measure(now.Sub(last))
		last = now
	}
}

func (l *Lane) measure(elapsed time.Duration) {
	var rates wire.Load
	for h := range l.all() {
		h.meter.update(elapsed)
		rates.WritesPerS += h.meter.writesPerS
		rates.ReadsPerS += h.meter.readsPerS
	}
	l.totals.Store(&rates)
}

// Load sums up the lane's tablets.
func (l *Lane) Load() wire.Load {
	load := *l.totals.Load()
	load.Flushing = l.flushes.Load() > 0
	load.BufferBytes, load.LogBytes = l.Env.BufferBytes(), l.Log.BytesAfter(l.flushedThrough())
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
func (l *Lane) Notes() []string { return l.trouble.Notes() }
