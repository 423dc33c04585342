// Package surge is `tern bench surge`, which offers a cluster more than it can take, at rates that do not depend on its answers.
package surge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

// The values of --load and of --bystanders.
const (
	batches = "batches"
	small   = "small"
	scans   = "scans"

	otherTable = "other-table"
	sameTable  = "same-table"
	nobody     = "none"
)

const (
	// deadline is that of every request, from when it was due.
	deadline = 2 * time.Second
	// calmShare is the share of the capacity that is offered before and after the surge.
	calmShare = 0.5
	// nodeCores are few, so that one generator can offer many times what they take.
	nodeCores = 2

	smallRows = 10
	// Bystanders send so many requests a second.
	bystanderBatches, bystanderScans = 20, 100
)

// kind is one value of --load.
type kind struct {
	rows    int           // That a request writes; 0 for a scan.
	limit   time.Duration // Of the main job, on p99.
	clients int
	callers []int // How many wait for their answers in each trial of the capacity.
}

var kinds = map[string]kind{
	batches: {load.BatchRows, 50 * time.Millisecond, 8, []int{16, 64, 256}},
	small:   {smallRows, 50 * time.Millisecond, 100, []int{100, 400, 1600}},
	scans:   {0, 10 * time.Millisecond, 8, []int{8, 32, 128}},
}

// run is one run of the scenario.
type run struct {
	scenario.Setup
	load, api, bystanders              string
	times, capacity                    float64
	trial, calm, seconds, after        float64
	clients, devices, watched, tablets int

	rig     *scenario.Rig
	dialer  dialer
	tables  []*table
	flood   *traffic
	beside  []*traffic // The bystanders' batches and scans, if any.
	outcome result
}

