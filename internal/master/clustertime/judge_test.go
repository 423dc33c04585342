package clustertime

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	hour = time.Hour
	day  = 24 * hour
	year = 365 * day
	// start is the time at which a leader last published.
	start = int64(1_800_000_000_000_000)
)

func TestWhatTheClocksCanMove(t *testing.T) {
	type clocks = []time.Duration
	for name, c := range map[string]struct {
		clocks         clocks // How far each that answers is ahead of elapsed time.
		silent         int
		reboot         bool
		witnessed      time.Duration // The outage, as a machine that has not rebooted has measured it.
		seconds        int
		watermark, now time.Duration // How far each should be ahead of elapsed time.
		doubt          bool
	}{
		"one of three is ahead":                   {clocks: clocks{0, 0, year}, seconds: 100},
		"one of three is behind":                  {clocks: clocks{-year, 0, 0}, seconds: 100},
		"one of two is ahead":                     {clocks: clocks{0, year}, seconds: 100},
		"one of two is behind":                    {clocks: clocks{-year, 0}, seconds: 100},
		"two of three leap together":              {clocks: clocks{0, hour, hour}, seconds: 100, doubt: true},
		"all leap, briefly":                       {clocks: clocks{hour, hour, hour}, seconds: 30, now: hour, doubt: true},
		"all leap, for good":                      {clocks: clocks{year, year, year}, seconds: 31, watermark: year, now: year},
		"all go back":                             {clocks: clocks{-hour, -hour, -hour}, seconds: 100, watermark: -100 * time.Second, doubt: true},
		"the only machine leaps, briefly":         {clocks: clocks{hour}, seconds: 30, doubt: true},
		"the only machine leaps, for good":        {clocks: clocks{hour}, seconds: 1000, now: hour, doubt: true},
		"the only machine leaps a year":           {clocks: clocks{year}, seconds: 1000, doubt: true},
		"the only machine steps a minute":         {clocks: clocks{time.Minute}, seconds: 100, watermark: 10 * time.Second, now: 10 * time.Second},
		"the only machine reboots":                {clocks: clocks{time.Minute}, reboot: true, seconds: 600, watermark: time.Minute, now: time.Minute},
		"the only machine was off for a day":      {clocks: clocks{day}, reboot: true, seconds: 1000, now: day, doubt: true},
		"the only machine boots a year ahead":     {clocks: clocks{year}, reboot: true, seconds: 1000, doubt: true},
		"the first to boot is ahead":              {clocks: clocks{hour}, silent: 2, reboot: true, seconds: 1000, doubt: true},
		"the first to boot is a little ahead":     {clocks: clocks{time.Minute}, silent: 2, reboot: true, seconds: 1000},
		"two of five agree after a power cut":     {clocks: clocks{day, day}, silent: 3, reboot: true, seconds: 1000, now: day, doubt: true},
		"two of three differ after a power cut":   {clocks: clocks{day, 2 * day}, silent: 1, reboot: true, seconds: 1000, doubt: true},
		"two of three are near after a power cut": {clocks: clocks{day, day + time.Minute}, silent: 1, reboot: true, seconds: 1000, now: day, doubt: true},
		"one stood still during a power cut":      {clocks: clocks{0, day, day}, reboot: true, seconds: 31, watermark: day, now: day},
		"a failover": {
			clocks: clocks{6 * time.Second, 6 * time.Second, year}, reboot: true, witnessed: 6 * time.Second, seconds: 1, watermark: 6 * time.Second, now: 6 * time.Second,
		},
		"a failover with wrong clocks": {
			clocks: clocks{time.Minute, time.Minute, time.Minute}, reboot: true, witnessed: 6 * time.Second, seconds: 10, watermark: 7 * time.Second, now: time.Minute,
		},
		"a witness whose uptime leaps": {clocks: clocks{0, 0, 0}, reboot: true, witnessed: year, seconds: 10},
		"a short power cut, at first":  {clocks: clocks{time.Minute, time.Minute, year}, reboot: true, seconds: 30, watermark: 3 * time.Second, now: time.Minute},
		"a short power cut":            {clocks: clocks{time.Minute, time.Minute, year}, reboot: true, seconds: 31, watermark: time.Minute, now: time.Minute},
	} {
		at := clock.Uptime{Boot: "first"}
		last := registry.Time{Watermark: start, Proven: start, At: at, Agreed: len(c.clocks)+c.silent > 1}
		last.Witnesses = map[string]int64{"witness": start}
		if c.reboot {
			at.Boot = "second"
		}
		j := resume(last, at)
		for range c.seconds {
			at.Elapsed += time.Second
			j.advance(at)
			v := votes{machines: len(c.clocks) + c.silent}
			if uptime := (at.Elapsed + c.witnessed).Microseconds(); c.witnessed > 0 {
				v.uptimes = []uptimeRange{{"witness", uptime, uptime}}
			}
			for _, ahead := range c.clocks {
				v.heard = append(v.heard, start+(at.Elapsed+ahead).Microseconds())
			}
			j.weigh(v, time.Second)
			j.raiseWatermark()
		}
		ahead := func(micros int64) time.Duration { return time.Duration(micros-start)*time.Microsecond - at.Elapsed }
		if ahead(j.Watermark) != c.watermark || ahead(j.now) != c.now || (doubt(j) != "") != c.doubt {
			t.Errorf("%s: the watermark is %v ahead and the time %v, and should be %v and %v; the doubt is %q",
				name, ahead(j.Watermark), ahead(j.now), c.watermark, c.now, doubt(j))
		}
	}
}

