package headline

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

// step is what was seen in a stretch of the steady phase.
type step struct {
	rate     int64
	from, to mark
	writes   load.Writes
	scans    load.Scans
	backlog  []scenario.Backlog
	syncs    scenario.Syncs
}

func (r *run) acknowledged() (readings int64) {
	for _, c := range r.crews {
		readings += c.Writers.Acknowledged().Readings
	}
	return readings
}

func (r *run) steady(ctx context.Context) error {
	defer func() { r.record.stopped = r.mark() }()
	if r.seconds == 0 {
		return nil
	}
	runtime.GC() // Or the garbage of the fill decides whether the first requests, which need new buffers, meet a collection too (B950).
	if r.unbatched {
		r.crews[0].Writers.Callers = r.callers
	}
	if stamped, ok := r.shape.(*fleet.Stamped); ok {
		return r.runLong(ctx, stamped)
	}
	if r.disturb != "" {
		return r.runDisturbed(ctx)
	}
	if len(r.steps) == 0 {
		return r.runStep(ctx, "steady", r.rate, scenario.Duration(r.seconds))
	}
	for i, rate := range r.steps {
		if err := r.runStep(ctx, fmt.Sprintf("step %d", i+1), rate, scenario.Duration(r.seconds)); err != nil {
			return err
		}
	}
	return nil
}

// runStep keeps all the traffic going for a time, and runs some other jobs beside it.
func (r *run) runStep(ctx context.Context, name string, rate int64, length time.Duration, jobs ...scenario.Job) error {
	syncs := r.rig.Syncs(ctx)
	s, stints, probes := &step{rate: rate, from: r.mark()}, make([]load.Stint, len(r.crews)), new(load.Scans)
	for i, c := range r.crews {
		jobs = append(jobs, func(ctx context.Context) (err error) {
			stints[i], err = c.RunWithWriters(ctx, float64(rate), c.ScanShare*r.scanRate(rate), length)
			return err
		})
	}
	if !r.writesOnly && r.api == scenario.BigtableAPI {
		native := r.crews[0].Dashboards
		native.Store, native.Pick, native.OnWait = r.native, r.picker(), nil
		jobs = append(jobs, func(ctx context.Context) (err error) { probes, err = native.Run(ctx, probeScans, length); return err })
	}
	jobs = append(jobs, func(ctx context.Context) (err error) { s.backlog, err = r.rig.WatchBacklog(ctx, length); return err })
	if err := r.rig.ShowWriting(ctx, name, length, r.acknowledged, jobs...); err != nil {
		return err
	}
	s.to, s.scans.MostFiles = r.mark(), probes.MostFiles
	s.syncs = r.rig.Syncs(ctx).Since(syncs)
	for _, stint := range stints {
		s.writes.Merge(stint.Writes)
		s.scans.Merge(stint.Scans)
	}
	r.record.steps = append(r.record.steps, s)
	return nil
}

func (o *options) scanRate(writes int64) float64 {
	if o.writesOnly {
		return 0
	}
	return cmp.Or(o.scans, float64(writes)/fleet.WritesPerScan, defaultScans)
}

// picker returns a new source of devices to scan.
func (r *run) picker() func() fleet.Device {
	if r.cold {
		return fleet.NewZipf(r.fleet).Any
	}
	return fleet.NewZipf(r.fleet).Next
}

// joinSteps returns equally long steps as one, at their mean rate.
func joinSteps(steps []*step) *step {
	all := &step{from: steps[0].from, to: steps[len(steps)-1].to}
	var writing, scanning time.Duration
	for _, s := range steps {
		all.rate, all.backlog = all.rate+s.rate, append(all.backlog, s.backlog...)
		all.syncs.Add(s.syncs)
		all.writes.Merge(&s.writes)
		all.scans.Merge(&s.scans)
		writing, scanning = writing+s.writes.Elapsed, scanning+s.scans.Elapsed
	}
	all.rate, all.writes.Elapsed, all.scans.Elapsed = all.rate/int64(len(steps)), writing, scanning
	return all
}
