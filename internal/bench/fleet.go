package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/bench/api"
	"github.com/terntables/tern/internal/bench/fleet"
	"github.com/terntables/tern/internal/bench/load"
	"github.com/terntables/tern/internal/bench/meter"
)

const (
	nativeAPI   = "native"
	bigtableAPI = "bigtable"

	writesPerScan = 400
	// defaultScans is the rate of scans when there is no rate of writes to go by.
	defaultScans = 200
	// probeScans is the rate of native scans beside Bigtable ones, which cannot
	// tell how many files they touch.
	probeScans = 10

	// These keep simulated time within 64 bits.
	maxSeconds = 24 * 3600
	maxRate    = 1_000_000_000
)

type fleetOptions struct {
	seed                 uint64
	devices, tablets     int
	rate                 int64
	seconds, scans, idle float64
	api                  string
	messy, writesOnly    bool
	rig                  rigOptions
}

func (o fleetOptions) check() error {
	switch {
	case o.devices < 1 || o.devices > fleet.MaxDevices:
		return fmt.Errorf("--devices must be from 1 to %d", fleet.MaxDevices)
	case o.tablets < 1:
		return errors.New("--tablets must be at least 1")
	case !(min(float64(o.rate), o.scans) >= 0 && max(float64(o.rate), o.scans) <= maxRate):
		return fmt.Errorf("--rate and --scans must be from 0 to %d", maxRate)
	case !(min(o.seconds, o.idle) >= 0 && max(o.seconds, o.idle) <= maxSeconds):
		return fmt.Errorf("--seconds and --idle must be from 0 to %d", maxSeconds)
	case o.api != nativeAPI && o.api != bigtableAPI:
		return fmt.Errorf("--api must be %s or %s, not %q", nativeAPI, bigtableAPI, o.api)
	case o.writesOnly && o.scans > 0:
		return errors.New("--writes-only leaves no day to scan: drop it or --scans")
	}
	return nil
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// fleetRun is one run of the fleet scenario.
type fleetRun struct {
	fleetOptions
	rig      *rig
	progress io.Writer

	fleet      fleet.Fleet
	table      string
	native     load.Store
	writers    *load.Writers
	dashboards load.Dashboards

	record fleetRecord
}

func runFleet(ctx context.Context, connect Connect, o fleetOptions, progress io.Writer) (*fleetReport, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	r := &fleetRun{fleetOptions: o, progress: progress}
	if err := onRig(ctx, connect, o.rig, progress, func(rig *rig) error { return r.run(ctx, rig) }); err != nil {
		return nil, err
	}
	return r.report(), nil
}

func (r *fleetRun) run(ctx context.Context, rig *rig) error {
	o := r.fleetOptions
	r.rig = rig
	r.fleet, r.table = fleet.Fleet{Seed: o.seed, Devices: o.devices}, fmt.Sprintf("bench-fleet-%d", o.seed)
	var shape fleet.Shape = fleet.Tidy{Fleet: r.fleet}
	if o.messy {
		shape = fleet.Messy{Fleet: r.fleet}
	}
	r.native = api.NewNative(rig.client.Table(r.table), shape.Columns())
	store := r.native
	if o.api == bigtableAPI {
		if len(rig.gateways) == 0 {
			return errors.New("--api bigtable needs the servers' Bigtable addresses: name the cluster by its cluster.json")
		}
		bigtable, err := api.DialBigtable(rig.gateways, r.table, shape.Columns())
		if err != nil {
			return err
		}
		defer bigtable.Close()
		store = bigtable
	}
	r.writers = load.NewWriters(r.fleet, shape, store)
	r.dashboards = load.Dashboards{Store: store, Writers: r.writers, Pick: fleet.NewZipf(r.fleet).Next}

	cuts := shape.Cuts(o.tablets)
	r.tablets = len(cuts) + 1
	return rig.withTable(ctx, r.table, cuts, r.fill, r.steady, r.settle, r.scanIdle, r.weigh)
}

func (r *fleetRun) mark() mark { return mark{time.Now(), r.rig.nodes.Usage(), meter.Self().Usage()} }

func (r *fleetRun) fill(ctx context.Context) (err error) {
	r.record.began = r.mark()
	defer func() { r.record.filled = r.mark() }()
	if r.writesOnly {
		return nil
	}
	return showProgress(r.progress, "fill", fillGauge(r.writers, r.fleet), func() (err error) {
		r.record.fill, err = r.writers.Fill(ctx)
		return err
	})
}

func fillGauge(writers *load.Writers, f fleet.Fleet) gauge {
	start := time.Now()
	return func() (float64, string) {
		n := writers.Acknowledged().Readings
		return float64(n) / float64(f.PerCycle()*fleet.DayRows), writeNote(n, start)
	}
}

func writeNote(readings int64, since time.Time) string {
	return fmt.Sprintf("%s readings, %s a second", humanize.Comma(readings), humanize.Comma(int64(float64(readings)/time.Since(since).Seconds())))
}

func (r *fleetRun) steady(ctx context.Context) error {
	defer func() { r.record.stopped = r.mark() }()
	if r.seconds == 0 {
		return nil
	}
	length, start, before := duration(r.seconds), time.Now(), r.writers.Acknowledged().Readings
	gauge := func() (float64, string) {
		return time.Since(start).Seconds() / r.seconds, writeNote(r.writers.Acknowledged().Readings-before, start)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		r.record.steady, err = r.writers.Run(ctx, float64(r.rate), length)
		return err
	})
	group.Go(func() (err error) {
		r.record.backlog, err = watchBacklog(ctx, r.rig.client, length)
		return err
	})
	if !r.writesOnly {
		group.Go(func() (err error) {
			r.record.scans, err = r.dashboards.Run(ctx, cmp.Or(r.scans, float64(r.rate)/writesPerScan, defaultScans), length)
			return err
		})
	}
	if !r.writesOnly && r.api == bigtableAPI {
		group.Go(func() (err error) {
			probes := load.Dashboards{Store: r.native, Writers: r.writers, Pick: fleet.NewZipf(r.fleet).Next}
			r.record.probes, err = probes.Run(ctx, probeScans, length)
			return err
		})
	}
	return showProgress(r.progress, "steady", gauge, group.Wait)
}

