package clustertime

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	day   = 24 * 3600 * second
	start = 20000 * day
)

// rig is a judge and some machines, the leader's first. The last has a table server.
type rig struct {
	*judge
	truth     int64
	offsets   []int64 // Of the wall clocks.
	uptime    time.Duration
	boot      int
	silent    bool // The server does not answer.
	fenced    bool
	wrote     time.Duration    // The uptime at the server's last log record.
	restarted [3]time.Duration // Those at which the storage nodes started.
}

func newRig(machines int) *rig {
	r := &rig{truth: start, offsets: make([]int64, machines), uptime: time.Hour}
	r.judge = resume(clock.Record{}, registry.Time{}, r.readings()[0])
	r.pass(2)
	return r
}

func (r *rig) readings() (all []reading) {
	for i, offset := range r.offsets {
		one := reading{addr: fmt.Sprint("m", i), heard: true, asked: r.uptime.Microseconds(), answered: r.uptime.Microseconds()}
		one.Wall, one.Uptime = r.truth+offset, clock.Uptime{Boot: fmt.Sprint(i, "/", r.boot), Elapsed: r.uptime}
		if i == len(r.offsets)-1 && r.judge != nil {
			one.incarnation, one.heard, one.Server = 1, !r.silent, clock.Standing{Run: r.run, Published: r.published.Run}
			if r.fenced {
				one.incarnation++
			}
		}
		all = append(all, one)
	}
	return all
}

// stores returns the readings of three storage nodes on the leader's machine.
func (r *rig) stores() (all []reading) {
	for i, started := range r.restarted {
		one := r.readings()[0]
		if one.node, one.incarnation, one.Arrivals.Span = fmt.Sprint(i), 0, r.uptime-started; r.wrote > started {
			one.Arrivals.Ago = map[ids.Incarnation]time.Duration{1: r.uptime - r.wrote}
		}
		all = append(all, one)
	}
	return all
}

func (r *rig) pass(seconds int) {
	for range seconds {
		r.truth, r.uptime = r.truth+second, r.uptime+time.Second
		r.advance(r.uptime)
		r.weigh(round{append(r.readings(), r.stores()...), map[bool][]ids.Incarnation{false: {1}}[r.fenced], [][]string{{"0", "1", "2"}}})
		r.published = r.next(r.published, r.run+1)
	}
}

// interrupt has no master lead for so long.
func (r *rig) interrupt(d int64, reboot bool) {
	if r.truth, r.uptime = r.truth+d, r.uptime+time.Duration(d)*time.Microsecond; reboot {
		r.boot, r.uptime = r.boot+1, time.Hour
	}
	paces := r.changedPaces(nil)
	r.judge = resume(r.published, r.Time, r.readings()[0])
	r.inheritPaces(paces)
	r.pass(3)
}

func (r *rig) expect(t *testing.T, ahead, lag int64) {
	t.Helper()
	if a, l := r.published.Time()-r.truth, r.published.Lag(1000*24*time.Hour).Microseconds(); abs(a-ahead) > second/2 || abs(l-lag) > second/2 {
		t.Errorf("the time is %d s ahead, with a lag of %d s; they should be %d s and %d s", a/second, l/second, ahead/second, lag/second)
	}
}

func TestTheTimeFollowsMostClocks(t *testing.T) {
	for name, c := range map[string]struct {
		offsets     []int64
		soon, later int64
	}{
		"one of three":          {[]int64{day, 0, 0}, 0, 0},
		"one of two":            {[]int64{day, 0}, 0, 0},
		"two of three, forward": {[]int64{day, day, 0}, 0, day},
		"two of three, back":    {[]int64{-day, -day, 0}, -day, -day},
		"a second back":         {[]int64{-second}, 0, -second},
		"far apart":             {[]int64{day, 2 * day, 3 * day}, 0, 0},
		"too far":               {[]int64{365 * day, 365 * day}, 0, 0},
		"too far back":          {[]int64{-365 * day}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(len(c.offsets))
			r.offsets = c.offsets
			r.pass(20)
			r.expect(t, c.soon, 0)
			r.pass(20)
			r.expect(t, c.later, max(c.later, 0))
		})
	}
}

func TestOnlyAnOutageThatNoUptimeMeasuresIsALag(t *testing.T) {
	r := newRig(3)
	r.interrupt(day, false)
	r.expect(t, 0, 0)
	if len(r.published.Steps) > 0 {
		t.Errorf("the steps are %v", r.published.Steps)
	}
	r.interrupt(day, true)
	r.expect(t, 0, day)
}

func TestDriftMakesNoStep(t *testing.T) {
	r := newRig(3)
	for range 20000 {
		for i := range r.offsets {
			r.offsets[i] += 100 // Parts in a million.
		}
		r.pass(1)
	}
	if r.expect(t, r.offsets[0], 0); len(r.published.Steps) > 0 {
		t.Errorf("the steps are %v", r.published.Steps)
	}
}