// loneMachine runs one master after another on a cluster's only machine.
type loneMachine struct {
	*judge
	wall int64
}

// runFor starts a master, and returns how far the cluster time was behind the wall clock at worst.
func (m *loneMachine) runFor(seconds int, at clock.Uptime) (lag time.Duration) {
	m.judge = resume(m.Time, at)
	for range seconds {
		at.Elapsed += time.Second
		m.wall += time.Second.Microseconds()
		m.advance(at)
		m.weigh(votes{heard: []int64{m.wall}, machines: 1}, time.Second)
		m.raiseWatermark()
		lag = max(lag, time.Duration(m.wall-m.now)*time.Microsecond)
	}
	return lag
}

func newLoneMachine() *loneMachine {
	return &loneMachine{&judge{Time: registry.Time{Watermark: start, Proven: start}}, start}
}

func TestUnconfirmedOutagesDoNotAddUpToAWrongClock(t *testing.T) {
	m := newLoneMachine()
	for night := range 1000 {
		m.wall += (16 * hour).Microseconds()
		if lag := m.runFor(1, clock.Uptime{Boot: fmt.Sprint(night)}); lag != 0 {
			t.Fatalf("after %d nights, timestamps are %v in the past", night+1, lag)
		}
	}
	if m.Watermark != start+(1000*time.Second).Microseconds() {
		t.Errorf("the watermark has moved to %s", utc(m.Watermark))
	}
}

func TestTimestampsKeepToALeapThatTheyHaveFollowed(t *testing.T) {
	m := newLoneMachine()
	m.wall += day.Microseconds() // As in a virtual machine whose host has slept.
	m.runFor(60, m.At)
	if lag := m.runFor(60, m.At); lag != 0 {
		t.Errorf("after a restart, timestamps are %v in the past", lag)
	}
	m.wall += year.Microseconds()
	if lag := m.runFor(60, m.At); lag != year {
		t.Errorf("timestamps are %v behind a clock that is a year ahead", lag)
	}
	m.wall -= (year + day).Microseconds()
	if m.runFor(1, m.At); m.now != m.wall {
		t.Errorf("the clock has been set back to %s, and the time is %s", utc(m.wall), utc(m.now))
	}
}

func TestMachinesOverruleTheClockOfTheOneThatFoundedTheCluster(t *testing.T) {
	j := resume(registry.Time{}, clock.Uptime{Boot: "first"})
	wrong := start + year.Microseconds()
	j.weigh(votes{heard: []int64{wrong}, machines: 1}, 0)
	j.raiseWatermark()
	j.weigh(votes{heard: []int64{start, start, wrong}, machines: 3}, time.Second)
	j.raiseWatermark()
	if j.Watermark != start || j.now != start {
		t.Errorf("the watermark is %s and the time %s", utc(j.Watermark), utc(j.now))
	}
}

func TestAPersonCannotConfirmTheOneClockThatIsWrong(t *testing.T) {
	j := resume(registry.Time{Proven: start, Watermark: start, Agreed: true}, clock.Uptime{Boot: "first"})
	wrong := start + year.Microseconds()
	v := votes{heard: []int64{start, start, wrong}, machines: 3}
	j.weigh(v, time.Second)
	confirmed := j.confirm(v, wrong)
	j.raiseWatermark()
	if confirmed || j.Watermark != start {
		t.Errorf("confirm returned %v, and the watermark is %s", confirmed, utc(j.Watermark))
	}
	if !j.confirm(v, start) {
		t.Error("the time of most clocks was refused")
	}
}