func (r *fleetRun) settle(ctx context.Context) error {
	defer func() { r.record.settled = r.mark() }()
	return r.showQuieting(ctx, "settle", func() error { return nil })
}

// showQuieting calls first, and then waits until merging is idle.
func (r *fleetRun) showQuieting(ctx context.Context, name string, first func() error) error {
	var debt, peak atomic.Int64
	gauge := func() (float64, string) {
		left := debt.Load()
		return float64(peak.Load()-left) / float64(peak.Load()+1), humanize.Bytes(uint64(left)) + " to merge"
	}
	return showProgress(r.progress, name, gauge, func() error {
		if err := first(); err != nil {
			return err
		}
		return awaitQuiet(ctx, r.rig.client, func(b backlog) {
			peak.Store(max(peak.Load(), b.debtBytes))
			debt.Store(b.debtBytes)
		})
	})
}

func (r *fleetRun) scanIdle(ctx context.Context) error {
	if r.idle == 0 || r.writesOnly {
		return nil
	}
	start := time.Now()
	gauge := func() (float64, string) { return time.Since(start).Seconds() / r.idle, "scans alone" }
	return showProgress(r.progress, "idle", gauge, func() (err error) {
		r.record.idle, err = r.dashboards.Run(ctx, cmp.Or(r.scans, defaultScans), duration(r.idle))
		return err
	})
}

// weigh finds the size of the table. It comes last because it must first flush the
// rows that are only in memory, which would otherwise seem to take no space.
func (r *fleetRun) weigh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := r.showQuieting(ctx, "flush", func() error { return r.rig.client.Flush(ctx, r.table) }); err != nil {
		return fmt.Errorf("flushing the table to weigh it: %w", err)
	}
	tablets, err := r.rig.client.Tablets(ctx, r.table)
	for _, tablet := range tablets {
		r.record.storedBytes += tablet.Bytes
	}
	return err
}
