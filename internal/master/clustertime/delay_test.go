package clustertime

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

const ms = time.Millisecond

// link is a judge and a server's follower, in a bubble. The bubble's clock is the server's.
type link struct {
	*judge
	machine     clock.Machine
	server      *clock.Follower
	paused      time.Duration // How long the server's machine has been, in all.
	there, back time.Duration // How long messages take.
	after       time.Duration
	revision    int64
}

func newLink() *link {
	l := &link{machine: clock.OrProcess(nil)}
	l.server, l.judge = clock.NewFollower(l.machine), resume(clock.Record{}, registry.Time{}, l.own())
	l.talk(5*time.Second, func() {})
	return l
}

func (l *link) truth() int64 { return time.Now().Add(l.paused).UnixMicro() }

// own reads the leader's clocks.
func (l *link) own() reading {
	uptime := l.machine.Uptime().Elapsed + l.paused
	if l.judge != nil {
		l.advance(uptime)
	}
	r := reading{addr: "leader", heard: true, asked: uptime.Microseconds(), answered: uptime.Microseconds()}
	r.Wall, r.Uptime = l.truth(), clock.Uptime{Boot: "leader", Elapsed: uptime}
	return r
}

// talk reads the clocks, publishes and polls, and calls check after each publication.
func (l *link) talk(d time.Duration, check func()) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		own := l.own()
		time.Sleep(l.there)
		its := reading{addr: "server", incarnation: 1, heard: true, asked: own.asked, ClockReading: *wire.ReadingOf(l.machine)}
		its.Server = l.server.Standing()
		time.Sleep(l.back)
		its.answered = l.own().answered
		l.weigh(round{readings: []reading{own, its}, unfenced: []ids.Incarnation{1}})
		l.published, l.revision = l.next(l.published, math.MaxInt64), l.revision+1
		check()

		sample := clock.Sample{Run: l.run, Term: l.began, After: l.after}
		time.Sleep(l.there)
		l.server.Learn(l.published, l.revision)
		l.server.Observe(sample)
		time.Sleep(250 * ms)
		standing := l.server.Standing()
		l.after = l.server.Elapsed()
		time.Sleep(l.back)
		l.own()
		l.hearPoll(1, standing)
	}
}

// keeps reports whether a timestamp is live at a run count, if servers advance the record until then.
func (l *link) keeps(stamp int64, age time.Duration, run int64) bool {
	later := l.published
	later.Run = run
	return later.Cutoff(age) <= stamp
}

// B373. A server is paused and stamps a cell, and the polls are slow for some time from then on.
func TestBugSlowPollsHidePartOfAPause(t *testing.T) {
	for _, pause := range []time.Duration{0, 260 * ms, 390 * ms, 600 * ms, time.Second, time.Hour} {
		for _, delay := range []time.Duration{0, 100 * ms, 195 * ms, 300 * ms, 600 * ms, 950 * ms} {
			for _, spell := range []time.Duration{ms, 6 * time.Second, 100 * time.Second} {
				t.Run(fmt.Sprint(pause, delay, spell), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { pauseUnderSlowPolls(t, pause, delay, spell) })
				})
			}
		}
	}
}

func pauseUnderSlowPolls(t *testing.T, pause, delay, spell time.Duration) {
	l := newLink()
	l.paused, l.there = pause, delay
	stamp, written := l.server.Now().Micros, l.truth()
	neverEarly := func() {
		for _, age := range []time.Duration{time.Second, 4 * time.Second, 15 * time.Second, 24 * time.Hour} {
			if due := written + age.Microseconds(); l.published.Run < due && !l.keeps(stamp, age, due) {
				t.Fatalf("a cell with a limit of %v, stamped %d at %d, expires early by %+v", age, stamp, written, l.published)
			}
		}
	}
	l.talk(spell, neverEarly)
	if spell < time.Minute {
		l.there = 0
	}
	l.talk(10*time.Second, neverEarly)
	if l.keeps(stamp, time.Hour, written+(time.Hour+2*delay+time.Second).Microseconds()) || l.run-l.published.Heard > 6*second || len(l.published.Steps) > 6 {
		t.Errorf("after a write at %d the record is %+v", written, l.published)
	}
}

func TestOneSlowMessageCostsNoStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		for _, delay := range []*time.Duration{&l.there, &l.back, &l.there, &l.back} {
			*delay = 800 * ms
			l.talk(ms, func() {})
			*delay = 40 * ms
			l.talk(5*time.Second, func() {})
		}
		if len(l.published.Steps) > 0 {
			t.Errorf("the record is %+v", l.published)
		}
	})
}

// The leader is paused, with some server that stamps a cell. This one runs on, answers slowly, and later publishes its own count.
func TestSlowAnswersHideNoPauseOfTheLeader(t *testing.T) {
	for _, pause := range []time.Duration{190 * ms, 400 * ms, 900 * ms} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink()
			time.Sleep(pause)
			l.paused, l.back = -pause, pause
			stamp, written := l.truth(), l.server.Standing().Run
			l.talk(10*time.Second, func() {})
			if !l.keeps(stamp, time.Minute, written+60*second-l.server.Standing().Surplus()) {
				t.Errorf("after a pause of %v, the timestamp %d expires early by %+v", pause, stamp, l.published)
			}
		})
	}
}

// B389. Each minute of a slow link adds a step, as the death of a busy machine can.
func TestBugPausesFillTheRecordOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		l.back = 600 * ms
		l.talk(6*time.Hour, func() {})
		if r := l.published; r.Count() < 300 || len(r.Steps) > 100 || r.Lag(3*time.Hour) > 2*l.back {
			t.Errorf("the record has %d of %d steps, and a lag of %v", len(r.Steps), r.Count(), r.Lag(3*time.Hour))
		}
	})
}

// B467. The step for a slow link reaches a minute ahead, but ends with the lag.
func TestBugEndingTheLagHidesALaterPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		l.there, l.back = 450*ms, 450*ms
		l.talk(10*time.Second, func() {})
		l.expireAt = l.run + 1
		l.talk(2*time.Second, func() {})
		l.paused = 400 * ms
		stamp, written := l.server.Now().Micros, l.truth()
		l.there, l.back = 0, 0
		l.talk(10*time.Second, func() {})
		if !l.keeps(stamp, time.Hour, written+3600*second) {
			t.Errorf("the timestamp %d expires early by %+v", stamp, l.published)
		}
	})
}

func TestAPauseIsNotRecordedAgainOnceTheLagIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		l.paused = time.Hour
		l.talk(5*time.Second, func() {})
		l.expireAt = l.run + 1
		l.talk(10*time.Second, func() {})
		if r := l.published; r.Last(clock.Pause) == 0 || r.Last(clock.Pause) > r.Last(clock.Expire) {
			t.Errorf("the record is %+v", r)
		}
	})
}
