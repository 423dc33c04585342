package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The model has servers that admit 100 ms of work, and clients whose batches have a part for each server.
const (
	tick         = time.Millisecond
	admitted     = 100 * time.Millisecond
	longestPause = 250 * time.Millisecond
	partCost     = 500 * time.Microsecond
	deadline     = 2 * time.Second
)

type batch struct {
	began time.Time
	left  int
	tie   Batch
	lanes []*lane
	parts []*Waiter[*batch]
	then  func() // Nil unless its caller waits for it before it makes another.
}

func (b *batch) end() {
	if then := b.then; then != nil {
		b.then = nil
		then()
	}
}

type lane struct {
	Window
	line   Line[*batch]
	server *server
}

type server struct {
	busyUntil    time.Time
	refused      float64 // The work of about the last second, in seconds.
	calls        int
	served       int // Parts.
	stalledUntil time.Time
	slower       float64 // By what share a part takes longer than partCost just now.
}

type model struct {
	rand    *rand.Rand
	now     time.Time
	trip    time.Duration
	merges  int     // The most parts in a call.
	uneven  float64 // The most that a server is slower or quicker for half a second.
	servers []*server
	clients [][]*lane
	events  map[time.Time][]func()

	done           map[*batch]time.Duration // How long each took, of those that were answered in time.
	made           []*batch
	calls, refusal int
	mostCalls      int // That any server has had at once.
}

func newModel(r *rand.Rand, servers, clients, merges int, trip time.Duration) *model {
	m := &model{rand: r, now: time.Unix(1e9, 0), trip: trip, merges: merges, events: map[time.Time][]func(){}, done: map[*batch]time.Duration{}}
	for range servers {
		m.servers = append(m.servers, new(server))
	}
	for range clients {
		var lanes []*lane
		for _, s := range m.servers {
			lanes = append(lanes, &lane{server: s})
		}
		m.clients = append(m.clients, lanes)
	}
	return m
}

func (m *model) at(t time.Time, do func()) {
	t = t.Truncate(tick).Add(tick)
	m.events[t] = append(m.events[t], do)
}

// run offers so many times the capacity for a while, and returns the batches that it made.
func (m *model) run(times float64, spell time.Duration) []*batch {
	from, due := len(m.made), 0.0
	for end := m.now.Add(spell); m.now.Before(end); {
		m.now = m.now.Add(tick)
		for _, s := range m.servers {
			s.refused *= 1 - tick.Seconds()
			if m.uneven > 0 && m.rand.IntN(int(time.Second/2/tick)) == 0 {
				s.slower = m.uneven * (2*m.rand.Float64() - 1)
			}
		}
		for _, do := range m.events[m.now] {
			do()
		}
		delete(m.events, m.now)
		for due += times * float64(tick/partCost); due >= 1; due-- {
			m.write(m.clients[m.rand.IntN(len(m.clients))], nil)
		}
	}
	return m.made[from:]
}

func (m *model) write(lanes []*lane, then func()) {
	b := &batch{began: m.now, left: len(lanes), then: then, lanes: lanes}
	m.made = append(m.made, b)
	b.tie.Reset(len(lanes))
	for _, l := range lanes {
		w := &Waiter[*batch]{Batch: &b.tie, Value: b, Since: b.began, Deadline: b.began.Add(deadline)}
		b.parts = append(b.parts, w)
		l.line.Push(w)
		m.at(w.Deadline, func() { l.line.Leave(w, m.now, &l.Window); b.end() })
		m.send(l)
	}
}

func (m *model) send(l *lane) {
	for l.line.Len() > 0 {
		if wait := l.Wait(m.now); wait > 0 {
			if l.Calls() == 0 {
				m.at(m.now.Add(wait), func() { m.send(l) })
			}
			return
		}
		var parts []*Waiter[*batch]
		for w := range l.line.Next(m.now, &l.Window) {
			l.line.Remove(w)
			if parts = append(parts, w); len(parts) == m.merges {
				break
			}
		}
		if len(parts) == 0 {
			m.at(m.now.Add(Again), func() { m.send(l) })
			return
		}
		m.call(l, parts)
	}
}

func (m *model) call(l *lane, parts []*Waiter[*batch]) {
	m.calls, l.server.calls = m.calls+1, l.server.calls+1
	m.mostCalls = max(m.mostCalls, l.server.calls)
	if room := l.Begin(m.now, 0); m.now.Before(l.server.stalledUntil) {
		m.at(l.server.stalledUntil, func() { m.arrive(l, room, parts) })
	} else {
		m.arrive(l, room, parts)
	}
}

