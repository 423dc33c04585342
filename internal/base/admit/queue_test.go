package admit

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

const ms = time.Millisecond

// load is requests that come at random, whatever becomes of the earlier ones.
type load struct {
	Flow
	cost     time.Duration // Each takes from a half to one and a half of it.
	cores    float64       // That it would keep busy.
	bytes    int64         // That each puts into the log.
	from, to time.Duration

	done, refused int
	worked        time.Duration
	waits         []time.Duration // For a core, of those that got one.
	lastTrouble   time.Duration   // When one was last refused, or had waited for half of Limit.
}

func (l *load) p99() time.Duration {
	slices.Sort(l.waits)
	return l.waits[len(l.waits)*99/100]
}

// model is a machine whose cores do nothing but requests, and a log that stores them in order.
type model struct {
	*queue
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events []event // The next is last.
	jobs   map[*request]*load

	stall                   [2]time.Duration // Nothing happens between these.
	sync                    time.Duration
	logBytesPerS            float64
	logFree, longestLogWait time.Duration
	woken                   time.Duration
}

type event struct {
	at time.Duration
	do func()
}

func newModel(t *testing.T, random *rand.Rand) *model {
	q := newQueue(1+random.IntN(8), func(time.Duration) time.Duration { return 0 })
	return &model{queue: q, t: t, random: random, jobs: map[*request]*load{}, logBytesPerS: math.Inf(1)}
}

func (m *model) at(when time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(m.events, when, func(e event, t time.Duration) int { return cmp.Compare(t, e.at) })
	m.events = slices.Insert(m.events, i, event{when, do})
}

func (m *model) offer(l *load, after time.Duration) {
	at := after + time.Duration(m.random.ExpFloat64()*float64(l.cost)/l.cores)
	if at >= l.to {
		return
	}
	m.at(at, func() {
		r := &request{Flow: l.Flow, deadline: m.now + 2*time.Second}
		m.jobs[r] = l
		m.arrive(r, m.now)
		m.follow(r, m.now)
		m.offer(l, at)
	})
}

func (m *model) follow(r *request, came time.Duration) {
	l := m.jobs[r]
	if r.state == waiting {
		r.ticket = &Ticket{came: came}
		return
	}
	delete(m.jobs, r)
	if r.state == refused || m.now-came > Limit/2 {
		l.lastTrouble = m.now
	}
	if r.state == refused {
		if l.refused++; r.comeBack < Limit/2 || r.comeBack > maxComeBack {
			m.t.Fatalf("a refusal says to come back in %v", r.comeBack)
		}
		return
	}
	l.waits = append(l.waits, m.now-came)
	cost := l.cost/2 + time.Duration(m.random.Int64N(int64(l.cost)))
	m.at(m.now+cost, func() {
		m.pause(r, m.now)
		m.logged(r, l.bytes, m.now)
		m.logFree = max(m.logFree, m.now) + time.Duration(float64(l.bytes)/m.logBytesPerS*float64(time.Second))
		m.longestLogWait = max(m.longestLogWait, m.logFree-m.now)
		m.at(m.logFree+m.sync, func() {
			m.log.remove(&r.entry, m.now)
			r.countIn(nil)
			l.done, l.worked = l.done+1, l.worked+cost
		})
	})
}

func (m *model) play(loads ...*load) {
	for _, l := range loads {
		m.offer(l, l.from)
	}
	for len(m.events) > 0 {
		e := m.events[len(m.events)-1]
		if m.events, m.now = m.events[:len(m.events)-1], max(m.now, e.at); m.stall[0] <= m.now {
			m.now = max(m.now, m.stall[1])
		}
		e.do()
		for r := m.next(m.now); r != nil; r = m.next(m.now) {
			m.follow(r, r.ticket.came)
		}
		if len(m.running) > m.cores {
			m.t.Fatalf("%d requests run on %d cores", len(m.running), m.cores)
		}
		if due := m.due(m.now); m.waiting > 0 && (m.woken <= m.now || due < m.woken) {
			m.woken = due
			m.at(due, func() {})
		}
	}
	if len(m.jobs)+m.waiting+len(m.backlog)+len(m.running)+m.lapsed > 0 || m.log.bytes != 0 {
		m.t.Fatalf("at the end %d requests have no verdict, %d run, and the log has %d bytes", len(m.jobs), len(m.running), m.log.bytes)
	}
}

// share returns the part of the cores that a load has had.
func (m *model) share(l *load) float64 {
	return l.worked.Seconds() / (l.to - l.from).Seconds() / float64(m.cores)
}

// load returns one of so many times the capacity, for 3 s.
func (m *model) load(flow Flow, times float64) *load {
	return &load{Flow: flow, cost: ms/2 + time.Duration(m.random.Int64N(int64(2*ms))), cores: times * float64(m.cores), to: 3 * time.Second}
}

func models(t *testing.T, check func(*model)) {
	random := testkit.Rand(t)
	for range 8 {
		check(newModel(t, random))
	}
}

func TestOverloadCostsNoThroughputAndEndsAtOnce(t *testing.T) {
	models(t, func(m *model) {
		surge, after := m.load(Flow{Table: 1}, 1.5+8*m.random.Float64()), m.load(Flow{Table: 1}, 0.5)
		after.from, after.to = surge.to, 2*surge.to
		m.play(surge, after)
		if got := m.share(surge); got < 0.97 || surge.p99() > maxQueued {
			t.Errorf("a surge got %.2f of %d cores, and waited for %v", got, m.cores, surge.p99())
		}
		if median := surge.waits[len(surge.waits)/2]; median > Limit*5/4 {
			t.Errorf("the queue holds %v of work", median)
		}
		if after.lastTrouble > after.from+3*Limit {
			t.Errorf("trouble lasted until %v", after.lastTrouble)
		}
	})
}