func TestNodesOnOneHostHaveOneVote(t *testing.T) {
	const right, ahead = 100, 1e12
	heard := func(addr string, origin int64) reading { return reading{addr: addr, heard: true, origin: origin} }
	got := votesOf([]reading{
		heard("a:1", ahead), heard("a:2", ahead), heard("a:3", ahead),
		heard("localhost:1", right), heard("127.0.0.1:2", right), heard("[::1]:3", ahead),
		{addr: "c:1"},
	}, new(judge))
	if !slices.Equal(got.heard, []int64{right, ahead}) || got.machines != 3 {
		t.Errorf("the votes are %+v", got)
	}
}

// found returns the judge of a cluster that one machine with a right clock has just founded.
func found() *judge {
	j := resume(registry.Time{}, clock.Uptime{Boot: "first"})
	j.weigh(votes{heard: []int64{start}, machines: 1}, 0)
	j.raiseWatermark()
	return j
}

// hearFor weighs, once a second, clocks that are so far ahead of elapsed time.
func (j *judge) hearFor(seconds int, clocks ...time.Duration) {
	for range seconds {
		j.advance(clock.Uptime{Boot: j.At.Boot, Elapsed: j.At.Elapsed + time.Second})
		v := votes{machines: len(clocks)}
		for _, ahead := range clocks {
			v.heard = append(v.heard, start+(j.At.Elapsed+ahead).Microseconds())
		}
		j.weigh(v, time.Second)
		j.raiseWatermark()
	}
}

func TestANewClusterHasHadNoOutageThatCouldExplainALeap(t *testing.T) {
	j := found()
	j.hearFor(1, -year, 15*day, year)
	if want := start + time.Second.Microseconds(); j.now != want {
		t.Errorf("the time is %s, and should be %s", utc(j.now), utc(want))
	}
}

func TestMachinesThatJoinNeedTheUsualProofToMoveTheWatermarkForward(t *testing.T) {
	for _, ahead := range []time.Duration{time.Minute, day, year} {
		j := found()
		j.hearFor(10, 0)
		j.hearFor(100, 0, ahead, ahead)
		if lead := time.Duration(j.Watermark-start)*time.Microsecond - j.At.Elapsed; lead > 10*time.Second {
			t.Errorf("two new machines that are %v ahead have put the watermark %v ahead", ahead, lead)
		}
	}
}

func TestMachinesNeedNoPersonOnceTheFoundersSlowClockIsSet(t *testing.T) {
	j := found()
	j.hearFor(10, 0, year, year)
	j.hearFor(31, year, year, year)
	if want := start + (j.At.Elapsed + year).Microseconds(); j.Watermark != want {
		t.Errorf("the watermark is %s, and should be %s", utc(j.Watermark), utc(want))
	}
}

func TestOnlyALeapThatIsTakenAndWasIgnoredIsRecorded(t *testing.T) {
	j := found()
	j.hearFor(10, 0, 0, year)
	j.hearFor(1, 0, 0, 0)
	if j.Suspicion.From != 0 || len(j.Leaps) > 0 {
		t.Errorf("a clock that has been set back leaves %+v", j.Time)
	}

	j.hearFor(1, 0, 0, year) // The first machine to be set after a freeze of them all.
	first := j.now
	j.hearFor(100, 0, year, year)
	j.hearFor(31, year, year, year)
	if len(j.Leaps) != 1 || j.Leaps[0].From != first || j.Leaps[0].To < j.now-year.Microseconds() || j.Leaps[0].By != year.Microseconds() {
		t.Errorf("a leap that began at %d leaves %+v", first, j.Time)
	}

	right := start + j.At.Elapsed.Microseconds()
	if !j.confirm(votes{heard: []int64{right, right, right}, machines: 3}, right) || len(j.Leaps) > 0 {
		t.Errorf("setting the time back leaves %+v", j.Time)
	}

	m := newLoneMachine()
	m.wall += day.Microseconds()
	m.runFor(10, clock.Uptime{Boot: "next"})
	if !m.confirm(votes{heard: []int64{m.wall}, machines: 1}, m.wall) || len(m.Leaps) > 0 {
		t.Errorf("an outage that timestamps followed at once leaves %+v", m.Time)
	}
}
