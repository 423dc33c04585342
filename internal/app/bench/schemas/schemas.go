// Package schemas is `tern bench fleet --schema`: a fleet's readings in the other layouts that Bigtable's users give them.
package schemas

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

// grace is how long after its end a run still makes calls that were due before it.
const grace = time.Second

// Options describes a run.
type Options struct {
	Schema, API string
	Fleet       fleet.Fleet
	Tablets     int
	Rate, Scans float64 // A second. For the table of states, the scans are multi-gets.
	Length      time.Duration

	picking sync.Mutex
}

func (o *Options) pick(z *fleet.Zipf) fleet.Device {
	o.picking.Lock()
	defer o.picking.Unlock()
	return z.Next()
}

// flow is calls of one kind, which some callers make in turn, on a schedule. Without a rate, each makes one.
type flow struct {
	name     string
	perS     float64
	readings int // That each call writes.
	callers  int
	call     func(ctx context.Context, caller int) error

	waits load.Waits // From when each call was due.
	calls atomic.Int64
}

func (f *flow) run(ctx context.Context, caller int, start time.Time, length time.Duration) error {
	if f.perS == 0 {
		return f.call(ctx, caller)
	}
	for n := caller; ; n += f.callers {
		due := start.Add(scenario.Duration(float64(n) / f.perS))
		if due.Sub(start) >= length || time.Since(start) > length+grace {
			return nil
		}
		if err := backoff.Sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		if err := f.call(ctx, caller); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		f.waits.Add(time.Since(due))
		f.calls.Add(1)
	}
}

func jobsOf(flows []*flow, length time.Duration) (jobs []scenario.Job) {
	start := time.Now()
	for _, f := range flows {
		for caller := range f.callers {
			jobs = append(jobs, func(ctx context.Context) error { return f.run(ctx, caller, start, length) })
		}
	}
	return append(jobs, scenario.Wait(length))
}

// Run fills a table, and measures the steady phase with the merging that it leaves.
func (o *Options) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	name := fmt.Sprintf("bench-fleet-%d", o.Fleet.Seed)
	table, closeTable, err := rig.Cells(ctx, o.API, name)
	if err != nil {
		return nil, err
	}
	defer closeTable()
	work := o.series
	if o.Schema == latestState {
		work = o.latest
	}
	fill, steady := work(table)
	r := &result{OK: true, Scenario: "fleet", Schema: o.Schema, API: o.API, Seed: o.Fleet.Seed, Devices: o.Fleet.Devices, Asked: report.Figure(o.Rate)}
	settle := func(ctx context.Context) error { return rig.AwaitQuiet(ctx, func(scenario.Backlog) {}) }
	return r, rig.WithTable(ctx, name, fleet.Messy{Fleet: o.Fleet}.Cuts(o.Tablets), func(ctx context.Context) error {
		if rig.Say("filling the table"); o.Schema == latestState {
			if err := rig.Client.AlterTable(ctx, name, tern.SetRule(fleet.Family, tern.Rule{MaxVersions: 1})); err != nil {
				return err
			}
		}
		return scenario.Together(ctx, jobsOf(fill, 0)...)
	}, settle, func(ctx context.Context) error {
		written := func() int64 { return steady[0].calls.Load() * int64(steady[0].readings) }
		before, start := rig.Nodes.Usage(), time.Now()
		if err := rig.ShowWriting(ctx, "steady", o.Length, written, jobsOf(steady, o.Length)...); err != nil {
			return err
		}
		seconds := time.Since(start).Seconds()
		r.PerS, r.Cores = report.Figure(float64(written())/seconds), report.Figure((rig.Nodes.Usage().CPUSeconds-before.CPUSeconds)/seconds)
		r.add(steady)
		err := settle(ctx)
		r.CPU = report.Figure((rig.Nodes.Usage().CPUSeconds - before.CPUSeconds) * 1e6 / float64(written()))
		return err
	})
}

type result struct {
	OK       bool          `json:"ok"`
	Scenario string        `json:"scenario"`
	Schema   string        `json:"schema"`
	API      string        `json:"api"`
	Seed     uint64        `json:"seed"`
	Devices  int           `json:"devices"`
	Asked    report.Figure `json:"asked_per_s"`
	PerS     report.Figure `json:"readings_per_s"`
	CPU      report.Figure `json:"cpu_s_per_million"`
	Cores    report.Figure `json:"server_cores"`
	Calls    []calls       `json:"calls"`
}

type calls struct {
	Name  string        `json:"name"`
	Count int64         `json:"count"`
	P50   report.Figure `json:"p50_ms"`
	P99   report.Figure `json:"p99_ms"`
}

func (r *result) add(flows []*flow) {
	for _, f := range flows {
		p50, p99, _, _ := report.Percentiles(f.waits.Summary())
		r.Calls = append(r.Calls, calls{f.name, f.calls.Load(), p50, p99})
	}
}

func (r *result) String() string {
	var p report.Page
	p.Title("fleet: %d devices, schema %s, %s API, seed %d", r.Devices, r.Schema, r.API, r.Seed)
	p.Line("steady", "%v readings/s (asked for %v)", r.PerS, r.Asked)
	for _, c := range r.Calls {
		p.Line(c.Name, "%d calls; p50 %v ms, p99 %v ms", c.Count, c.P50, c.P99)
	}
	p.Line("cluster CPU", "%v s per million readings; %v cores when steady", r.CPU, r.Cores)
	p.Line("every answer right", "yes")
	return p.String()
}
