package tuning

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/workclass"
)

// Whenever a goroutine becomes ready and one of Go's processors is idle, the runtime wakes a thread, which mostly finds the work
// already taken. That is a quarter of what a lightly loaded server costs. So in a wide cluster such a server has one processor, and gets
// them all at the first sign that work waits. Journals 928 and 1016 have the figures.
const (
	// A cluster is wide from so many table servers on. A smaller one would save under a core in all, and pay with longer waits in a burst.
	wideCluster = 32
	// lookAtLoadEvery is the least time between two looks. Work causes them, since so fast a timer would cost more than is saved.
	lookAtLoadEvery = 5 * time.Millisecond
	// The signs are that so much of a core was used between two looks, or that a goroutine has waited so long for a processor.
	burstCores = 0.9
	longWait   = 5 * time.Millisecond
	// A burst is so much work at least. One long scan is none.
	burstWork = 8 * time.Millisecond
	// The load is judged over calmFor. It is light below lightCores, and stays so up to heavyCores.
	calmFor                = time.Second
	lightCores, heavyCores = 0.3, 0.4
)

// load is a reading of counters.
type load struct {
	at        time.Duration
	used      time.Duration // Of the cores.
	longWaits uint64
}

func (l load) coresSince(before load) float64 {
	return float64(l.used-before.used) / float64(l.at-before.at)
}

// loadJudge decides whether one processor is enough. The zero value says no.
type loadJudge struct {
	light bool
	last  load
	burst load // The last before the looks that have all found a core in use.
	calm  load // The first of the time that is being judged.
}

func (j *loadJudge) add(now load, urgent bool) {
	if now.coresSince(j.last) < burstCores {
		j.burst = now
	}
	switch cores := now.coresSince(j.calm); {
	case urgent, now.longWaits > j.last.longWaits, now.used-j.burst.used >= burstWork:
		j.light, j.calm = false, now
	case now.at-j.calm.at >= calmFor:
		j.light, j.calm = cores < lightCores || j.light && cores < heavyCores, now
	}
	j.last = now
}

// processors applies a loadJudge. It is safe for concurrent use.
type processors struct {
	used      func() time.Duration
	longWaits func() uint64 // Needs mu.
	began     time.Time
	next      atomic.Int64 // Since began: when the next look is due.
	wide      atomic.Bool
	light     atomic.Bool
	changed   notify.Signal

	mu    sync.Mutex // Guards judge.
	judge loadJudge
}

// fitProcessors has effect for as long as the process lives.
func fitProcessors(used func() time.Duration) *processors {
	p := &processors{used: used, longWaits: countLongWaits(), began: time.Now(), changed: notify.NewSignal()}
	go func() {
		for tick := time.Tick(calmFor); ; {
			select {
			case <-p.changed:
				workclass.UseOneProcessor(p.light.Load())
			case <-tick: // For work that does not announce itself.
				p.look(false)
			}
		}
	}()
	return p
}

func (p *processors) setServers(n int) {
	if wide := n >= wideCluster; p.wide.Swap(wide) != wide {
		p.judgeLoad(true) // The load is judged afresh.
	}
}

func (p *processors) look(urgent bool) {
	if !p.wide.Load() {
		return
	}
	now := int64(time.Since(p.began))
	if next := p.next.Load(); !urgent && (now < next || !p.next.CompareAndSwap(next, now+int64(lookAtLoadEvery))) {
		return
	}
	p.judgeLoad(urgent)
}

func (p *processors) judgeLoad(urgent bool) {
	p.mu.Lock()
	p.judge.add(load{time.Since(p.began), p.used(), p.longWaits()}, urgent || !p.wide.Load())
	changed := p.light.Swap(p.judge.light) != p.judge.light
	if p.mu.Unlock(); changed {
		p.changed.Raise()
		runtime.Gosched() // The caller may have the only processor.
	}
}

// countLongWaits returns a function that says how often a goroutine has waited longWait for a processor. Its calls must not overlap.
func countLongWaits() func() uint64 {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	return func() (count uint64) {
		metrics.Read(samples)
		waits := samples[0].Value.Float64Histogram()
		for i, n := range waits.Counts {
			if waits.Buckets[i] >= longWait.Seconds() {
				count += n
			}
		}
		return count
	}
}