func TestMachinesThatJoinOutvoteAFounderWhoseClockWasWrong(t *testing.T) {
	r := &rig{truth: start, offsets: []int64{3650 * day}, uptime: time.Hour}
	r.judge = resume(clock.Record{}, registry.Time{}, r.readings()[0])
	r.pass(2)
	r.offsets = append(r.offsets, 0, 0)
	r.pass(2)
	r.expect(t, 0, 0)
}

func TestASilenceIsRecordedOnlyIfAFencedServerMayHaveWrittenInIt(t *testing.T) {
	for name, c := range map[string]struct {
		seconds, restarts                  int
		wrote, answers, failover, recorded bool
	}{
		"it wrote nothing":                  {seconds: 10},
		"it wrote nothing for long":         {seconds: 60},
		"it wrote":                          {seconds: 4, wrote: true, recorded: true},
		"it wrote after long":               {seconds: 60, wrote: true, recorded: true},
		"it answers again":                  {seconds: 60, wrote: true, answers: true},
		"one storage node cannot say":       {seconds: 10, restarts: 1},
		"two cannot":                        {seconds: 10, restarts: 2, recorded: true},
		"its fencer dies":                   {seconds: 10, failover: true},
		"its fencer dies, and it wrote":     {seconds: 10, failover: true, wrote: true, recorded: true},
		"its fencer dies, and none can say": {seconds: 10, failover: true, wrote: true, restarts: 3, recorded: true},
	} {
		r := newRig(3)
		r.silent, r.wrote = true, r.uptime
		if r.pass(c.seconds); c.wrote {
			r.wrote = r.uptime
		}
		for i := range c.restarts {
			r.restarted[i] = r.uptime
		}
		if r.silent, r.fenced = !c.answers, !c.answers; c.failover {
			r.interrupt(second, false)
		}
		if r.pass(3); c.recorded {
			r.pass(int(machineWait / second))
		}
		if got := r.published.Last(clock.Pause) != 0; got != c.recorded || len(r.published.Steps) > 1 || !got && len(r.published.Steps) > 0 ||
			r.published.Run-r.published.Heard > second {
			t.Errorf("%s: the record is %+v", name, r.published)
		}
	}
}

// A dead server may have been paused from its last word until its last write.
func TestADeathDelaysCellsByTheTimeFromTheLastWordToTheLastWrite(t *testing.T) {
	const age = time.Minute
	for _, unheard := range []time.Duration{0, 240 * time.Millisecond, 260 * time.Millisecond, 1800 * time.Millisecond, 10 * time.Second} {
		r := newRig(3)
		r.pass(2)
		stamp := r.run
		r.truth, r.uptime = r.truth+unheard.Microseconds(), r.uptime+unheard
		r.silent, r.wrote = true, r.uptime
		r.pass(5)
		r.fenced = true
		r.pass(20)
		kept := func(after time.Duration) bool {
			later := r.published
			later.Run, later.Heard = stamp+after.Microseconds(), stamp+after.Microseconds()
			return later.Cutoff(age) <= stamp
		}
		if !kept(age+unheard) || kept(age+max(unheard, clock.Margin)+2*time.Millisecond) || unheard < clock.Margin && len(r.published.Steps) > 0 {
			t.Errorf("after %v the record is %+v", unheard, r.published)
		}
	}
}

// The clocks have been set after a short pause of all, and the power fails before the time has followed them.
func TestAPauseJustBeforeAnOutageShortensNoLife(t *testing.T) {
	const pause, age = 850_000, time.Minute
	r := newRig(3)
	r.pass(5)
	stamp := r.now()
	r.truth += pause
	due := r.truth + age.Microseconds()
	r.pass(20)
	r.truth, r.boot = r.truth+5*second+second/2, r.boot+1
	r.judge = resume(r.published, r.Time, r.readings()[0])
	r.weigh(round{readings: r.readings()})
	for ; r.truth < due; r.pass(1) {
		if r.published.Cutoff(age) > stamp {
			t.Fatalf("the cell has expired %d µs early, by %+v", due-r.truth, r.published)
		}
	}
}

// The leader is paused with a server, which stamps a cell and vouches for it before the other machines' uptimes are read.
func TestALeaderThatCatchesUpShortensNoLife(t *testing.T) {
	const pause, age = 5 * time.Second, 4 * time.Second
	r := newRig(3)
	r.pass(10)
	stamp := r.run
	r.truth, r.uptime = r.truth+second, r.uptime+time.Second
	r.advance(r.uptime)
	r.hearPoll(1, clock.Standing{Run: r.run, Published: r.published.Run})
	if r.published = r.next(r.published, math.MaxInt64); r.published.Heard > stamp {
		t.Errorf("whoever publishes the true count after %+v may expire the timestamp %d", r.published, stamp)
	}
	r.truth += pause.Microseconds()
	r.Witnesses[r.readings()[1].boot()] += pause.Microseconds()
	if r.pass(2); r.published.Time() < r.truth || r.published.Cutoff(age) > stamp {
		t.Errorf("3 s after %d the record is %+v", stamp, r.published)
	}
}