func (m *model) arrive(l *lane, room Call, parts []*Waiter[*batch]) {
	s := l.server
	work := time.Duration(float64(len(parts)) * float64(partCost) * (1 + s.slower))
	if s.busyUntil.Sub(m.now) > admitted {
		m.refusal, s.refused = m.refusal+1, s.refused+work.Seconds()
		comeBack := time.Duration(min(s.refused, longestPause.Seconds()) * (0.5 + m.rand.Float64()) * float64(time.Second))
		m.at(m.now.Add(m.trip), func() {
			s.calls--
			l.End(m.now, room, Refused, comeBack)
			for _, w := range parts {
				if m.now.Before(w.Deadline) {
					l.line.Push(w)
				}
			}
			m.send(l)
		})
		return
	}
	if s.busyUntil.Before(m.now) {
		s.busyUntil = m.now
	}
	s.busyUntil = s.busyUntil.Add(work)
	m.at(s.busyUntil.Add(m.trip), func() {
		s.calls, s.served = s.calls-1, s.served+len(parts)
		l.End(m.now, room, Answered, 0)
		for _, w := range parts {
			b := w.Value
			for i := 0; i < len(b.parts) && w.Chosen; i++ {
				b.lanes[i].line.Favour(b.parts[i], m.now, &b.lanes[i].Window)
			}
			if b.left--; b.left == 0 && m.now.Before(w.Deadline) {
				m.done[b] = m.now.Sub(b.began)
				b.end()
			}
		}
		m.send(l)
	})
}

// goodput is the share of the capacity that was answered in time during a spell.
func (m *model) goodput(from time.Time, spell time.Duration) float64 {
	var work time.Duration
	for b, took := range m.done {
		if at := b.began.Add(took).Sub(from); at >= 0 && at < spell {
			work += partCost
		}
	}
	return work.Seconds() / spell.Seconds()
}

func TestASurgeCostsWaitingAndNotThroughput(t *testing.T) {
	r := testkit.Rand(t)
	for _, clients := range []int{1, 8, 100, 1000} {
		for _, surge := range []struct{ times, goal float64 }{{2, 0.9}, {5, 0.8}} {
			times, goal := surge.times, surge.goal
			servers, merges, trip := 1+2*r.IntN(2), 1+7*r.IntN(2), time.Duration(r.IntN(10))*time.Millisecond
			if clients >= 100 { // The servers would refuse different clients, and so serve different batches: see journal 1320.
				servers = 1
			}
			m := newModel(rand.New(rand.NewPCG(r.Uint64(), 0)), servers, clients, merges, trip)
			name := fmt.Sprintf("%v times the capacity from %d clients, %d servers, %d parts to a call, %v away", times, clients, servers, merges, trip)
			const spell = 10 * time.Second
			m.run(0.5, time.Second)
			began := m.now
			m.run(times, spell)
			m.run(0.5, 2*time.Second)
			after := m.run(0.5, time.Second)
			m.run(0, deadline)
			var worst time.Duration
			for _, b := range after {
				took, answered := m.done[b]
				if worst = max(worst, took); !answered {
					worst = deadline
				}
			}
			goodput := m.goodput(began, spell)
			t.Logf("%s: goodput %.2f, %d%% of calls refused, at most %d at once, the worst afterwards %v", name, goodput, 100*m.refusal/m.calls, m.mostCalls, worst)
			if goodput < goal {
				t.Errorf("%s: %.2f of the capacity was answered in time", name, goodput)
			}
			if worst > admitted && clients < 100 || worst >= deadline/2 {
				t.Errorf("%s: 2 s afterwards a batch took %v", name, worst)
			}
			if m.mostCalls > 2*int(admitted/partCost)+clients {
				t.Errorf("%s: a server had %d calls at once", name, m.mostCalls)
			}
		}
	}
}