func TestALoadThatFitsIsNeverRefused(t *testing.T) {
	models(t, func(m *model) {
		reads, writes := m.load(Flow{Table: 1}, 0.3), m.load(Flow{Table: 1, Class: Write}, 0.5)
		writes.bytes, m.sync = 50_000, 10*ms
		if m.play(reads, writes); reads.refused+writes.refused > 0 {
			t.Errorf("%d reads and %d writes were refused", reads.refused, writes.refused)
		}
	})
}

func TestFloodsShareTheCoresAndSpareOthers(t *testing.T) {
	models(t, func(m *model) {
		a, b, calm := m.load(Flow{Token: "a", Table: 1}, 2), m.load(Flow{Token: "b", Table: 1}, 10), m.load(Flow{Token: "c", Table: 1}, 0.05)
		m.play(a, b, calm)
		if ratio := m.share(a) / m.share(b); ratio < 0.9 || ratio > 1.1 {
			t.Errorf("the floods got %.2f and %.2f of the cores", m.share(a), m.share(b))
		}
		if calm.refused > 0 || calm.p99() > 4*max(a.cost, b.cost) {
			t.Errorf("beside them %d requests were refused, and the p99 of the waits was %v", calm.refused, calm.p99())
		}
	})
}

func TestTheBackgroundGetsWhatIsLeftAndNeverNothing(t *testing.T) {
	models(t, func(m *model) {
		alone := m.load(Flow{Table: 1, Background: true}, 3)
		if m.play(alone); m.share(alone) < 0.97 {
			t.Errorf("alone it got %.2f of the cores", m.share(alone))
		}
	})
	models(t, func(m *model) {
		back, front := m.load(Flow{Table: 1, Background: true}, 3), m.load(Flow{Table: 1}, 3)
		if m.play(back, front); m.share(back) < 0.02 || m.share(front) < 0.93 {
			t.Errorf("the background got %.2f of the cores, and the foreground %.2f", m.share(back), m.share(front))
		}
	})
}

// B1081. A stint that the kernel interrupts looks like a dear request.
func TestBugManyFlowsOrOneDearRequestStarveTheBackground(t *testing.T) {
	models(t, func(m *model) {
		dear := &load{Flow: Flow{Table: 1, Background: true}, cost: Limit, cores: 1, to: time.Second / 2}
		back := m.load(dear.Flow, 0.1)
		back.from = time.Second
		loads := []*load{dear, back}
		for table := range uint64(10) {
			loads = append(loads, m.load(Flow{Table: table}, 0.2))
		}
		if m.play(loads...); m.share(back) < 0.02 {
			t.Errorf("the background got %.3f of %d cores", m.share(back), m.cores)
		}
	})
}

func TestAFloodRestsOnlyBesideAnotherTable(t *testing.T) {
	for table, want := range map[uint64][2]float64{1: {0.9, 1.1}, 2: {0.2, 0.45}} {
		models(t, func(m *model) {
			m.rest = func(cost time.Duration) time.Duration { return 100 * cost } // The machine has no idle core.
			flood, calm := m.load(Flow{Table: 1, Class: Write}, 3), m.load(Flow{Table: table}, 0.02)
			flood.bytes = int64(flood.cost / byteCost)
			if m.play(flood, calm); m.share(flood) < want[0] || m.share(flood) > want[1] || calm.refused > 0 {
				t.Errorf("beside table %d the flood got %.2f of %d cores, and %d others were refused", table, m.share(flood), m.cores, calm.refused)
			}
		})
	}
}

func TestAStallIsSoonForgotten(t *testing.T) {
	models(t, func(m *model) {
		l := m.load(Flow{Table: 1}, 0.5)
		m.stall, l.to = [2]time.Duration{time.Second, 4 * time.Second}, 6*time.Second
		if m.play(l); l.lastTrouble > m.stall[1]+5*Limit {
			t.Errorf("trouble lasted until %v", l.lastTrouble)
		}
	})
}

func TestHeavyRequestsGetTheirTurnInABusyQueue(t *testing.T) {
	models(t, func(m *model) {
		light, heavy := m.load(Flow{Table: 1}, 1.2), &load{Flow: Flow{Table: 1}, cost: 3 * Limit, cores: 3, to: 3 * time.Second}
		if m.play(light, heavy); heavy.done < heavy.refused/2 || light.done < light.refused/2 {
			t.Errorf("heavy: %d done and %d refused; light: %d and %d", heavy.done, heavy.refused, light.done, light.refused)
		}
	})
}

func TestASlowLogIsKeptBusyAndHasAShortQueue(t *testing.T) {
	for _, sync := range []time.Duration{ms, 200 * ms, time.Second} {
		models(t, func(m *model) {
			writes, reads := m.load(Flow{Table: 1, Class: Write}, 0.8), m.load(Flow{Table: 1}, 0.1)
			writes.bytes, writes.to = 100_000, 3*time.Second+40*sync
			m.sync, m.logBytesPerS = sync, float64(writes.bytes)*writes.cores/writes.cost.Seconds()/4
			m.play(writes, reads)
			if used := float64(writes.done) * float64(writes.bytes) / m.logBytesPerS / writes.to.Seconds(); used < 0.8 {
				t.Errorf("with syncs of %v, %.2f of the log's %.0f MB/s were used", sync, used, m.logBytesPerS/1e6)
			}
			if most := 2*Limit + 3*sync + time.Duration(1.5*leastLogBytes/m.logBytesPerS*float64(time.Second)); m.longestLogWait > most || reads.refused > 0 {
				t.Errorf("with syncs of %v the log held %v of work, and %d reads were refused", sync, m.longestLogWait, reads.refused)
			}
		})
	}
}