// The leader is paused with some server. Another has run on, and publishes its own count.
func TestAServerThatIsAheadOfAPausedLeaderShortensNoLife(t *testing.T) {
	const pause, age = 3 * second, 2 * time.Second
	r := newRig(3)
	r.pass(10)
	stamp := r.run
	r.uptime += 500 * time.Millisecond
	r.advance(r.uptime)
	ahead := clock.Standing{Run: r.run + pause, Published: r.published.Run}
	r.hearPoll(1, ahead)
	record := r.next(r.published, math.MaxInt64)
	record.Run = ahead.Run
	for range 3 {
		if record.Cutoff(age) > stamp {
			t.Fatalf("0.5 s after %d the record is %+v", stamp, record)
		}
		record = r.next(record, math.MaxInt64)
		r.hearPoll(1, ahead)
	}
}

// Its clocks are never read, so only polls can hear the server. It then writes, dies, and the storage nodes forget that.
func TestAnAnswerToAPollHidesNoPause(t *testing.T) {
	for name, answer := range map[string]func(*rig){
		"it is behind": func(r *rig) { r.hearPoll(1, clock.Standing{Run: r.run - 3*second, Published: r.published.Run}) },
		"it has caught up": func(r *rig) {
			lapse := &clock.Lapse{From: r.run - 10*second, To: r.run, By: 3 * second}
			r.hearPoll(1, clock.Standing{Run: r.run, Published: r.published.Run, Lapse: lapse})
		},
		"it has no time": func(r *rig) { r.hearPoll(1, clock.Standing{}) },
		"it is paused later": func(r *rig) {
			r.hearPoll(1, clock.Standing{Run: r.run, Published: r.published.Run})
			r.pass(10)
		},
	} {
		r := newRig(3)
		r.silent = true
		r.pass(10)
		answer(r)
		r.wrote, r.fenced = r.uptime, true
		r.restarted = [3]time.Duration{r.uptime, r.uptime, r.uptime}
		if r.pass(20); r.published.Last(clock.Pause) == 0 {
			t.Errorf("%s: the record is %+v", name, r.published)
		}
	}
}

func TestAMoveIsNotKnownUntilThePolledServerHasIt(t *testing.T) {
	r := newRig(3)
	before := r.published.Run
	r.silent = true
	r.offsets = []int64{60 * second, 60 * second, 60 * second}
	r.pass(60)
	for _, published := range []int64{before, r.published.Run} {
		r.hearPoll(1, clock.Standing{Run: r.run, Published: published})
		if r.pass(1); (r.published.Last(clock.Known) > before) != (published > before) {
			t.Errorf("the server has the record of %d, and the leader %+v", published, r.published)
		}
	}
}

func TestAPersonCannotConfirmAClockThatStandsAlone(t *testing.T) {
	r := newRig(3)
	r.offsets = []int64{365 * day, 0, 0}
	if _, ok := r.confirmed(r.votesOf(r.readings()), r.truth+365*day); ok {
		t.Error("one clock of three was confirmed")
	}
}

func TestHostsThatShareAKernelHaveOneVote(t *testing.T) {
	r := newRig(4)
	r.offsets = []int64{day, day, day, 0}
	readings := r.readings()
	readings[1].Uptime.Boot, readings[2].Uptime.Boot = readings[0].Uptime.Boot, readings[0].Uptime.Boot
	if v := r.votesOf(readings); len(v.heard) != 2 || v.agreed {
		t.Errorf("the votes are %+v", v)
	}
}

func TestTheWaitForAMoveForwardOutlastsAFailoverButNotAnotherMove(t *testing.T) {
	r := newRig(3)
	r.offsets = []int64{day, day, day}
	r.pass(20)
	r.interrupt(10*second, false)
	r.expect(t, day, day)

	r.offsets = []int64{day + second, day + second, day + second}
	r.pass(25)
	r.offsets = []int64{2 * day, 2 * day, 2 * day}
	r.pass(25)
	r.expect(t, day, day)
}

