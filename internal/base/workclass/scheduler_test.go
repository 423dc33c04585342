package workclass

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// fakeMachine has 12 cores. Other work takes some, and bulk tasks report what they take.
type fakeMachine struct {
	others float64
	crowd  time.Duration // How long those take that are let go first.
	bulk   *atomic.Int64 // Nanoseconds, of all its processes.

	seen int64
	at   time.Time
}

func (*fakeMachine) Cores() float64 { return 12 }
func (m *fakeMachine) Poll()        { time.Sleep(m.crowd) }
func (*fakeMachine) Yield()         {}
func (*fakeMachine) Working(bool)   {}
func (*fakeMachine) SetServers(int) {}

func (m *fakeMachine) Idle() float64 {
	used := float64(m.bulk.Load()-m.seen) / float64(time.Since(m.at))
	m.seen, m.at = m.bulk.Load(), time.Now()
	return max(m.Cores()-m.others-used, 0)
}

func TestBulkWorkTakesWhatIsIdleAndIsNeverStarved(t *testing.T) {
	const reserve = 12 * reserveShare
	for name, c := range map[string]struct {
		processes              int
		others                 float64
		crowd                  time.Duration
		interactive, expedited bool
		want                   float64 // Cores.
	}{
		"beside requests":           {processes: 1, others: 5, interactive: true, want: 7 - reserve},
		"in three processes":        {processes: 3, others: 5, interactive: true, want: 7 - reserve},
		"on a saturated machine":    {processes: 1, others: 12, interactive: true, want: 12 * leastShare},
		"while tablets wait for it": {processes: 1, others: 12, interactive: true, expedited: true, want: 12 * awaitedShare},
		"and its turns are late":    {processes: 1, others: 12, crowd: 20 * time.Millisecond, interactive: true, expedited: true, want: 12 * awaitedShare},
		"with no requests":          {processes: 1, others: 12, want: 8},
	} {
		synctest.Test(t, func(t *testing.T) {
			const length, tasks = 5 * time.Second, 8
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			var bulk atomic.Int64
			var running sync.WaitGroup
			stints := make([]int, tasks*c.processes)
			for process := range c.processes {
				s := NewScheduler(&fakeMachine{others: c.others, crowd: c.crowd, bulk: &bulk})
				begin := s.Begin
				if c.expedited {
					begin = s.BeginAwaited
					defer s.Expedite()()
				}
				for i := range tasks {
					running.Go(func() {
						for task := begin(ctx); ctx.Err() == nil; task.Yield() {
							time.Sleep(time.Millisecond)
							bulk.Add(int64(time.Millisecond))
							stints[process*tasks+i]++
							if c.interactive {
								s.NoteInteractive()
							}
						}
					})
				}
			}
			running.Wait()
			if got := float64(bulk.Load()) / float64(length); math.Abs(got-c.want) > c.want/20 {
				t.Errorf("%s, bulk work got %.2f cores, not %.2f", name, got, c.want)
			}
			if least, most := slices.Min(stints[:tasks]), slices.Max(stints[:tasks]); least < most*9/10 {
				t.Errorf("%s, one task had %d stints and another %d", name, least, most)
			}
		})
	}
}

func TestNoTurnTakesLongerThanTheLimitOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(&fakeMachine{others: 12, bulk: new(atomic.Int64)})
		s.NoteInteractive()
		for timeout, want := range map[time.Duration]time.Duration{time.Minute: maxWait, time.Millisecond: time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			began := time.Now()
			s.Charge(ctx, time.Hour)
			cancel()
			if waited := time.Since(began); waited != want {
				t.Errorf("with a timeout of %v it waited %v, not %v", timeout, waited, want)
			}
		}
	})
}

func TestOtherBulkWorkStandsAsideOnlyWhileAwaitedWorkRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(&fakeMachine{bulk: new(atomic.Int64)})
		defer s.Expedite()()
		workForASecond := func(task Task) (stints int) {
			for end := time.Now().Add(time.Second); time.Now().Before(end); task.Yield() {
				time.Sleep(time.Millisecond)
				stints++
			}
			return stints
		}
		go workForASecond(s.BeginAwaited(t.Context()))
		if beside, after := workForASecond(s.Begin(t.Context())), workForASecond(s.Begin(t.Context())); beside < 50 || beside > 70 || after < 750 {
			t.Errorf("a task had %d stints in a second beside an awaited one, and %d once that was stuck", beside, after)
		}
	})
}

// B932.
func TestAwaitedWorkGetsHalfOfTheTimeHoweverLongOthersKeepItsCore(t *testing.T) {
	for _, crowd := range []time.Duration{5 * time.Millisecond, 30 * time.Millisecond, maxWait} {
		synctest.Test(t, func(t *testing.T) {
			const length, step = 10 * time.Second, 100 * time.Microsecond
			s := NewScheduler(&fakeMachine{others: 12, crowd: crowd, bulk: new(atomic.Int64)})
			defer s.Expedite()()
			var worked time.Duration
			for task, end := s.BeginAwaited(t.Context()), time.Now().Add(length); time.Now().Before(end); task.Yield() {
				s.NoteInteractive()
				time.Sleep(step)
				worked += step
			}
			if worked < length*45/100 || worked > length*80/100 {
				t.Errorf("where a turn takes %v, it worked for %v of %v", crowd, worked, length)
			}
		})
	}
}
