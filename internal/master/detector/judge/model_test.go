package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
)

// tick is the model's step of time.
const tick = 10 * time.Millisecond

// node is a make-believe server, or the judge's own process.
type node struct {
	Peer
	record      *health.Record
	meter       health.Peak
	pausedUntil time.Time
	dead        bool
	unheard     bool          // The judge's link to it is cut.
	deaf        bool          // As a witness, it reaches nobody.
	delay       time.Duration // Of its link.
	crowding    time.Duration // The longest wait for a core.

	nextBeat, lastHeard time.Time
	inFlight            []beat
	evictedAt           time.Time
}

type beat struct {
	arrives time.Time
	health.Beat
}

// model has one judge, which it drives as package detector does, and records that are fed as package heartbeat feeds them.
type model struct {
	*rand.Rand
	now        time.Time
	judge      Judge
	self       node
	nodes      []*node
	domainDown bool
	standings  map[string]Standing

	wakeAt  time.Time
	inquiry *Inquiry
	asked   []*node
}

func newModel(r *rand.Rand, servers int) *model {
	m := &model{Rand: r, now: time.Unix(1e9, 0)}
	for i := range servers {
		name := fmt.Sprint("server-", i)
		m.nodes = append(m.nodes, &node{
			Peer:   Peer{ID: ids.Incarnation(i + 1), Name: name, Machine: name, Lease: DefaultLease, Tablets: true, Able: true},
			record: health.NewRecord(m.now), nextBeat: m.now.Add(m.upTo(health.BeatEvery)),
		})
	}
	m.run(m.upTo(3*time.Second) + time.Second)
	return m
}

func (m *model) upTo(d time.Duration) time.Duration { return time.Duration(m.Int64N(int64(d) + 1)) }

// some returns so many of the servers.
func (m *model) some(n int) (some []*node) {
	for _, i := range m.Perm(len(m.nodes))[:n] {
		some = append(some, m.nodes[i])
	}
	return some
}

func (m *model) runs(n *node) bool { return !n.dead && !m.now.Before(n.pausedUntil) }

// pause stops a process, whose meter sees all of that but the rest of a sleep.
func (m *model) pause(n *node, d time.Duration) {
	n.pausedUntil = m.now.Add(d)
	n.meter.Add(n.pausedUntil, d-m.upTo(health.BeatEvery))
}

func (m *model) run(length time.Duration) {
	for end := m.now.Add(length); m.now.Before(end); m.now = m.now.Add(tick) {
		for _, n := range m.nodes {
			m.step(n)
		}
		if m.crowd(&m.self); m.runs(&m.self) && !m.now.Before(m.wakeAt) {
			m.rule()
		}
	}
}

// crowd has a process wait for a core about three times a second.
func (m *model) crowd(n *node) {
	if n.crowding > 0 && m.runs(n) && m.IntN(30) == 0 {
		m.pause(n, m.upTo(n.crowding))
	}
}

func (m *model) step(n *node) {
	if m.crowd(n); m.runs(n) && !m.now.Before(n.nextBeat) {
		if n.nextBeat = m.now.Add(health.BeatEvery); !n.unheard {
			n.inFlight = append(n.inFlight, beat{m.now.Add(n.delay), health.Beat{Lateness: n.meter.At(m.now), Steadiness: n.Steadiness}})
		}
	}
	for ; len(n.inFlight) > 0 && m.runs(&m.self) && !m.now.Before(n.inFlight[0].arrives); n.inFlight = n.inFlight[1:] {
		var late time.Duration
		if !n.lastHeard.IsZero() {
			late = m.now.Sub(n.lastHeard) - health.BeatEvery
		}
		n.record.Hear(m.now, n.delay+m.self.delay)
		n.record.HearBeat(m.now, late, n.inFlight[0].Beat)
		n.lastHeard = m.now
	}
}

func (m *model) peers() (peers []Peer) {
	for _, n := range m.nodes {
		if p := n.Peer; n.evictedAt.IsZero() {
			p.State = n.record.State(m.now)
			peers = append(peers, p)
		}
	}
	return peers
}

