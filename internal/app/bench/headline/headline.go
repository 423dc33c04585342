// Package headline is `tern bench fleet`, the project's main measurement, and its variants.
package headline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/disturb"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/app/progress"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// defaultScans is the rate of scans when there is no rate of writes to go by.
	defaultScans = 200
	// probeScans is the rate of native scans beside Bigtable ones, which cannot
	// tell how many files they touch.
	probeScans = 10
)

type options struct {
	scenario.Setup
	devices, tablets     int
	rate, startAt        int64
	seconds, scans, idle float64
	api                  string
	variants
}

// run is one run of the fleet scenario.
type run struct {
	options
	rig *scenario.Rig

	fleet  fleet.Fleet
	table  string
	shape  fleet.Shape
	native *fileCounter
	crews  []disturb.Crew // Just one, unless a server is to be killed: the second has its devices.

	record record
}

// Command returns `tern bench fleet`.
func Command(connect scenario.Connect) *cobra.Command {
	r := new(run)
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Write a fleet's readings while dashboards scan devices' last days",
		Long: `Write a day of a fleet's readings flat out, go on at a fixed rate while dashboards
scan devices' last days, and wait for merging to end. Every cell of every scan is
checked, and at the end so is every reading of the chatty devices, which dashboards
do not scan. docs/developing/workload.md defines the traffic and the figures.

It starts a cluster of its own, and removes it afterwards, unless one is named by
--cluster, --masters or TERN_CLUSTER. At full size it needs 28 cores and 30 GB of disk.`,
		Example: `  tern bench fleet --devices 1000 --rate 100000 --seconds 10 --idle 2
  tern bench fleet --rate 0 --messy --api bigtable --json
  tern bench fleet --steps 250000,500000,1000000 --seconds 60 --json
  tern bench fleet --rate 1400000 --disturb freeze-store`,
	}
	flags := cmd.Flags()
	flags.IntVar(&r.devices, "devices", 20_000, "devices in the fleet")
	flags.Int64Var(&r.rate, "rate", 2_000_000, "readings a second in the steady phase; 0 is flat out")
	flags.Float64Var(&r.seconds, "seconds", 120, "length of the steady phase; 0 skips it")
	flags.Float64Var(&r.scans, "scans", 0,
		fmt.Sprintf("scans a second (default: one per %d readings, or %d with no fixed rate)", fleet.WritesPerScan, defaultScans))
	flags.Float64Var(&r.idle, "idle", 10, "seconds of scans alone, after merging has ended")
	flags.IntVar(&r.tablets, "tablets", 48, "equal ranges that the table is cut into beforehand")
	flags.StringVar(&r.api, "api", scenario.NativeAPI, "native or bigtable")
	flags.Int64Var(&r.startAt, "start-at", 0, "begin the steady phase at this Unix `TIME`, in step with other load generators")
	r.addVariantFlags(flags)
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(flags *pflag.FlagSet) error {
	if err := cmp.Or(r.applyVariants(flags.Changed), r.check(), r.checkVariants(), r.checkSchema(flags)); err != nil {
		return err
	}
	r.fleet = fleet.Fleet{Seed: r.Seed, Devices: r.devices}
	if r.cold {
		cacheBytes, bufferBytes := coldSizes(r.fleet)
		r.ServerArgs = []string{fmt.Sprintf("--cache-bytes=%d", cacheBytes), fmt.Sprintf("--buffer-bytes=%d", bufferBytes)}
		r.record.cold = &coldReport{BlockCacheBytes: cacheBytes * local.DefaultServers}
	}
	return nil
}

