package backpressure_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
)

const (
	step    = 50 * time.Millisecond
	period  = 250 * time.Millisecond
	shrinks = 7 // From a buffer to a file.
	workers = 2
	plenty  = 100 << 20
)

// shelf is a tablet that has sizes and no data.
type shelf struct {
	share             float64 // Of the writes.
	contents          tablet.Contents
	buffered, flushed float64
	period, written   float64
	throttle          *backpressure.Throttle
	plan              compaction.Plan
	planFor           [2]int64 // Saves planning again when nothing has changed.
	left              float64  // Of the running merge, if there is one.
}

func (s *shelf) depth() int { return len(s.contents.Slices) }

func (s *shelf) planned() float64 {
	return float64(tablet.Contents{Slices: s.contents.Slices[s.plan.From:s.plan.To]}.Bytes())
}

// server has the real compaction policy, and writers that put a share of each
// batch in every tablet. So, like a fleet, they go at the pace of the slowest.
type server struct {
	shelves      []*shelf
	offered      float64 // Bytes a second, as are the buffers.
	buffers      float64
	speed        float64
	pushback     bool
	now          time.Time
	gauge        backpressure.Gauge
	busy         time.Duration
	merged       float64
	mergedInAll  float64
	deepest      int
	wall         time.Duration // For which some tablet was at it.
	everThrottle bool
}

func newServer(seed uint64) *server {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &server{offered: 5e6, buffers: 6e6, speed: plenty, pushback: true, now: time.Unix(0, 0)}
	n, total := 3+random.IntN(10), 0.0
	for range n {
		s.shelves = append(s.shelves, &shelf{share: 1 + float64(seed%2)*3*random.Float64()})
		total += s.shelves[len(s.shelves)-1].share
	}
	for _, h := range s.shelves {
		h.share /= total
	}
	s.run(100 + random.IntN(200))
	return s
}

// run returns the share of the offered writes that was accepted in each second.
func (s *server) run(seconds int) (accepted []float64) {
	for range seconds {
		var sum float64
		for range time.Second / period {
			for range period / step {
				s.now = s.now.Add(step)
				sum += s.write()
				s.flush()
				s.merge()
			}
			s.measure()
		}
		accepted = append(accepted, sum/s.offered)
	}
	return accepted
}

func (s *server) write() (sum float64) {
	const batches = 20 // In each step, at the full rate.
	size := s.offered * step.Seconds() / batches
	for range batches {
		for _, h := range s.shelves {
			if s.pushback && h.depth() >= backpressure.MaxDepth {
				s.wall += step
				return sum
			}
			if h.throttle == nil {
				continue
			}
			if h.throttle.Admit(s.now, 0) > 0 {
				return sum
			}
		}
		for _, h := range s.shelves {
			if h.throttle != nil {
				h.throttle.Admit(s.now, int(size*h.share))
			}
			h.buffered, h.period = h.buffered+size*h.share, h.period+size*h.share
		}
		sum += size
	}
	return sum
}

func (s *server) flush() {
	var total float64
	for _, h := range s.shelves {
		total += h.buffered
	}
	if total > s.buffers {
		h := slices.MaxFunc(s.shelves, func(a, b *shelf) int { return cmp.Compare(a.buffered, b.buffered) })
		h.contents = h.contents.WithFlushed(tablet.Slice{Bytes: int64(h.buffered / shrinks)})
		h.flushed, h.buffered, s.deepest = h.buffered, 0, max(s.deepest, h.depth())
	}
}

func (s *server) replan(h *shelf) (due bool) {
	if state := [2]int64{h.contents.Bytes() + int64(h.depth()), s.gauge.Budget()}; h.left <= 0 && h.depth() > compaction.MaxDepth && state != h.planFor {
		h.plan, _ = compaction.PickWithin(h.contents, 0, s.gauge.Budget())
		h.planFor = state
	}
	return h.depth() > compaction.MaxDepth
}

