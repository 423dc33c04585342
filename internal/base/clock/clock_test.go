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

func (*skewed) Unset() bool { return false }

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
		f.Observe(Sample{Micros: time.Now().UnixMicro()})
		for by, want := range map[time.Duration]time.Duration{time.Hour: 0, -time.Hour: 0, -time.Second: 0, time.Second: time.Second} {
			m.by = by
			time.Sleep(time.Minute)
			expect("with a clock off by "+by.String(), want)
		}

		m.by = time.Hour
		late := Sample{Micros: time.Now().UnixMicro(), After: f.Elapsed()}
		time.Sleep(time.Minute)
		f.Observe(late)
		expect("after a delayed sample", 0)
		earlier := Sample{Micros: time.Now().Add(-time.Minute).UnixMicro(), After: f.Elapsed(), AtLeast: true}
		f.Observe(earlier)
		expect("after a lower bound", 0)
		earlier.AtLeast = false
		f.Observe(earlier)
		expect("after the master has gone back", -time.Minute)
		m.suspended = 10 * time.Hour
		expect("after a suspension", 10*time.Hour-time.Minute)
	})
}

func TestASuggestedTimeNeedsThisClockTooAndNeverReplacesAKnownOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 24 * time.Hour
		sample := Sample{Micros: time.Now().UnixMicro(), AtLeast: true, Suggested: time.Now().Add(outage).UnixMicro()}
		for _, c := range []struct {
			wall, want time.Duration
			known      bool
		}{{wall: outage, want: outage}, {wall: 0}, {wall: 2 * outage}, {wall: outage, known: true}} {
			f := NewFollower(&skewed{Machine: OrProcess(nil), by: c.wall})
			if c.known {
				f.Observe(Sample{Micros: sample.Micros})
			}
			f.Observe(sample)
			if got := time.Until(time.UnixMicro(f.Now().Micros)); got != c.want {
				t.Errorf("%+v: the follower is %v ahead", c, got)
			}
		}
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

func TestAServerWhoseClockLeapsWaitsUntilTheMasterHasRecordedThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &skewed{Machine: OrProcess(nil)}
		f := NewFollower(m)
		expect := func(when string, unknown bool) {
			t.Helper()
			if f.Unknown() != unknown {
				t.Errorf("%s, Unknown is %v", when, !unknown)
			}
		}
		f.Observe(Sample{Micros: time.Now().UnixMicro()})
		time.Sleep(time.Hour)
		expect("an hour after the last sample", false)
		m.by = time.Hour
		expect("after the leap", true)
		f.Observe(Sample{Micros: time.Now().UnixMicro(), CoveredFrom: time.Now().Add(time.Second).UnixMicro()})
		expect("before the timestamps that are covered", true)
		time.Sleep(time.Second)
		expect("once they are covered", false)
	})
}

func TestTheCellsOfALeapGetTheirWholeAgeAndNoMore(t *testing.T) {
	leaps := Leaps{{From: 1000, To: 1100, By: 5000}, {From: 7000, To: 7010, By: 300}}
	for _, age := range []int64{10, 200, 20_000} {
		ages := []time.Duration{time.Duration(age) * time.Microsecond}
		// By timestamp, the watermark that expires a cell.
		for stamp, due := range map[int64]int64{999: 999, 1000: 6000, 1099: 6099, 6200: 6200, 7005: 7305, 7400: 7400} {
			expired := func(cluster int64) bool { return stamp < leaps.Watermark(cluster, ages)-age }
			if expired(due+age) || !expired(due+age+1) {
				t.Errorf("with an age limit of %d, the cell of %d does not expire just after %d", age, stamp, due+age)
			}
		}
	}
	ages, last := []time.Duration{10 * time.Microsecond, 700 * time.Microsecond}, int64(0)
	for cluster := range int64(10_000) {
		watermark := leaps.Watermark(cluster, ages)
		if watermark < last || watermark > cluster {
			t.Fatalf("at %d the table's watermark is %d, after %d", cluster, watermark, last)
		}
		last = watermark
	}
}

// B139. The follower has known the time, but its machine may have been paused since.
func TestBugAFollowerIgnoresAFarLaterSuggestionWithoutDoubt(t *testing.T) {
	f := NewFollower(OrProcess(nil))
	now := time.Now().UnixMicro()
	f.Observe(Sample{Micros: now})
	for _, ahead := range []time.Duration{time.Minute, time.Hour, 0} {
		f.Observe(Sample{Micros: now, AtLeast: true, Suggested: now + ahead.Microseconds()})
		if f.Unknown() != (ahead > LargeLeap) {
			t.Errorf("with a suggestion %v ahead, Unknown is %v", ahead, f.Unknown())
		}
	}
}
