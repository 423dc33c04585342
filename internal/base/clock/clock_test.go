package clock

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// skewed is a machine whose wall clock is off, and that has been suspended for some time.
type skewed struct {
	Machine
	by, suspended time.Duration
}

func (m *skewed) Wall() int64 { return time.Now().Add(m.by + m.suspended).UnixMicro() }

func (*skewed) AwaitsNTP() bool { return false }

func (m *skewed) Uptime() Uptime {
	u := m.Machine.Uptime()
	u.Elapsed += m.suspended
	return u
}

func TestAFollowerGoesByTheMasterAndByElapsedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &skewed{Machine: OrProcess(nil)}
		f := NewFollower(m)
		expect := func(when string, ahead time.Duration) {
			t.Helper()
			if got := time.Until(time.UnixMicro(f.Now().Micros)); got != ahead {
				t.Errorf("%s the follower is %v ahead, and should be %v", when, got, ahead)
			}
		}
		f.Learn(Record{Run: time.Now().UnixMicro()}, 1)
		for by, want := range map[time.Duration]time.Duration{time.Hour: 0, -time.Hour: 0, -time.Second: 0, time.Second: time.Second} {
			m.by = by
			time.Sleep(time.Minute)
			expect("with a clock off by "+by.String(), want)
		}

		m.by = time.Hour
		late := Sample{Run: time.Now().UnixMicro(), After: f.Elapsed()}
		time.Sleep(time.Minute)
		f.Observe(late)
		expect("after a delayed sample", 0)
		f.Observe(Sample{Run: time.Now().Add(-time.Minute).UnixMicro(), After: f.Elapsed()})
		expect("after the master has gone back", -time.Minute)
		m.suspended = 10 * time.Hour
		expect("after a suspension", 10*time.Hour-time.Minute)
	})
}

func TestASequenceRisesWithElapsedTimeWhateverTheClockSays(t *testing.T) {
	r := rand.New(rand.NewPCG(testkit.Seed(t), 0))
	var s Sequence
	now := Instant{Micros: 1e15}
	for range 100_000 {
		last := s.Last()
		pause := time.Duration(r.IntN(2000)) * time.Microsecond
		now.Elapsed += pause
		now.Micros += pause.Microseconds()
		if r.IntN(10) == 0 {
			now.Micros += r.Int64N(5000) - 3000
		}
		got := s.Next(now)
		if got%step != 0 || got < last || got == last && pause >= time.Millisecond || got <= now.Micros-step || got > max(last+step, now.Micros) {
			t.Fatalf("%v after %d, at %d, came %d", pause, last, now.Micros, got)
		}
	}
}

func TestABusySequenceGetsNoFurtherAheadAndAnIdleOneCatchesUp(t *testing.T) {
	const lead = 1_000_000
	var s Sequence
	now := Instant{Micros: 1e15}
	s.Resume(now.Micros + lead)
	run := func(writes int, apart time.Duration) (ahead int64) {
		for range writes {
			now = Instant{Micros: now.Micros + apart.Microseconds(), Elapsed: now.Elapsed + apart}
			ahead = s.Next(now) - now.Micros
		}
		return ahead
	}
	if ahead := run(100_000, 10*time.Microsecond); ahead > lead+step {
		t.Errorf("100 writes a millisecond have put it %d microseconds ahead", ahead)
	}
	if ahead := run(200, 10*time.Millisecond); ahead > 0 {
		t.Errorf("it is still %d microseconds ahead", ahead)
	}
}

// A new leader has not counted an outage, and its poll comes before the record that makes timestamps wait.
func TestAServerThatAPollSetsBackWaitsForThatLeadersRecord(t *testing.T) {
	const second = 1_000_000
	f := NewFollower(OrProcess(nil))
	f.Learn(Record{Run: 100 * second, Term: 1}, 1)
	f.Observe(Sample{Run: 120 * second, Term: 1})
	f.Observe(Sample{Run: 101 * second, Term: 2})
	if _, _, wait := f.Read(); !wait {
		t.Error("timestamps do not wait for the record")
	}
	f.Learn(Record{Run: 101 * second, Term: 2}, 2)
	if _, _, wait := f.Read(); wait {
		t.Error("timestamps still wait")
	}
}

// B390. A leader's first record lands after etcd has had no quorum for a minute, and that leader is gone.
func TestBugAStaleWordIsBelievedThoughNoMasterLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, term := polled(OrProcess(nil)), time.Now().UnixMicro()
		time.Sleep(time.Minute)
		f.Learn(Record{Run: term, Heard: term, Term: term}, 2)
		time.Sleep(20 * time.Second)
		f.Learn(Record{Run: term + 20*s, Heard: term, Term: term}, 3)
		testkit.Equal(t, "after a server's record", f.Awaited(0).Run, term+80*s)
		f.Learn(Record{Run: term + 20*s, Heard: term + 19*s, Term: term}, 4)
		testkit.Equal(t, "after a leader's", f.Awaited(0).Run, term+20*s)
	})
}
