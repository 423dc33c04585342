package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/bench/api"
	"github.com/terntables/tern/internal/bench/fleet"
	"github.com/terntables/tern/internal/bench/load"
)

const (
	hotRangeServers = 6
	// lookEvery is how exactly the times of splits and moves are known.
	lookEvery = 100 * time.Millisecond
	// maxBatchDevices keeps a surge's times within 64 bits.
	maxBatchDevices = 1_000_000
)

type hotRangeOptions struct {
	traffic             trafficOptions
	arrival             string
	batch               int
	rate, calm, seconds float64
	rig                 rigOptions
}

func hotRangeCommand(connect Connect) *cobra.Command {
	o := hotRangeOptions{
		traffic: trafficOptions{devices: 2000, tablets: 48, rate: 100_000, scans: 250},
		rig:     rigOptions{servers: hotRangeServers},
	}
	cmd := &cobra.Command{
		Use:   "hot-range",
		Short: "Send a flood of writes into one tablet of a running fleet",
		Long: `Run a fleet and its dashboards on six servers, and bring on line a batch of new devices
whose rows all fall in one tablet. Report how soon it is split and spread, and the
longest that any write waits. Every new row is read back. docs/workload.md has more.`,
		Example: `  tern bench hot-range
  tern bench hot-range --arrival rising --json`,
	}
	flags := cmd.Flags()
	o.traffic.addFlags(flags, "fleet-rate")
	flags.Float64Var(&o.rate, "rate", 300_000, "readings a second from the new devices")
	flags.IntVar(&o.batch, "new-devices", 10_000, "devices in the new batch")
	flags.StringVar(&o.arrival, "arrival", string(fleet.Together),
		"together, or rising by ID; or, where no split can help, edge (keys that only grow) or row (one row)")
	flags.Float64Var(&o.calm, "calm", 5, "seconds of the fleet alone")
	flags.Float64Var(&o.seconds, "seconds", 30, "seconds with the new devices")
	o.rig.addFlags(flags)
	return scenarioCommand(cmd, &o.traffic.seed, func(ctx context.Context, progress io.Writer) (fmt.Stringer, error) {
		return runHotRange(ctx, connect, o, progress)
	})
}

func (o hotRangeOptions) check() error {
	if !slices.Contains([]fleet.Arrival{fleet.Together, fleet.Rising, fleet.Edge, fleet.OneRow}, fleet.Arrival(o.arrival)) {
		return fmt.Errorf("--arrival must be together, rising, edge or row, not %q", o.arrival)
	}
	if o.batch > maxBatchDevices {
		return fmt.Errorf("--new-devices must be at most %d", maxBatchDevices)
	}
	t := o.traffic
	return checkSizes([]int{t.devices, o.batch}, t.tablets, []float64{t.rate, t.scans, o.rate}, []float64{o.calm, o.seconds})
}

// hotRangeRun is one run of the hot-range scenario.
type hotRangeRun struct {
	hotRangeOptions
	client  *tern.Client
	table   string
	old     *traffic
	surge   fleet.Surge
	writers *load.Writers // Of the surge.

	before, during stint
	surged         *load.Writes
	looks          []look
}

func runHotRange(ctx context.Context, connect Connect, o hotRangeOptions, progress io.Writer) (*hotRangeReport, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	batch := fleet.Fleet{Seed: o.traffic.seed + 1, Devices: o.batch}
	r := &hotRangeRun{hotRangeOptions: o, table: fmt.Sprintf("bench-hot-range-%d", o.traffic.seed)}
	r.surge = fleet.Surge{
		Tidy: fleet.Tidy{Fleet: batch}, Arrival: fleet.Arrival(o.arrival), First: o.traffic.devices,
		Ramp: 1 + int64(o.seconds*o.rate*fleet.Cycle)/batch.PerCycle(),
	}
	err := onRig(ctx, connect, o.rig, progress, func(rig *rig) error {
		shape, table := fleet.Tidy{Fleet: o.traffic.fleet()}, rig.client.Table(r.table)
		r.client, r.old = rig.client, newTraffic(o.traffic, shape, table, progress)
		r.writers = load.NewWriters(batch, r.surge, api.NewNative(table, r.surge.Columns()))
		return rig.withTable(ctx, r.table, shape.Cuts(o.traffic.tablets), r.old.fill, r.runCalm, r.runHot, r.readBack)
	})
	if err != nil {
		return nil, err
	}
	return r.report(), nil
}

func (r *hotRangeRun) runCalm(ctx context.Context) (err error) {
	r.before, err = r.old.run(ctx, "calm", duration(r.calm))
	return err
}

func (r *hotRangeRun) runHot(ctx context.Context) (err error) {
	start, length := time.Now(), duration(r.seconds)
	r.during, err = r.old.run(ctx, "hot", length,
		func(ctx context.Context) (err error) { r.surged, err = r.writers.Run(ctx, r.rate, length); return err },
		func(ctx context.Context) error { return r.watch(ctx, start, length) })
	return err
}

// look is the cluster at one moment.
type look struct {
	at      time.Duration // Since the surge began.
	tablets []tern.Tablet
	status  *tern.Status
}

func (r *hotRangeRun) watch(ctx context.Context, start time.Time, length time.Duration) error {
	for {
		tablets, err := r.client.Tablets(ctx, r.table)
		if err != nil {
			return err
		}
		status, err := r.client.Status(ctx)
		if err != nil {
			return err
		}
		r.looks = append(r.looks, look{time.Since(start), tablets, status})
		if err := backoff.Sleep(ctx, lookEvery); err != nil || time.Since(start) >= length {
			return err
		}
	}
}

// readBack compares all the surge's cells with those that were acknowledged.
func (r *hotRangeRun) readBack(ctx context.Context) error {
	var want fleet.Digest
	r.writers.Sent(func(row *fleet.Row) { want.Add(row.Key, row.Micros, row.Values[0]) })
	var got fleet.ReadBack
	for c, err := range r.client.Table(r.table).ScanCells(ctx, tern.Range(r.surge.Start(), nil)) {
		if err == nil {
			err = got.Cell(c.Key, int64(c.Timestamp), c.Value)
		}
		if err != nil {
			return fmt.Errorf("reading the new rows back: %w", err)
		}
	}
	return got.End(want)
}