// Command returns `tern bench surge`.
func Command(connect scenario.Connect) *cobra.Command {
	r := &run{Setup: scenario.Setup{NodeCores: nodeCores}}
	cmd := &cobra.Command{
		Use:   "surge",
		Short: "Offer a cluster several times what it can take, and see what is answered in time",
		Long: `Find the capacity for one kind of request. Then offer half of it, --times it, and half
again, whatever the answers, with deadlines of 2 s. Bystanders write and scan a little
all the while. Every answer is checked. docs/developing/workload.md has more.`,
		Example: `  tern bench surge --load batches --times 2
  tern bench surge --load scans --api bigtable --times 5 --json`,
	}
	flags := cmd.Flags()
	flags.StringVar(&r.load, "load", batches, "batches of 1,000 readings, small writes of 10, or scans of a day")
	flags.StringVar(&r.api, "api", scenario.NativeAPI, "native or bigtable")
	flags.Float64Var(&r.times, "times", 2, "the surge, as a multiple of the capacity")
	flags.Float64Var(&r.capacity, "capacity", 0, "readings or scans a second (default: find it)")
	flags.StringVar(&r.bystanders, "bystanders", otherTable, "where the bystanders work: other-table, same-table or none")
	flags.Float64Var(&r.trial, "trial", 2, "seconds of each of the three trials of the capacity")
	flags.Float64Var(&r.calm, "calm", 5, "seconds before the surge")
	flags.Float64Var(&r.seconds, "seconds", 10, "seconds of the surge")
	flags.Float64Var(&r.after, "after", 8, "seconds after it")
	flags.IntVar(&r.clients, "clients", 0, "clients that share nothing (default: 8, or 100 for small writes)")
	flags.IntVar(&r.Servers, "servers", 3, "table servers, in a cluster of its own")
	flags.IntVar(&r.devices, "devices", 20_000, "devices that write")
	flags.IntVar(&r.watched, "watched", 100, "devices that have a day of history, and are scanned")
	flags.IntVar(&r.tablets, "tablets", 48, "equal ranges that each table is cut into beforehand")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(flags *pflag.FlagSet) error {
	if !flags.Changed("clients") {
		r.clients = kinds[r.load].clients
	}
	if r.watched < 1 || r.watched > r.devices/2 {
		return errors.New("--watched must be from 1 to half of the --devices")
	}
	return cmp.Or(scenario.OneOf("load", r.load, batches, small, scans), scenario.OneOf("api", r.api, scenario.NativeAPI, scenario.BigtableAPI),
		scenario.OneOf("bystanders", r.bystanders, otherTable, sameTable, nobody), scenario.Within("times", r.times, calmShare, 100),
		scenario.Within("capacity", r.capacity, 0, scenario.MaxRate), scenario.Within("clients", r.clients, 1, 10_000),
		scenario.Within("servers", r.Servers, 1, 1000),
		scenario.CheckDevices("devices", r.devices), scenario.CheckDevices("tablets", r.tablets), scenario.CheckSeconds("trial", r.trial),
		scenario.CheckSeconds("calm", r.calm), scenario.CheckSeconds("seconds", r.seconds), scenario.CheckSeconds("after", r.after))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	r.rig, r.dialer.rig, r.dialer.api = rig, rig, r.api
	defer r.dialer.close()
	job := func(ctx context.Context) error {
		return scenario.InTurn(ctx, r.connect, r.findCapacity, r.offer, r.audit)
	}
	names := []string{fmt.Sprintf("bench-surge-%d", r.Seed)}
	if r.bystanders == otherTable {
		names = append(names, names[0]+"-beside")
	}
	for _, name := range names {
		t, inner := newTable(name, fleet.Fleet{Seed: r.Seed, Devices: r.devices}, r.watched), job
		r.tables = append(r.tables, t)
		job = func(ctx context.Context) error {
			return rig.WithTable(ctx, name, t.shape.Cuts(r.tablets), func(ctx context.Context) error { return t.fill(ctx, rig.Client) }, inner)
		}
	}
	if err := job(ctx); err != nil {
		return nil, err
	}
	return &r.outcome, nil
}

func (r *run) connect(ctx context.Context) error {
	stores, err := r.dialer.open(ctx, r.tables[0], r.clients)
	if r.flood = newTraffic(r.tables[0], stores, kinds[r.load].rows); err != nil || r.bystanders == nobody {
		return err
	}
	t := r.tables[len(r.tables)-1]
	stores, err = r.dialer.open(ctx, t, 1)
	r.beside = []*traffic{newTraffic(t, stores, load.BatchRows), newTraffic(t, stores, 0)}
	return err
}

// besideBystanders runs a job that takes the given time, and returns the records of the bystanders' batches and scans.
func (r *run) besideBystanders(ctx context.Context, start time.Time, length time.Duration, job scenario.Job) ([]record, error) {
	records, jobs := make([]record, len(r.beside)), []scenario.Job{job}
	for i, t := range r.beside {
		jobs = append(jobs, func(ctx context.Context) (err error) {
			records[i], err = t.offer(ctx, start, []step{{length, []float64{bystanderBatches, bystanderScans}[i]}})
			return err
		})
	}
	return records, scenario.Together(ctx, jobs...)
}

// findCapacity takes the best that callers get who wait for their answers. A short trial comes first, to make the connections.
func (r *run) findCapacity(ctx context.Context) error {
	k, find := kinds[r.load], r.capacity == 0
	if _, err := r.flood.flatOut(ctx, k.callers[0], scenario.Duration(r.trial/2)); err != nil || !find {
		return err
	}
	for _, callers := range k.callers {
		var perS float64
		length := scenario.Duration(r.trial)
		_, err := r.besideBystanders(ctx, time.Now(), length, func(ctx context.Context) (err error) {
			perS, err = r.flood.flatOut(ctx, callers, length)
			return err
		})
		if err != nil {
			return err
		}
		r.rig.Say("%d callers that wait get %.0f %s a second", callers, perS*r.flood.units(), r.unit())
		r.capacity = max(r.capacity, perS*r.flood.units())
	}
	if r.capacity == 0 {
		return errors.New("no request was answered in time")
	}
	return nil
}

func (r *run) unit() string {
	if r.load == scans {
		return scans
	}
	return "readings"
}

func (r *run) offer(ctx context.Context) error {
	perS := r.capacity / r.flood.units()
	plan := []step{{scenario.Duration(r.calm), calmShare * perS}, {scenario.Duration(r.seconds), r.times * perS}, {scenario.Duration(r.after), calmShare * perS}}
	r.rig.Say("offering %.0f, %.0f and %.0[1]f %[3]s a second", calmShare*r.capacity, r.times*r.capacity, r.unit())
	var flood record
	start, opened, closed := time.Now(), r.dialer.opened.Load(), r.dialer.closed.Load()
	beside, err := r.besideBystanders(ctx, start, plan[0].length+plan[1].length+plan[2].length, func(ctx context.Context) (err error) {
		flood, err = r.flood.offer(ctx, start, plan)
		return err
	})
	if err == nil {
		r.outcome = r.result(plan, flood, beside)
		r.outcome.Opened, r.outcome.Closed = r.dialer.opened.Load()-opened, r.dialer.closed.Load()-closed
	}
	return err
}

func (r *run) audit(ctx context.Context) error {
	for _, t := range r.tables {
		rows, unacknowledged, err := t.audit(ctx, r.rig.Client)
		if err != nil {
			return fmt.Errorf("reading %s back: %w", t.name, err)
		}
		r.outcome.Rows, r.outcome.Unacknowledged = r.outcome.Rows+rows, r.outcome.Unacknowledged+unacknowledged
	}
	return nil
}