func TestCallersThatWaitForTheirAnswersAreAllServedInTurn(t *testing.T) {
	m := newModel(testkit.Rand(t), 1, 4, 1, 0)
	const callers = int(time.Second / partCost)
	for i := range callers {
		var again func()
		again = func() { m.write(m.clients[i%len(m.clients)], again) }
		again()
	}
	requireAll := func(when string) {
		for _, b := range m.run(0, 6*time.Second) {
			if _, answered := m.done[b]; !answered && m.now.Sub(b.began) >= deadline {
				t.Fatalf("%s, a batch that was made %v ago is not answered", when, m.now.Sub(b.began))
			}
		}
	}
	requireAll("at first")
	m.run(2, 3*time.Second)
	m.run(0, shedAtMost+deadline)
	requireAll("after a surge")
}

// B1082. The stall outlasts the deadlines.
func TestBugSheddingOutlastsAStall(t *testing.T) {
	const backWithin, stall = 2 * time.Second, deadline + admitted
	for _, c := range []struct {
		times            float64 // The capacity, whatever the answers.
		clients, callers int     // Those callers wait for their answers.
		from, within     time.Duration
	}{
		{times: 0.05, clients: 1, from: 2*admitted - deadline, within: deadline},
		{times: 0.9, clients: 1, from: backWithin, within: 2 * admitted},
		{clients: 1, callers: 3400, from: backWithin, within: deadline},
		{clients: 4, callers: 2000, from: backWithin, within: deadline},
	} {
		m := newModel(testkit.Rand(t), 1, c.clients, 1, tick)
		for i := range c.callers {
			var again func()
			again = func() { m.write(m.clients[i%c.clients], again) }
			again()
		}
		m.run(c.times, 2*time.Second)
		ended := m.now.Add(stall)
		m.servers[0].stalledUntil = ended
		for _, b := range m.run(c.times, stall+backWithin+2*deadline) {
			if took, answered := m.done[b]; b.began.Sub(ended) >= c.from && m.now.Sub(b.began) > deadline && (!answered || took > c.within) {
				t.Errorf("%+v: a batch that was made %v after the stall failed, or took %v", c, b.began.Sub(ended), took)
				break
			}
		}
	}
}

// B989.
func TestServersOfUnevenPaceServeTheSameBatches(t *testing.T) {
	const spell = 6 * time.Second
	var wasted, served int
	for _, times := range []float64{2, 5} {
		m := newModel(testkit.Rand(t), 5, 8, 1, tick)
		m.uneven = 0.3
		m.run(0.5, time.Second)
		made := m.run(times, spell)
		m.run(0, deadline)
		for _, b := range made {
			if served += len(b.parts) - b.left; m.done[b] == 0 {
				wasted += len(b.parts) - b.left
			}
		}
	}
	t.Logf("%d of %d parts were served for batches that failed", wasted, served)
	if wasted > served/8 {
		t.Error("that is too many")
	}
}

func TestAServerThatStandsStillHoldsUpNoOther(t *testing.T) {
	m := newModel(testkit.Rand(t), 2, 1, 1, tick)
	m.run(0.5, time.Second)
	m.servers[0].stalledUntil = m.now.Add(time.Hour)
	m.run(2, 4*time.Second)
	const spell = 4 * time.Second
	before := m.servers[1].served
	m.run(2, spell)
	if busy := time.Duration(m.servers[1].served-before) * partCost; busy < spell*9/10 {
		t.Errorf("the other server worked for %v of %v", busy, spell)
	}
}

func TestADistantClientIsNotHeldBack(t *testing.T) {
	const trip = 300 * time.Millisecond
	m := newModel(testkit.Rand(t), 1, 1, 1, trip)
	m.run(0.1, 2*time.Second)
	m.run(0.4, 3*time.Second)
	later := m.run(0.4, time.Second)
	m.run(0, deadline)
	for _, b := range later {
		if m.done[b] == 0 || m.done[b] >= trip+admitted {
			t.Errorf("a batch took %v", m.done[b])
		}
	}
}

func TestAWindowShrinksWhereCallsWaitWithoutBeingRefused(t *testing.T) {
	var w Window
	now := time.Unix(1e9, 0)
	var rooms []Call
	for range 1000 { // They are answered in turn, 10 ms apart.
		for w.Wait(now) == 0 {
			rooms = append(rooms, w.Begin(now, 0))
		}
		now = now.Add(10 * time.Millisecond)
		w.End(now, rooms[0], Answered, 0)
		rooms = rooms[1:]
	}
	if waits := time.Duration(len(rooms)) * 10 * time.Millisecond; waits > 2*lateAfter {
		t.Errorf("%d calls are in flight", len(rooms))
	}
}