func (o *options) check() error {
	return cmp.Or(
		scenario.CheckDevices("devices", o.devices), scenario.CheckDevices("tablets", o.tablets),
		scenario.Within("rate", o.rate, 0, scenario.MaxRate), scenario.Within("scans", o.scans, 0, scenario.MaxRate),
		scenario.Within("seconds", o.seconds, 0, scenario.MaxSeconds), scenario.Within("idle", o.idle, 0, scenario.MaxSeconds),
		scenario.OneOf("api", o.api, scenario.NativeAPI, scenario.BigtableAPI))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	if r.rig = rig; (r.cold || r.disturb != "") && rig.Own == nil {
		return nil, errors.New("--cold and --disturb need a cluster of the benchmark's own: name none")
	}
	if r.schema != "" {
		return r.runSchema(ctx)
	}
	r.table, r.shape = fmt.Sprintf("bench-fleet-%d", r.Seed), fleet.Tidy{Fleet: r.fleet}
	if r.messy {
		r.shape = fleet.Messy{Fleet: r.fleet}
	}
	if r.long {
		r.shape = &fleet.Stamped{Shape: r.shape}
	}
	native := api.NewNative(rig.Client.Table(r.table), r.shape.Columns())
	native.ResendUnknown = r.disturb == killServer
	r.native = &fileCounter{Store: native}
	var store load.Store = r.native
	if r.api == scenario.BigtableAPI {
		dial, err := rig.BigtableDialer(ctx, r.table, r.shape.Columns())
		if err != nil {
			return nil, err
		}
		bigtable, err := dial.All(rig)
		if err != nil {
			return nil, err
		}
		defer bigtable.Close()
		store = bigtable
	}
	writers := load.NewWriters(r.fleet, r.shape, store)
	r.crews = []disturb.Crew{{Dashboards: load.Dashboards{Store: store, Writers: writers, Pick: r.picker(), MaxAge: r.maxAge()}, ScanShare: 1}}

	if r.manyTablets {
		b, err := rig.Backlog(ctx)
		if err != nil {
			return nil, err
		}
		r.tablets = manyTabletsEach * b.Servers
	}
	cuts := r.shape.Cuts(r.tablets)
	r.tablets = len(cuts) + 1
	err := rig.WithTable(ctx, r.table, cuts, r.setExpiry, r.fill, r.enableStream, r.awaitStart, r.followed(r.chilled(r.steady)), r.settle,
		r.readBack, r.chilled(r.scanIdle), r.weigh, r.writeAlone, r.compressSample, r.readBackChatty)
	if err != nil {
		return nil, err
	}
	return r.result(), nil
}

func (r *run) mark() mark {
	return mark{time.Now(), r.rig.Nodes.Usage(), meter.Self().Usage(), meter.StolenSeconds()}
}

func (r *run) fill(ctx context.Context) (err error) {
	r.record.began = r.mark()
	defer func() { r.record.filled = r.mark() }()
	if r.writesOnly || r.long {
		return nil
	}
	r.record.fill, err = scenario.Fill(ctx, r.rig.Progress, "fill", r.crews[0].Writers, r.fleet, fleet.Epoch+fleet.Day)
	return err
}

// awaitStart fails rather than measure a cluster that others have begun to load.
func (r *run) awaitStart(ctx context.Context) error {
	left := time.Until(time.Unix(r.startAt, 0))
	if r.startAt != 0 && left < 0 {
		return fmt.Errorf("the fill ended %v after --start-at: give a later time", -left.Round(time.Second))
	}
	return backoff.Sleep(ctx, max(left, 0))
}

func (r *run) settle(ctx context.Context) error {
	defer func() { r.record.settled = r.mark() }()
	return r.showQuieting(ctx, "settle", func() error { return nil })
}

// showQuieting calls first, and then waits until merging is idle.
func (r *run) showQuieting(ctx context.Context, name string, first func() error) error {
	var debt, peak atomic.Int64
	gauge := func() (float64, string) {
		left := debt.Load()
		return float64(peak.Load()-left) / float64(peak.Load()+1), humanize.Bytes(uint64(left)) + " to merge"
	}
	return progress.Show(r.rig.Progress, name, gauge, func() error {
		if err := first(); err != nil {
			return err
		}
		return r.rig.AwaitQuiet(ctx, func(b scenario.Backlog) {
			peak.Store(max(peak.Load(), b.DebtBytes))
			debt.Store(b.DebtBytes)
		})
	})
}

func (r *run) scanIdle(ctx context.Context) error {
	if r.idle == 0 || r.writesOnly {
		return nil
	}
	start := time.Now()
	gauge := func() (float64, string) { return time.Since(start).Seconds() / r.idle, "scans alone" }
	return progress.Show(r.rig.Progress, "idle", gauge, func() (err error) {
		r.record.idle, err = r.crews[0].Run(ctx, cmp.Or(r.scans, defaultScans), scenario.Duration(r.idle))
		return err
	})
}

// weigh finds the size of the table. It comes last because it must first flush the
// rows that are only in memory, which would otherwise seem to take no space.
func (r *run) weigh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.SettleTimeout)
	defer cancel()
	if err := r.showQuieting(ctx, "flush", func() error { return r.rig.Client.Flush(ctx, r.table) }); err != nil {
		return fmt.Errorf("flushing the table to weigh it: %w", err)
	}
	r.record.flushed = r.mark()
	tablets, err := r.rig.Client.Tablets(ctx, r.table)
	r.record.tablets = len(tablets)
	for _, tablet := range tablets {
		r.record.storedBytes += tablet.Bytes
	}
	return err
}
