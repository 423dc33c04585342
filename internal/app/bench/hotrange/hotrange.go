// Package hotrange is `tern bench hot-range`, which floods one tablet of a running fleet.
package hotrange

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	servers = 6
	// lookEvery is how exactly the times of splits and moves are known.
	lookEvery = 100 * time.Millisecond
	// maxBatchDevices keeps a surge's times within 64 bits.
	maxBatchDevices = 1_000_000
)

// run is one run of the scenario.
type run struct {
	scenario.Setup
	old                 scenario.Traffic // The fleet that was there before.
	arrival             string
	batch               int
	rate, calm, seconds float64

	client  *tern.Client
	table   string
	surge   fleet.Surge
	writers *load.Writers // Of the surge.

	before, during load.Stint
	surged         *load.Writes
	looks          []look
}

// Command returns `tern bench hot-range`.
func Command(connect scenario.Connect) *cobra.Command {
	r := &run{Setup: scenario.Setup{Servers: servers}, old: scenario.Traffic{Devices: 2000, Tablets: 48, Rate: 100_000, Scans: 250}}
	cmd := &cobra.Command{
		Use:   "hot-range",
		Short: "Send a flood of writes into one tablet of a running fleet",
		Long: `Run a fleet and its dashboards on six servers, and bring on line a batch of new devices
whose rows all fall in one tablet. Report how soon it is split and spread, and the
longest that any write waits. Every new row is read back. docs/developing/workload.md has more.`,
		Example: `  tern bench hot-range
  tern bench hot-range --arrival rising --json`,
	}
	flags := cmd.Flags()
	r.old.AddFlags(flags, "fleet-rate")
	flags.Float64Var(&r.rate, "rate", 300_000, "readings a second from the new devices")
	flags.IntVar(&r.batch, "new-devices", 10_000, "devices in the new batch")
	flags.StringVar(&r.arrival, "arrival", string(fleet.Together),
		"together, or rising by ID; or, where no split can help, edge (keys that only grow) or row (one row)")
	flags.Float64Var(&r.calm, "calm", 5, "seconds of the fleet alone")
	flags.Float64Var(&r.seconds, "seconds", 30, "seconds with the new devices")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) error {
	return cmp.Or(r.old.Check(),
		scenario.OneOf("arrival", fleet.Arrival(r.arrival), fleet.Together, fleet.Rising, fleet.Edge, fleet.OneRow),
		scenario.Within("new-devices", r.batch, 1, maxBatchDevices), scenario.CheckRate("rate", r.rate),
		scenario.CheckSeconds("calm", r.calm), scenario.CheckSeconds("seconds", r.seconds))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	old, batch := fleet.Tidy{Fleet: fleet.Fleet{Seed: r.Seed, Devices: r.old.Devices}}, fleet.Fleet{Seed: r.Seed + 1, Devices: r.batch}
	r.client, r.table = rig.Client, fmt.Sprintf("bench-hot-range-%d", r.Seed)
	r.old.Open(rig, r.table, old.Fleet, old)
	r.surge = fleet.Surge{
		Tidy: fleet.Tidy{Fleet: batch}, Arrival: fleet.Arrival(r.arrival), First: r.old.Devices,
		Ramp: 1 + int64(r.seconds*r.rate*fleet.Cycle)/batch.PerCycle(),
	}
	r.writers = load.NewWriters(batch, r.surge, api.NewNative(rig.Client.Table(r.table), r.surge.Columns()))
	if err := rig.WithTable(ctx, r.table, old.Cuts(r.old.Tablets), r.old.Fill, r.runCalm, r.runHot, r.readBack, r.old.ReadBackChatty); err != nil {
		return nil, err
	}
	return r.result(), nil
}

func (r *run) runCalm(ctx context.Context) (err error) {
	r.before, err = r.old.Run(ctx, "calm", scenario.Duration(r.calm))
	return err
}

func (r *run) runHot(ctx context.Context) (err error) {
	start, length := time.Now(), scenario.Duration(r.seconds)
	r.during, err = r.old.Run(ctx, "hot", length,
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

func (r *run) watch(ctx context.Context, start time.Time, length time.Duration) error {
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
func (r *run) readBack(ctx context.Context) error {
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