func (s *server) merge() {
	running := slices.DeleteFunc(slices.Clone(s.shelves), func(h *shelf) bool { return h.left <= 0 })
	for _, h := range slices.SortedStableFunc(slices.Values(s.shelves), func(a, b *shelf) int { return b.depth() - a.depth() }) {
		if len(running) < workers && h.left <= 0 && s.replan(h) {
			h.left, running = h.planned(), append(running, h)
		}
	}
	var done float64
	for _, h := range running {
		n := min(h.left, s.speed*step.Seconds()/float64(len(running)))
		if done, h.left = done+n, h.left-n; h.left <= 0 {
			h.contents.Slices = slices.Replace(h.contents.Slices, h.plan.From, h.plan.To, tablet.Slice{Bytes: int64(h.planned())})
		}
	}
	s.merged, s.mergedInAll, s.busy = s.merged+done, s.mergedInAll+done, s.busy+time.Duration(done/s.speed*1e9)
}

func (s *server) measure() {
	var due, incoming float64
	for _, h := range s.shelves {
		incoming += h.written / shrinks
		if s.replan(h) {
			due += cmp.Or(h.left, h.planned())
		}
	}
	backlog := s.gauge.Observe(period, s.busy, int64(s.merged), int64(due), incoming)
	s.busy, s.merged = 0, 0
	for _, h := range s.shelves {
		h.written, h.period = h.written+0.3*(h.period/period.Seconds()-h.written), 0
		if s.pushback {
			h.throttle = backpressure.Adjust(h.throttle, backpressure.Debt{
				Backlog: backlog, Depth: h.depth(), Overdue: h.depth() > compaction.MaxDepth, Written: h.written,
				Buffered: int64(h.buffered), FlushBytes: int64(max(h.flushed, s.buffers/float64(len(s.shelves)))),
			}, period)
		}
		s.everThrottle = s.everThrottle || h.throttle != nil
	}
}

// starve leaves merging a share of what it has needed so far. The gauge is not told.
func (s *server) starve(share float64) {
	s.speed = share * s.mergedInAll / float64(s.now.Unix())
}

func (s *server) throttled() bool {
	return slices.ContainsFunc(s.shelves, func(h *shelf) bool { return h.throttle != nil })
}

// teeth counts the times that a rate halved and then doubled.
func teeth(rates []float64) (n int) {
	extreme, falling := 0.0, false
	for _, rate := range rates {
		switch {
		case falling && rate > 2*extreme:
			n, extreme, falling = n+1, rate, false
		case falling || rate < extreme/2:
			extreme, falling = math.Min(extreme, rate), true
		default:
			extreme = math.Max(extreme, rate)
		}
	}
	return n
}

const seeds = 20

func TestMergingThatKeepsUpSlowsNobody(t *testing.T) {
	for seed := range uint64(seeds) {
		if s := newServer(seed); s.everThrottle {
			t.Errorf("seed %d: a tablet was throttled", seed)
		}
	}
}

func TestWithoutPushbackFilesPileUp(t *testing.T) {
	s := newServer(0)
	s.pushback = false
	s.starve(0.1)
	if s.run(300); s.deepest < 40 {
		t.Errorf("the deepest tablet had only %d slices, so the other tests prove little", s.deepest)
	}
}

func TestWritersMeetASlopeAndThenReturnToFullRate(t *testing.T) {
	for _, share := range []float64{0.03, 0.1, 0.4} {
		var allTeeth int
		var accepted float64
		for seed := range uint64(seeds) {
			s := newServer(seed)
			s.starve(share)
			rates := s.run(300)
			allTeeth += teeth(rates)
			for _, rate := range rates[100:] {
				accepted += rate / 200 / seeds
			}
			if s.wall > time.Second {
				t.Errorf("share %v, seed %d: writers were at the wall for %v", share, seed, s.wall)
			}
			s.speed = plenty
			if rates = s.run(120); rates[len(rates)-1] < 0.999 || s.throttled() {
				t.Errorf("share %v, seed %d: two minutes after merging was released, writers are still throttled", share, seed)
			}
		}
		t.Logf("share %v: %.3f accepted, %d teeth in %d runs", share, accepted, allTeeth, seeds)
		if accepted < share/2 || allTeeth > seeds/4 {
			t.Errorf("share %v: too little was accepted, or too unevenly", share)
		}
	}
}

