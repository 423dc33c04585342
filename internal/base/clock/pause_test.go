package clock

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// polled returns a Follower that has had a record and a prompt poll.
func polled(m Machine) *Follower {
	f := NewFollower(m)
	f.Learn(Record{Run: time.Now().UnixMicro()}, 1)
	pollAhead(f, 0)
	return f
}

// pollAhead waits for the next poll, whose sample is so far ahead of the follower's elapsed time.
func pollAhead(f *Follower, by time.Duration) *Lapse {
	after := f.Elapsed()
	time.Sleep(500 * time.Millisecond)
	f.Observe(Sample{Run: time.Now().Add(by).UnixMicro(), After: after})
	return f.Standing().Lapse
}

func TestSlowPollsAndDriftAreNoPause(t *testing.T) {
	r := rand.New(rand.NewPCG(testkit.Seed(t), 0))
	for _, wall := range []time.Duration{0, -time.Hour, time.Hour} {
		for _, drift := range []time.Duration{0, -100 * time.Microsecond, 100 * time.Microsecond} {
			synctest.Test(t, func(t *testing.T) {
				f := polled(&skewed{Machine: OrProcess(nil), by: wall})
				for i := range 10_000 {
					delay := time.Duration(r.Int64N(int64(3 * time.Second)))
					if i%120 == 0 { // One poll in a minute is prompt.
						delay /= 30
					}
					if l := pollAhead(f, time.Duration(i)*drift-delay); l != nil {
						t.Fatalf("with a clock off by %v, poll %d shows %+v", wall, i, *l)
					}
				}
			})
		}
	}
}

func TestAFollowerTellsOfAPauseUntilTheRecordCoversIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &skewed{Machine: OrProcess(nil)}
		f := polled(m)
		paused := time.Now().UnixMicro()
		m.by = 1800 * time.Millisecond
		pollAhead(f, 0)           // This one has waited through the pause.
		pollAhead(f, time.Second) // This one is 0.8 s on its way.
		pollAhead(f, 1800*time.Millisecond)
		l := pollAhead(f, 1800*time.Millisecond)
		if l == nil || l.From > paused || l.By != 1_800_000 {
			t.Fatalf("a pause of 1.8 s at %d shows as %+v", paused, l)
		}
		f.Learn(Record{Run: l.To, History: History{Steps: []Step{{Kind: Pause, Run: l.To, Since: l.From, By: l.By - 1}}}}, 2)
		if f.Standing().Lapse == nil {
			t.Error("a shorter pause covers it")
		}
		f.Learn(Record{Run: l.To, History: History{Steps: []Step{{Kind: Pause, Run: l.To, Since: l.From, By: l.By}}}}, 3)
		if l := pollAhead(f, 1800*time.Millisecond); l != nil {
			t.Errorf("it still tells of %+v", *l)
		}
	})
}

func TestAPauseThatShowsInSmallPartsIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := polled(OrProcess(nil))
		pollAhead(f, 150*time.Millisecond)
		if l := pollAhead(f, 300*time.Millisecond); l == nil || l.By+Margin.Microseconds() < 300_000 {
			t.Errorf("a pause of 0.3 s shows as %+v", l)
		}
	})
}

// So the leader must allow for the delay too. A pause of a second, after which polls take 0.6 s, gives the samples of one of 0.4 s, after which the answers do.
func TestAPauseIsMeasuredShortByTheDelayOfThePolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause, delay = time.Second, 600 * time.Millisecond
		f := polled(OrProcess(nil))
		for range 10 {
			sample := Sample{Run: time.Now().Add(pause).UnixMicro(), After: f.Elapsed()}
			time.Sleep(delay)
			f.Observe(sample)
		}
		if l := f.Standing().Lapse; l == nil || l.By != (pause-delay).Microseconds() {
			t.Errorf("the pause shows as %+v", l)
		}
	})
}

func TestARecordThatEndsAPauseVouchesForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, now := polled(OrProcess(nil)), time.Now()
		f.Learn(Record{Run: now.Add(time.Second).UnixMicro()}, 2)
		testkit.Equal(t, "before the poll", f.Standing().Vouched(), now.UnixMicro())
		if l := pollAhead(f, time.Second); l == nil || f.Standing().Pushed != 0 {
			t.Errorf("after the poll the standing is %+v", f.Standing())
		}
	})
}

func TestOnlyALateRecordOfAServerTrails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := polled(OrProcess(nil))
		time.Sleep(3 * time.Second)
		now := time.Now().UnixMicro()
		f.Learn(Record{Run: now - 2*s, Heard: 1}, 2)
		testkit.Equal(t, "a leader's", f.Trails(), false)
		f.Learn(Record{Run: now - s, Heard: 1}, 3)
		testkit.Equal(t, "a paused server's", f.Trails(), true)
		f.Learn(Record{Run: now, Heard: 1}, 4)
		testkit.Equal(t, "a prompt one", f.Trails(), false)
	})
}

func TestTimestampsAfterAStaleWordOfANewLeaderAreALapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, term := polled(OrProcess(nil)), time.Now().UnixMicro()
		time.Sleep(13 * time.Second)
		f.Learn(Record{Run: term, Term: term}, 2)
		stamp := f.Now().Micros
		f.Observe(Sample{Run: time.Now().UnixMicro(), Term: term})
		if l := f.Standing().Lapse; l == nil || l.From > stamp || stamp+l.By != time.Now().UnixMicro() {
			t.Errorf("the timestamp %d, at %d, shows as %+v", stamp, time.Now().UnixMicro(), l)
		}
	})
}

func TestAPauseDelaysOnlyItsOwnCellsAndRevivesNone(t *testing.T) {
	pause := Step{Kind: Pause, Since: 100e6, Run: 105e6, Heard: 104.9e6, By: 1.5e6}
	for _, age := range []time.Duration{time.Second, 3 * time.Second, time.Minute} {
		var last int64
		for run := int64(90e6); run < 200e6; run += 1e5 {
			r := Record{Run: run, Heard: run, StrictFrom: 1, VouchedFrom: 1}
			if run >= pause.Run {
				r.Steps = []Step{pause}
			}
			cutoff, due := r.Cutoff(age), run-(age+Margin).Microseconds()
			within := due > pause.Since && due <= pause.Run
			if cutoff < last || cutoff < due-pause.By || !within && cutoff != due || within && age == time.Minute && cutoff > max(pause.Since, due-pause.By) {
				t.Fatalf("at %d the cutoff for %v goes from %d to %d", run, age, last, cutoff)
			}
			last = cutoff
		}
	}
}
