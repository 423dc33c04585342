package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/workclass"
)

func TestAGateRunsOneRequestOnEachCoreAndRefusesACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, callers = 2, 1000
		g := NewGate(cores, nil)
		var running atomic.Int64
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+i)*ms)
				defer cancel()
				ticket, err := g.Enter(ctx, Flow{})
				if err != nil {
					if e := errs.From(err); e.Kind != errs.Busy || e.RetryAfter <= 0 || e.Tell {
						t.Errorf("the refusal is %+v", e)
					}
					return
				}
				defer ticket.Leave()
				for range 2 {
					if running.Add(1) > cores {
						t.Error("too many run at once")
					}
					time.Sleep(ms)
					running.Add(-1)
					ticket.Pause()
					time.Sleep(ms)
					ticket.Yield(t.Context())
				}
			})
		}
		all.Wait()
		if c := g.Counts()[Read]; c.Admitted < 200 || c.Refused < callers/2 || c.Admitted+c.Refused != callers || c.Waiting > 0 || c.Queued == 0 {
			t.Errorf("the counts are %+v", c)
		}
	})
}

func TestARequestThatHangsLosesItsCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := NewGate(1, nil), time.Now()
		for i := range 3 {
			if _, err := g.Enter(t.Context(), Flow{}); err != nil || time.Since(began) != time.Duration(i*(i+1)/2)*lapse {
				t.Fatalf("request %d after %v: %v", i, time.Since(began), err)
			}
		}
	})
}

// fullMachine has no idle core, and a goroutine that lets others go first is long in coming back.
type fullMachine struct{ workclass.Machine }

func (fullMachine) Cores() float64 { return 1 }
func (fullMachine) Idle() float64  { return 0 }
func (fullMachine) Working(bool)   {}
func (fullMachine) Poll()          { time.Sleep(3 * ms) }

// B1081.
func TestBugALongReadPaysForWaitingAndGetsNowhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, length = 10 * time.Microsecond, time.Second // A read yields after each step.
		g := NewGate(1, workclass.NewScheduler(fullMachine{}))
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		var worked atomic.Int64
		var all sync.WaitGroup
		for range 3 {
			all.Go(func() {
				ticket, err := g.Enter(ctx, Flow{})
				if err != nil {
					t.Error(err)
				}
				defer ticket.Leave()
				for ticket.Demote(); ctx.Err() == nil; ticket.Yield(ctx) {
					time.Sleep(step)
					worked.Add(int64(step))
				}
			})
		}
		for range 4 { // These keep the core in demand.
			all.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(ms) {
					short, _ := g.Enter(ctx, Flow{Table: 1})
					time.Sleep(step)
					short.Leave()
				}
			})
		}
		all.Wait()
		if got := time.Duration(worked.Load()); got < length/backgroundShare/2 {
			t.Errorf("the long reads worked for %v of %v", got, length)
		}
	})
}

func BenchmarkEnter(b *testing.B) {
	g := NewGate(4, nil)
	for b.Loop() {
		ticket, _ := g.Enter(b.Context(), Flow{Table: 1})
		ticket.Leave()
	}
}