// B176. A server is silent, writes, and is fenced. Its machine answers again under the next leader.
func TestBugAFailoverForgetsThePaceOfASilentServer(t *testing.T) {
	for _, pause := range []int64{0, 5 * second} {
		r := newRig(3)
		r.pass(2)
		r.paces[1] = pace{boot: r.paces[1].boot, lead: r.paces[1].lead - pause} // As if its uptime stood still.
		r.silent = true
		r.pass(10)
		r.wrote, r.fenced = r.uptime, true
		r.interrupt(second, false)
		r.silent = false
		if r.pass(20); (len(r.published.Steps) > 0) != (pause > 0) || r.run-r.published.Heard > second {
			t.Errorf("after a pause of %d µs the record is %+v", pause, r.published)
		}
	}
}

// B600. One clock is fast, so the latest wall clock sets no bound.
func TestBugAPauseBetweenTwoReadingsIsCountedTwice(t *testing.T) {
	const pause = 5 * time.Second
	r := newRig(5)
	r.offsets[1] = day
	r.pass(1)
	run, paused := r.run, r.uptime
	for i := range int64(4) {
		r.uptime = paused + time.Duration(i)*time.Second
		r.advance(r.uptime)
		readings := r.readings()
		for m := range readings {
			if readings[m].Wall += i * second; m > 0 && (i > 0 || m != 2) { // The third is first read before the leader is paused.
				readings[m].Wall += pause.Microseconds()
				readings[m].Uptime.Elapsed += pause
			}
		}
		r.weigh(round{readings: readings})
		if gain := r.run - run - i*second; abs(gain-pause.Microseconds()) > second/100 {
			t.Fatalf("by round %d, the run count has gained %d microseconds from a pause of %v", i, gain, pause)
		}
	}
}

// B600, in the rounds whose gain is also the time between terms. The third machine is read before the leader is paused.
func TestBugAPauseAtTheStartOfATermIsCountedTwice(t *testing.T) {
	const outage, pause = time.Minute, 5 * time.Second
	for name, c := range map[string]struct{ rebooted, waits, failover bool }{
		"a known witness":            {},
		"a new witness":              {rebooted: true},
		"timestamps wait":            {rebooted: true, waits: true},
		"the next leader is told":    {failover: true},
		"it is told of a new one":    {rebooted: true, failover: true},
		"it is told after that wait": {rebooted: true, waits: true, failover: true},
	} {
		r := newRig(5)
		r.offsets[1] = day // So the latest wall clock sets no bound.
		r.pass(1)
		behind := r.truth - r.run
		read := func(paused time.Duration) []reading {
			readings := r.readings()
			for m := range readings {
				if m > 0 {
					readings[m].Uptime.Elapsed += paused
				}
				if readings[m].Server = (clock.Standing{}); c.rebooted && m != 3 {
					readings[m].Uptime.Boot += " again"
				}
			}
			return readings
		}
		r.truth, r.uptime = r.truth+outage.Microseconds(), r.uptime+outage
		r.judge = resume(r.published, r.Time, read(0)[0])
		if c.waits {
			few := read(0)
			few[1].heard, few[3].heard, few[4].heard = false, false, false
			if r.weigh(round{readings: few}); r.waitUntil == 0 {
				t.Fatalf("%s: timestamps do not wait", name)
			}
		}
		early := read(0)[2]
		r.truth += pause.Microseconds()
		for i := range 4 {
			readings := read(pause)
			if i == 0 {
				readings[2] = early
			} else if i == 1 && c.failover {
				r.judge = resume(r.published, r.Time, readings[0])
			}
			r.weigh(round{readings: readings})
			if ahead := r.run + behind - r.truth; abs(ahead) > second/100 {
				t.Errorf("%s: in round %d, the run count is %d microseconds ahead", name, i, ahead)
			}
			r.published = r.next(r.published, r.run+1)
			r.truth, r.uptime = r.truth+second, r.uptime+time.Second
			r.advance(r.uptime)
		}
	}
}

// A machine that has booted between two terms must measure the next outage in full: the leader's at once, and any other after a second reading.
func TestANewWitnessCarriesTheTimeBetweenTerms(t *testing.T) {
	for survivor, rounds := range []int{1, 2} {
		r := newRig(3)
		behind := r.truth - r.run
		term := func(boots [3]string, rounds int) {
			r.truth, r.uptime = r.truth+day, r.uptime+24*time.Hour
			readings := r.readings()
			for m := range readings {
				readings[m].Uptime.Boot += boots[m]
			}
			r.judge = resume(r.published, r.Time, readings[0])
			for range rounds {
				r.weigh(round{readings: readings})
				r.published = r.next(r.published, r.run+1)
			}
		}
		term([3]string{"b", "b", ""}, rounds)
		boots := [3]string{"c", "c", "c"}
		boots[survivor] = "b"
		if term(boots, 1); abs(r.run+behind-r.truth) > second/100 {
			t.Errorf("by machine %d, the run count is %d microseconds ahead", survivor, r.run+behind-r.truth)
		}
	}
}
