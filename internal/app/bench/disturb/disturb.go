// Package disturb is what the scenarios' --disturb flags share: ways to harm a cluster
// of the benchmark's own, and to set the waits meanwhile beside those before.
package disturb

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

// KillServer is the disturbance that every such scenario has.
const KillServer = "kill-server"

// readsAtOnce is how many of the dead servers' tablets are being read at a time.
// With few, the time would be that of the reading and not of the recovery.
const readsAtOnce = 2048

// Report sets the waits during a disturbance beside those before it. For KillServer,
// both are of the other servers' tablets only.
type Report struct {
	Kind          string        `json:"kind"`
	What          string        `json:"what"`
	LastedS       report.Figure `json:"lasted_s"`
	Silent        bool          `json:"silent"` // Whether victims are stopped, and keep their ports open, in place of being killed.
	Calm          Waits         `json:"calm"`
	Disturbed     Waits         `json:"disturbed"`
	BatchP99Ratio report.Figure `json:"batch_p99_ratio"`
	ScanP99Ratio  report.Figure `json:"scan_p99_ratio"`
	TabletsBackS  report.Figure `json:"tablets_back_s"`
}

// Waits are those of one half.
type Waits struct {
	report.Waits
	ReadingP99 report.Figure `json:"reading_p99_ms"` // Unmeasured unless the writers time their readings.
}

// Halves runs a calm half and then a disturbed one, and notes the crew's waits in each. The
// function run keeps the traffic going for half, and for as long as its job takes if that is longer.
// The context of disturb ends with the second half. Only the requests that fall due before it returns count.
func (out *Report) Halves(crew *Crew, half time.Duration, disturb scenario.Job, run func(disturbed bool, job scenario.Job) error) error {
	var calm, disturbed spell
	calm.watch(crew)
	calm.from.Store(new(time.Now()))
	if err := run(false, scenario.Wait(0)); err != nil {
		return err
	}
	disturbed.watch(crew)
	err := run(true, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, half)
		defer cancel()
		time.Sleep(min(half/10, time.Second)) // So that it meets requests in flight.
		start := time.Now()
		disturbed.from.Store(&start)
		err := disturb(ctx)
		disturbed.until.Store(new(time.Now()))
		out.LastedS = report.Seconds(time.Since(start))
		return err
	})
	out.Calm, out.Disturbed = calm.waits(), disturbed.waits()
	out.BatchP99Ratio, out.ScanP99Ratio = out.Disturbed.BatchP99/out.Calm.BatchP99, out.Disturbed.ScanP99/out.Calm.ScanP99
	return err
}

// Describe adds the report to a page.
func (out *Report) Describe(page *report.Page) {
	page.Line(out.Kind, "%s; it lasted %v s", out.What, out.LastedS)
	page.Line("  p99, calm and then not", "batch %v and %v ms; scan %v and %v ms",
		out.Calm.BatchP99, out.Disturbed.BatchP99, out.Calm.ScanP99, out.Disturbed.ScanP99)
	if out.Disturbed.ReadingP99.Known() {
		page.Line("", "reading %v and %v ms", out.Calm.ReadingP99, out.Disturbed.ReadingP99)
	}
	if out.TabletsBackS.Known() {
		page.Line("  tablets back after", "%v s", out.TabletsBackS)
	}
}

// spell gathers the waits of the requests that fall due while it is open.
type spell struct {
	from, until              atomic.Pointer[time.Time]
	batches, readings, scans load.Waits
}

func (w *spell) has(due time.Time) bool {
	from, until := w.from.Load(), w.until.Load()
	return from != nil && !due.Before(*from) && (until == nil || due.Before(*until))
}

func (w *spell) watch(c *Crew) {
	into := func(waits *load.Waits) func(time.Time, time.Duration) {
		return func(due time.Time, wait time.Duration) {
			if w.has(due) {
				waits.Add(wait)
			}
		}
	}
	c.Writers.OnWait, c.OnWait = into(&w.batches), into(&w.scans)
	c.Writers.ReadingsOf = func(due time.Time) *load.Waits {
		if w.has(due) {
			return &w.readings
		}
		return nil
	}
}

func (w *spell) waits() Waits {
	_, p99, _, _ := report.Percentiles(w.readings.Summary())
	return Waits{report.NewWaits(&w.batches, &w.scans), p99}
}

// Pause stops a node for a time, or until ctx ends.
func Pause(ctx context.Context, rig *scenario.Rig, node string, length time.Duration) error {
	if err := rig.Own.Signal(node, syscall.SIGSTOP); err != nil {
		return err
	}
	_ = backoff.Sleep(ctx, length) // Either way it is time to go on.
	return rig.Own.Signal(node, syscall.SIGCONT)
}

// Kill ends some nodes together, and returns once each of their tablets has answered a read.
func (out *Report) Kill(ctx context.Context, rig *scenario.Rig, victims []string, table string, tablets []tern.Tablet) error {
	start := time.Now()
	end := func(_ context.Context, name string) error {
		if out.Silent {
			return rig.Own.Signal(name, syscall.SIGSTOP)
		}
		return rig.Own.Kill(name)
	}
	if err := parallel.Try(ctx, len(victims), victims, end); err != nil {
		return err
	}
	return out.awaitTablets(ctx, rig, table, tablets, start)
}

func (out *Report) awaitTablets(ctx context.Context, rig *scenario.Rig, table string, tablets []tern.Tablet, start time.Time) error {
	err := parallel.Try(ctx, readsAtOnce, tablets, func(ctx context.Context, t tern.Tablet) error {
		for _, err := range rig.Client.Table(table).Scan(ctx, tern.Range(t.Start, t.End), tern.Limit(1)) {
			return err
		}
		return nil
	})
	out.TabletsBackS = report.Seconds(time.Since(start))
	return err
}
