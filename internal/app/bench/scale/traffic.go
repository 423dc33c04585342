package scale

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
)

// shift is what one generator did in one phase.
type shift struct {
	Readings, LookUps int64
	Seconds           float64
	CPUSeconds        *float64 // Nil if unmeasured.
	Batches, Scans    *load.Waits
	ReadingWaits      *load.Waits
	Acknowledged      int64 // The time before which all its readings are.

	SlowestScans, SlowestBatches []slowRequest
}

// under keeps the traffic going for as long as the leader takes over a job. At a
// rate of 0 the writers go flat out, beside the scans of the rate that was asked for.
func (r *run) under(ctx context.Context, name string, rate float64, job scenario.Job) (*phaseResult, error) {
	_, latest := r.times() // A schedule starts from the writer that is furthest behind.
	if err := r.fillUntil(ctx, latest); err != nil {
		return nil, err
	}
	var over atomic.Bool
	stints, crews := make([]load.Stint, len(r.crews)), make([]scenario.Job, len(r.crews))
	for i, c := range r.crews {
		c.Writers.Over = over.Load
		defer func() { c.Writers.Over = nil }()
		crews[i] = func(ctx context.Context) (err error) {
			stints[i], err = c.RunWithWriters(ctx, rate, c.ScanShare*cmp.Or(rate, r.rate)/fleet.WritesPerScan, endless)
			return err
		}
	}
	phase := &phaseResult{Name: name, ServerCores: report.Unmeasured, StoreCores: report.Unmeasured, SyncsPerS: report.Unmeasured, RelayedPerS: report.Unmeasured}
	began, lookUps, used := time.Now(), r.lookUps(), meter.Self().Usage()
	traffic := func(ctx context.Context) error {
		return r.witness.beside(ctx, r.rig.Manifest.WithRole(local.Server), func(ctx context.Context) error { return scenario.Together(ctx, crews...) })
	}
	err := scenario.Together(ctx, traffic, func(running context.Context) (err error) {
		defer over.Store(true)
		if r.leads() {
			err = r.watchMasters(running, phase, func(ctx context.Context) error { return r.watchNodes(ctx, phase, job) })
		}
		if err == nil {
			_, err = meet(running, &r.team, true)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	did := stints[0]
	for _, other := range stints[1:] {
		did.Writes.Merge(other.Writes)
		did.Scans.Merge(other.Scans)
	}
	mine := shift{
		Readings: did.Writes.Readings, LookUps: r.lookUps() - lookUps, Seconds: time.Since(began).Seconds(),
		Batches: &did.Writes.Waits, Scans: &did.Scans.Waits, ReadingWaits: &did.Writes.ReadingWaits,
	}
	if cpu := meter.Self().Usage().CPUSeconds - used.CPUSeconds; !math.IsNaN(cpu) {
		mine.CPUSeconds = &cpu
	}
	mine.Acknowledged, _ = r.times()
	mine.SlowestScans, mine.SlowestBatches = r.witness.testify()
	shifts, err := meet(ctx, &r.team, mine)
	if err != nil {
		return nil, err
	}
	phase.Began, r.Until = began, phase.sumUp(shifts)
	r.result.Phases = append(r.result.Phases, phase)
	r.rig.Say("%v", phase)
	r.tellStalls("scan", phase.SlowestScans)
	r.tellStalls("batch", phase.SlowestBatches)
	return phase, nil
}

func (r *run) tellStalls(kind string, requests []slowRequest) {
	for _, s := range requests {
		if s.TookMs > report.Millis(stall) {
			r.rig.Say("  a %s took %v", kind, s)
		}
	}
}

// times is load.Writers.Times for all crews.
func (r *run) times() (earliest, latest int64) {
	earliest = math.MaxInt64
	for _, c := range r.crews {
		from, to := c.Writers.Times()
		earliest, latest = min(earliest, from), max(latest, to)
	}
	return earliest, latest
}

func (r *run) fillUntil(ctx context.Context, until int64) error {
	for _, c := range r.crews {
		if _, err := c.Writers.FillUntil(ctx, until); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) acknowledged() int64 {
	readings := r.retired
	for _, c := range r.crews {
		readings += c.Writers.Acknowledged().Readings
	}
	return readings
}