// rule takes the worst for witnesses: each tries just once, as the inquiry ends.
func (m *model) rule() {
	own := m.self.meter.At(m.now)
	if q := m.inquiry; q != nil {
		for _, witness := range m.asked {
			if m.runs(witness) && !witness.unheard {
				var silent []bool
				for _, p := range q.Suspects {
					silent = append(silent, witness.deaf || !m.runs(m.nodes[p.ID-1]))
				}
				q.Silent = append(q.Silent, silent)
			}
		}
		for _, p := range m.judge.Conclude(m.now, own, m.peers(), *q) {
			m.nodes[p.ID-1].evictedAt = m.now
		}
		m.inquiry = nil
		return
	}
	r := m.judge.Weigh(m.now, own, m.peers())
	for id := range r.Evict {
		m.nodes[id-1].evictedAt = m.now
	}
	if m.standings, m.wakeAt = r.Standings, m.now.Add(r.Next); len(r.Suspects) > 0 {
		m.asked = slices.DeleteFunc(m.some(len(m.nodes)), func(n *node) bool {
			return !n.evictedAt.IsZero() || slices.ContainsFunc(r.Suspects, func(p Peer) bool { return p.ID == n.ID })
		})
		m.asked = append(m.asked[:min(3, len(m.asked))], &node{}, &node{}, &node{dead: m.domainDown}) // And three storage nodes.
		m.inquiry = &Inquiry{Began: m.now, Suspects: r.Suspects, Asked: len(m.asked), DomainDown: r.Many && m.domainDown}
		m.wakeAt = m.now.Add(r.Within)
	}
}

// harmless are troubles for which nobody may be evicted, alone or together.
var harmless = map[string]func(*model){
	"short pauses": func(m *model) {
		for range 5 {
			for _, n := range m.some(1 + m.IntN(len(m.nodes))) {
				m.pause(n, m.upTo(LeastPatience-2*tick))
			}
			m.run(LeastPatience + m.upTo(5*time.Second))
		}
	},
	"the judge pauses": func(m *model) { m.pause(&m.self, m.upTo(20*time.Second)); m.run(25 * time.Second) },
	"the judge is cut from some": func(m *model) {
		cut := m.some(1 + m.IntN(len(m.nodes)))
		for _, n := range cut {
			n.unheard = true
		}
		m.some(1)[0].deaf = true
		m.run(15 * time.Second)
		for _, n := range m.nodes {
			n.unheard, n.deaf = false, false
		}
	},
	"most pause together": func(m *model) {
		length := m.upTo(4 * time.Second)
		for _, n := range m.some(len(m.nodes)/2 + 1) {
			m.pause(n, length)
		}
		m.run(5 * time.Second)
	},
	"more than a few pause together, and share nothing": func(m *model) {
		length := m.upTo(4 * time.Second)
		for _, n := range m.some(few(m.peers()) + 1) {
			m.pause(n, length)
		}
		m.run(5 * time.Second)
	},
	"slow links": func(m *model) {
		for _, n := range m.some(1 + m.IntN(len(m.nodes))) {
			n.delay = m.upTo(LeastPatience - 2*tick)
		}
		m.run(10 * time.Second)
		for _, n := range m.nodes {
			n.delay = 0
		}
		m.run(2 * time.Second)
	},
	"the cores fill up, until processes wait for seconds": func(m *model) {
		crowded := append(m.some(1+m.IntN(len(m.nodes))), &m.self)
		crowded = crowded[:len(crowded)-m.IntN(2)]
		for _, wait := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second, 4 * time.Second, 0} {
			for _, n := range crowded {
				n.crowding = wait
			}
			m.run(4 * time.Second)
		}
	},
}

// harmful are faults of a calm cluster. Each returns the servers that must be evicted at once.
var harmful = map[string]func(*model) []*node{
	"a few die": func(m *model) []*node { return m.some(1 + m.IntN(few(m.peers()))) },
	"a machine dies": func(m *model) []*node {
		lost := m.some(len(m.nodes) / 2)
		for _, n := range lost {
			n.Machine = "shared"
		}
		return lost
	},
	"a zone dies": func(m *model) []*node { m.domainDown = true; return m.some(max(len(m.nodes)/3, 1)) },
}

func eachModel(t *testing.T, trials int, trial func(m *model, name string), names []string) {
	r := testkit.Rand(t)
	for range trials {
		trial(newModel(r, []int{2, 3, 5, 12, 40}[r.IntN(5)]), names[r.IntN(len(names))])
	}
}

