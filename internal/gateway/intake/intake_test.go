package intake

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

const deadline = 2 * time.Second

// model is a cluster that works on all that it is given, in order, even for callers who have left.
type model struct {
	*Intake
	t          *testing.T
	random     *rand.Rand
	began      time.Time
	cost, sync time.Duration // A call's work, and the wait that follows it.
	bytes      int
	pinged     bool // The first half of a call's time passes before the answer to its ping has been read.
	callers    sync.WaitGroup

	mu       sync.Mutex
	free     time.Time
	answered []span // In time.
	refused  int
}

type span struct{ from, to time.Duration }

func newModel(t *testing.T, random *rand.Rand) *model {
	m := &model{Intake: New(nil), t: t, random: random, began: time.Now(), sync: time.Duration(1+random.IntN(20)) * time.Millisecond}
	m.bytes = 1 << (8 + random.IntN(11))
	m.cost = time.Millisecond + time.Duration(random.IntN(1000)+m.bytes/64)*time.Microsecond
	return m
}

// call is one attempt, by a caller who waits until ctx ends.
func (m *model) call(ctx context.Context, repeated bool) error {
	end, _ := ctx.Deadline()
	ticket, err := m.Enter(ctx, &Call{Bytes: m.bytes, Repeated: repeated, Patience: time.Until(end)})
	m.mu.Lock()
	if err != nil {
		m.refused++
		m.mu.Unlock()
		if e := errs.From(err); e.Kind != errs.Busy || e.RetryAfter <= 0 || e.RetryAfter > maxComeBack*9/8 {
			m.t.Errorf("the refusal is %+v", e)
		}
		return err
	}
	m.free = time.Now().Add(max(time.Until(m.free), 0) + m.cost)
	done := time.Until(m.free) + m.sync
	m.mu.Unlock()
	if asked := time.Now(); m.pinged {
		done /= 2
		heard := backoff.Sleep(ctx, done) == nil
		ticket.Awaited(time.Since(asked), heard)
	}
	err = backoff.Sleep(ctx, done)
	ticket.Leave(err == nil)
	return err
}

// offer makes calls at a multiple of the capacity, whatever the answers. Each comes back when it is told to.
func (m *model) offer(times float64, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(m.random.ExpFloat64() * float64(m.cost) / times)) {
		m.callers.Go(func() {
			from := time.Since(m.began)
			ctx, cancel := context.WithTimeout(m.t.Context(), deadline)
			defer cancel()
			for err := m.call(ctx, true); err != nil; err = m.call(ctx, true) {
				if ctx.Err() != nil || backoff.Sleep(ctx, errs.From(err).RetryAfter) != nil {
					return
				}
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			m.answered = append(m.answered, span{from, time.Since(m.began)})
		})
	}
}

// end returns the share of the capacity that was answered in a span of time.
func (m *model) end(during span) (goodput float64) {
	m.callers.Wait()
	if f := m.flows[Flow{}]; f.underWay != 0 || f.queued != 0 || m.Crowded() {
		m.t.Errorf("%d is still under way, and %d waits", f.underWay, f.queued)
	}
	for _, s := range m.answered {
		if s.to >= during.from && s.to < during.to {
			goodput += float64(m.cost) / float64(during.to-during.from)
		}
	}
	time.Sleep(lately) // For the timers.
	return goodput
}

func TestASurgeCostsNoThroughputAndIsSoonOver(t *testing.T) {
	random := testkit.Rand(t)
	for range 6 {
		synctest.Test(t, func(t *testing.T) {
			const s = time.Second
			m, times := newModel(t, random), 2+3*random.Float64()
			m.offer(0.5, s)
			calm := m.refused
			m.offer(times, 5*s)
			m.offer(0.5, 3*s)
			if goodput := m.end(span{s, 6 * s}); goodput < 0.95 || calm > 0 {
				t.Errorf("%.1f times of calls of %v: %.2f of the capacity was answered, and %d were refused before", times, m.cost, goodput, calm)
			}
			for _, a := range m.answered {
				if a.from > 8*s && a.to-a.from > m.sync+20*m.cost {
					t.Fatalf("%.1f times of calls of %v: one at %v took %v", times, m.cost, a.from, a.to-a.from)
				}
			}
		})
	}
}

// B1080. The gateway falls behind by more than a deadline.
func TestBugAnIntakeWhoseCallsAllFailLetsAllIn(t *testing.T) {
	random := testkit.Rand(t)
	for range 3 {
		synctest.Test(t, func(t *testing.T) {
			const s = time.Second
			m := newModel(t, random)
			m.pinged = true
			m.offer(0.5, s)
			m.offer(5, s)
			m.mu.Lock()
			m.free = m.free.Add(2 * deadline)
			m.mu.Unlock()
			m.offer(5, 12*s)
			if goodput := m.end(span{10 * s, 14 * s}); goodput < 0.9 {
				t.Errorf("of calls of %v, %.2f of the capacity was answered", m.cost, goodput)
			}
		})
	}
}

func TestASlowDiskIsNotTakenForOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, testkit.Rand(t))
		m.offer(0.5, time.Second)
		m.mu.Lock()
		m.sync = 400 * time.Millisecond
		m.mu.Unlock()
		m.offer(0.5, 5*time.Second)
		m.mu.Lock()
		m.refused = 0
		m.mu.Unlock()
		m.offer(0.5, 4*time.Second)
		if m.end(span{}); m.refused > 0 {
			t.Errorf("%d calls of %d bytes were refused, over 5 s after the disk had become slow", m.refused, m.bytes)
		}
	})
}

func TestCallsThatAreStuckHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, testkit.Rand(t))
		for range 100 {
			stuck, err := m.Enter(t.Context(), &Call{Bytes: 1 << 20})
			testkit.Check(t, err)
			time.AfterFunc(2*time.Second, func() { stuck.Leave(false) })
		}
		m.offer(0.3, 3*time.Second)
		m.end(span{})
		for _, a := range m.answered {
			if a.to-a.from > m.sync+20*m.cost || m.refused > 0 {
				t.Fatalf("a call at %v took %v, and %d were refused", a.from, a.to-a.from, m.refused)
			}
		}
	})
}

func TestWritersWhoNeverRepeatAreSlowedAndAdvisedButNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, testkit.Rand(t))
		m.cost = 10 * time.Millisecond
		advice := func() float64 {
			return (&Ticket{intake: m.Intake, flow: m.flows[Flow{}]}).Advice()
		}
		for range 1000 {
			m.callers.Go(func() {
				for range 3 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					if err := m.call(ctx, false); err != nil {
						t.Error(err)
					}
					cancel()
				}
			})
		}
		time.Sleep(15 * time.Second)
		synctest.Wait()
		testkit.Equal(t, "the advice in the crowd", advice(), 0.8)
		m.end(span{})
		testkit.Equal(t, "the advice after it", advice(), 1.2)
		time.Sleep(remembered)
		testkit.Equal(t, "the advice long after it", advice(), 0)
	})
}