func TestALargeWriteGetsThroughAndIsPaidForAtTheRateOfTheDay(t *testing.T) {
	debt := backpressure.Debt{Backlog: backpressure.Backlog{Now: time.Hour}, Depth: 16, Overdue: true, FlushBytes: 1 << 20, Written: 2000}
	throttle, now := backpressure.Adjust(nil, debt, period), time.Unix(0, 0)
	if throttle.Admit(now, 100<<20) > 0 {
		t.Fatal("a large write was refused by a throttle that nothing had used")
	}
	if throttle.Admit(now, 1) <= 0 {
		t.Fatal("the next was admitted")
	}
	for range time.Minute / period {
		now = now.Add(period)
		throttle = backpressure.Adjust(throttle, backpressure.Debt{}, period)
		if throttle.Admit(now, 1) == 0 {
			return
		}
	}
	t.Error("writes are still refused a minute after the debt was gone")
}

func TestARateDoesNotClimbFromTheFloorOnceATabletIsMerged(t *testing.T) {
	const batch, lately = 256 << 10, 5 * time.Second
	debt := backpressure.Debt{Backlog: backpressure.Backlog{Now: lately, Lately: lately}, Depth: backpressure.MaxDepth, Overdue: true, FlushBytes: batch, Written: 1}
	throttle, now := backpressure.Adjust(nil, debt, period), time.Unix(0, 0)
	for range lately / period {
		throttle = backpressure.Adjust(throttle, debt, period)
	}
	throttle.Admit(now, batch)
	debt.Now, debt.Depth, debt.Overdue, debt.Written = 0, 2, false, 0
	for began := now; ; now = now.Add(period) {
		if throttle.Admit(now, batch) == 0 {
			if waited := now.Sub(began); waited > lately {
				t.Errorf("with no merge due, a write waited %v", waited)
			}
			return
		}
		throttle = backpressure.Adjust(throttle, debt, period)
	}
}

// With no room the affordable rate is nothing, and a throttle that followed it down would take long to rise.
func TestAStayAtTheWallIsNotPaidForLongAfterIt(t *testing.T) {
	const merge, flush = 3 * time.Second, 1 << 20
	for name, c := range map[string]struct {
		depth    int
		buffered int64
		others   time.Duration // What is due of other tablets afterwards.
	}{
		"at it":                   {depth: backpressure.MaxDepth},
		"at it, on a busy server": {depth: backpressure.MaxDepth, others: merge},
		"a few bytes from it":     {depth: backpressure.MaxDepth - 1, buffered: flush - 100},
	} {
		debt := backpressure.Debt{
			Backlog: backpressure.Backlog{Now: merge, Lately: merge}, Depth: c.depth, Overdue: true, Buffered: c.buffered, FlushBytes: flush, Written: flush,
		}
		throttle, now := backpressure.Adjust(nil, debt, period), time.Unix(0, 0)
		throttle.Admit(now, flush/2)
		// waitOut reports whether a write is admitted at the end of a merge's time.
		waitOut := func() (admitted bool) {
			for range merge / period {
				now, throttle = now.Add(period), backpressure.Adjust(throttle, debt, period)
				if admitted = throttle == nil; !admitted {
					admitted = throttle.Admit(now, 0) == 0
				}
			}
			return admitted
		}
		waitOut()
		if debt.Now, debt.Depth, debt.Overdue = c.others, 1, false; !waitOut() {
			t.Errorf("%s: writes are still refused %v after a merge that took as long", name, merge)
		}
	}
}