func namesOf[V any](all map[string]V) (names []string) {
	for name := range all {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

func (m *model) evicted() (names []string) {
	for _, n := range m.nodes {
		if !n.evictedAt.IsZero() {
			names = append(names, n.Name)
		}
	}
	return names
}

func TestNoServerIsEvictedForTroublesThatPassOrAreNotItsOwn(t *testing.T) {
	names := namesOf(harmless)
	eachModel(t, 300, func(m *model, name string) {
		for history := []string{name}; len(history) <= 3; history = append(history, names[m.IntN(len(names))]) {
			harmless[history[len(history)-1]](m)
			if m.run(time.Second + m.upTo(10*time.Second)); len(m.evicted()) > 0 {
				t.Fatalf("after %q, %v of %d servers are evicted", history, m.evicted(), len(m.nodes))
			}
		}
	}, names)
}

func TestTheDeadAreEvictedSoonAndTheirRecoveryEvictsNobody(t *testing.T) {
	const within = LeastPatience + health.BeatEvery + 5*tick
	eachModel(t, 300, func(m *model, name string) {
		if m.IntN(3) == 0 { // Old troubles are forgiven.
			harmless[namesOf(harmless)[m.IntN(len(harmless))]](m)
			m.run(time.Minute)
		}
		lost, began := harmful[name](m), m.now
		for _, n := range lost {
			n.dead = true
		}
		m.run(2 * within)
		for _, n := range lost {
			if took := n.evictedAt.Sub(began); took < LeastPatience-2*tick || took > within {
				t.Fatalf("%s, of %d servers: %s is evicted after %v", name, len(m.nodes), n.Name, took)
			}
		}
		m.run(m.upTo(recovery / 2))
		m.pause(m.some(1)[0], 2*LeastPatience-2*tick)
		if m.run(DefaultLease); len(m.evicted()) != len(lost) {
			t.Fatalf("%s: %d of %d servers have died, and %v are evicted", name, len(lost), len(m.nodes), m.evicted())
		}
	}, namesOf(harmful))
}

func TestOnlyAFewSlowServersAreRelieved(t *testing.T) {
	eachModel(t, 100, func(m *model, name string) {
		slow, want := m.some(1+m.IntN(few(m.peers()))), Slow
		switch name {
		case "many":
			slow, want = m.some(few(m.peers())+1), 0
		case "the judge":
			slow, want = []*node{&m.self}, 0
		}
		for _, n := range slow {
			n.delay = health.QuickAnswer + m.upTo(700*time.Millisecond)
		}
		m.run(slowFor + 2*time.Second)
		for _, n := range m.nodes {
			if got := m.standings[n.Name].Fault; got != want && n.delay > 0 || got != 0 && n.delay == 0 {
				t.Fatalf("%s slow, of %d: one with a delay of %v has fault %d", name, len(m.nodes), n.delay, got)
			}
			n.delay = 0
		}
		if m.run(slowFor + 2*time.Second); len(m.standings) > 0 || len(m.evicted()) > 0 {
			t.Fatalf("%s slow: once that is over, the standings are %v, and %v are evicted", name, m.standings, m.evicted())
		}
	}, []string{"a few", "many", "the judge"})
}

func TestALongLeaseIsWaitedOut(t *testing.T) {
	m := newModel(testkit.Rand(t), 5)
	m.nodes[0].Lease, m.nodes[0].dead = DefaultLease+time.Second, true
	m.run(time.Minute)
	testkit.Equal(t, "the evicted", len(m.evicted()), 0)
}

func TestWhichStallingServersAreEvicted(t *testing.T) {
	const stalling, settling, calmed = health.Stalling, health.Settling, health.Calmed
	for name, c := range map[string]struct {
		servers, evicted int
		are              []health.Steadiness
	}{
		"one of three":               {3, 1, []health.Steadiness{stalling}},
		"one of two":                 {2, 1, []health.Steadiness{stalling}},
		"12 of 600":                  {600, 12, slices.Repeat([]health.Steadiness{stalling}, 12)},
		"the only one":               {1, 0, []health.Steadiness{stalling}},
		"two of three":               {3, 0, []health.Steadiness{stalling, stalling}},
		"200 of 600":                 {600, 0, slices.Repeat([]health.Steadiness{stalling}, 200)},
		"one that is settling":       {3, 0, []health.Steadiness{settling}},
		"beside one that settles":    {5, 0, []health.Steadiness{stalling, settling}},
		"beside one that has (B535)": {5, 1, []health.Steadiness{stalling, calmed}},
	} {
		m := newModel(testkit.Rand(t), c.servers)
		for i, s := range c.are {
			m.nodes[i].Steadiness = s
		}
		// They do not all say so in the same moment, which the meters' earlier word, Unsteady, makes up for.
		m.wakeAt = m.now.Add(2 * health.BeatEvery)
		m.run(2 * time.Second)
		testkit.Equal(t, name, len(m.evicted()), c.evicted)
	}
}

func TestASettlingServerKeepsItsTabletsOrStaysEmpty(t *testing.T) {
	for _, tablets := range []bool{false, true} {
		m := newModel(testkit.Rand(t), 3)
		m.nodes[0].Steadiness, m.nodes[0].Tablets = health.Settling, tablets
		m.run(time.Second)
		testkit.Equal(t, "whether it is shunned", m.standings[m.nodes[0].Name].Fault == Stalling, !tablets)
	}
}
