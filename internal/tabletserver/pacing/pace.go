// Package pacing sets the speed at which one tablet group's merges write, and measures how fast
// they could.
//
// One brake is the limit that a person may set. Beside that, a merge that nothing waits for is bulk work: it takes
// only idle cores. It also rests while the log is slow, since its writes fill the disks' queues ahead of the log's syncs.
package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
)

const (
	// burstBytes is how far merging may get ahead of its limit.
	burstBytes = 64 << 10
	// A merge that has time rests for longestRest after each stint, if a commit of the log has lately taken slowCommit.
	stint       = 10 * time.Millisecond
	longestRest = 200 * time.Millisecond
	slowCommit  = 25 * time.Millisecond
	// No backlog hurries a merge that was ordered, so it rests for at most orderedRest times as long as it has worked.
	orderedRest = 3
)

// Pacer is safe for concurrent use.
type Pacer struct {
	limiter    *rate.Limiter
	total      atomic.Int64              // The bytes that all merges have written,
	unfinished atomic.Int64              // and the part of those that have not ended.
	lastSlow   atomic.Pointer[time.Time] // When a commit was.

	mu       sync.Mutex // Guards the fields below.
	limit    int64
	gauge    backpressure.Gauge
	working  int           // Merges that are running and not resting,
	since    time.Time     // as of this time.
	busy     time.Duration // In which any was, since the gauge was last told.
	observed int64         // What total was then.
}

// New returns a pacer with no limit.
func New() *Pacer { return &Pacer{limiter: rate.NewLimiter(rate.Inf, burstBytes)} }

// SetLimit takes bytes a second, or zero for no limit.
func (p *Pacer) SetLimit(limit int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if limit == p.limit {
		return
	}
	if p.limit = limit; limit > 0 {
		p.limiter.SetLimit(rate.Limit(limit))
	} else {
		p.limiter.SetLimit(rate.Inf)
	}
	p.gauge.Expect(limit)
	p.lap() // What was done under the old limit says nothing now.
}

// Limited reports whether there is a limit.
func (p *Pacer) Limited() bool { return p.limiter.Limit() != rate.Inf }

// Committed is told how long the log's commits take.
func (p *Pacer) Committed(waited time.Duration) {
	if waited >= slowCommit {
		p.lastSlow.Store(new(time.Now()))
	}
}

// LogIsSlow reports whether a commit has lately been.
func (p *Pacer) LogIsSlow() bool {
	last := p.lastSlow.Load()
	return last != nil && time.Since(*last) < longestRest
}

// Written returns the bytes that all merges have written.
func (p *Pacer) Written() int64 { return p.total.Load() }

// Budget returns the size of a merge that would not take long.
func (p *Pacer) Budget() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gauge.Budget()
}

// Backlog ends a period, and judges how far merging is behind. Due is the input of the
// merges that are running or overdue, and incoming is as for backpressure.Gauge.Observe.
func (p *Pacer) Backlog(elapsed time.Duration, due int64, incoming float64) backpressure.Backlog {
	p.mu.Lock()
	defer p.mu.Unlock()
	busy, written := p.lap()
	return p.gauge.Observe(elapsed, busy, written, max(due-p.unfinished.Load(), 0), incoming)
}

// lap returns the work since the last lap. It needs p.mu, as does countTime.
func (p *Pacer) lap() (busy time.Duration, written int64) {
	p.countTime()
	busy, written = p.busy, p.total.Load()-p.observed
	p.busy, p.observed = 0, p.observed+written
	return busy, written
}

func (p *Pacer) countTime() {
	now := time.Now()
	if p.working > 0 {
		p.busy += now.Sub(p.since)
	}
	p.since = now
}

func (p *Pacer) addWorking(merges int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.countTime()
	p.working += merges
}

// Merge is the writing of one file, by one goroutine.
type Merge struct {
	Ordered bool // Somebody waits for it.

	pacer   *Pacer
	task    workclass.Task
	hasTime func() bool
	written int64
	rested  time.Time
}

// Begin returns a merge, which must be ended. It is bulk work only while hasTime.
func (p *Pacer) Begin(task workclass.Task, hasTime func() bool) *Merge {
	p.addWorking(1)
	return &Merge{pacer: p, task: task, hasTime: hasTime, rested: time.Now()}
}

// Wait comes after so many bytes have been written.
func (m *Merge) Wait(ctx context.Context, bytes int) error {
	p := m.pacer
	for bytes > 0 {
		// No wait is long, since one that has begun does not hear of a new limit.
		n := min(bytes, int(min(1+p.limiter.Limit()/10, burstBytes)))
		if err := p.limiter.WaitN(ctx, n); err != nil {
			return err
		}
		bytes -= n
		m.written += int64(n)
		p.total.Add(int64(n))
		p.unfinished.Add(int64(n))
	}
	m.rest(ctx)
	return nil
}

func (m *Merge) rest(ctx context.Context) {
	p := m.pacer
	switch {
	case !m.hasTime() || p.Limited():
		m.task.Resume()
	case p.LogIsSlow() && time.Since(m.rested) >= stint:
		p.addWorking(-1) // The gauge is of how fast merging can go.
		rest := longestRest
		if m.Ordered {
			rest = min(rest, orderedRest*time.Since(m.rested))
		}
		_ = backoff.Sleep(ctx, rest)
		p.addWorking(1)
		m.rested = time.Now()
		m.task.Resume()
	default:
		p.addWorking(-1)
		m.task.Yield()
		p.addWorking(1)
	}
}

// End is called once, whether the merge has succeeded or not.
func (m *Merge) End() {
	m.pacer.unfinished.Add(-m.written)
	m.pacer.addWorking(-1)
}
