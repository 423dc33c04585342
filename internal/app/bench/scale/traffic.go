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
	"github.com/terntables/tern/internal/base/backoff"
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

	tally
}

// stage is a phase under load.
type stage struct {
	name        string
	rate, scans float64 // A second. At a rate of 0 the writers go flat out.
	// length, if not zero, ends the traffic by each generator's own clock, even if the cluster is too busy for them to meet.
	length time.Duration
	lead   scenario.Job // What the leader does meanwhile. If it is nil, the phase lasts for its whole length.
	each   scenario.Job // What every generator does meanwhile, if not nil.
	// writeAfter, if not nil, is what the writers wait for while their readings pile up.
	writeAfter scenario.Job
	onBatch    func(writer int, wait time.Duration)
}

// under keeps the traffic going for as long as the leader takes over a job. At a
// rate of 0 the writers go flat out, beside the scans of the rate that was asked for.
func (r *run) under(ctx context.Context, name string, rate float64, job scenario.Job) (*phaseResult, error) {
	return r.play(ctx, stage{name: name, rate: rate, scans: cmp.Or(rate, r.rate) / fleet.WritesPerScan, lead: job})
}

// play runs a stage. Simulated time stands still between two, so what one leaves unsent is no backlog for the next.
func (r *run) play(ctx context.Context, s stage) (*phaseResult, error) {
	_, latest := r.times() // A schedule starts from the writer that is furthest behind.
	if err := r.fillUntil(ctx, latest); err != nil {
		return nil, err
	}
	phase := &phaseResult{
		Name: s.name, OfferedPerS: report.Figure(s.rate), OfferedScansPerS: report.Figure(s.scans),
		ServerCores: report.Unmeasured, StoreCores: report.Unmeasured, SyncsPerS: report.Unmeasured, RelayedPerS: report.Unmeasured,
	}
	began, lookUps, used := time.Now(), r.lookUps(), meter.Self().Usage()
	r.announce(s.name, began)
	var met atomic.Bool
	over := func() bool { return met.Load() || s.length > 0 && time.Since(began) >= s.length }
	stints, crews := make([]load.Stint, len(r.crews)), []scenario.Job(nil)
	for i, c := range r.crews {
		c.Writers.Over, c.Writers.OnAcknowledged = over, func(writer int, due time.Time, readings int64) {
			if r.recorder.batch(due, readings); s.onBatch != nil {
				s.onBatch(writer, time.Since(due))
			}
		}
		defer func() { c.Writers.Over, c.Writers.OnAcknowledged, c.Writers.Backlog = nil, nil, 0 }()
		if c.OnWait == nil {
			c.OnWait = r.recorder.scan
		}
		crews = append(crews, func(ctx context.Context) (err error) {
			if s.writeAfter != nil {
				if err := s.writeAfter(ctx); err != nil {
					return err
				}
				c.Writers.Backlog = time.Since(began)
			}
			stints[i].Writes, err = c.Writers.Run(ctx, s.rate, endless)
			return err
		}, func(ctx context.Context) (err error) {
			stints[i].Scans, err = c.Run(ctx, c.ScanShare*s.scans, endless)
			return err
		})
	}
	var ended time.Time
	traffic := func(ctx context.Context) error {
		defer func() { ended = time.Now() }()
		return r.witness.beside(ctx, r.rig.Manifest.WithRole(local.Server), r.parts, func(ctx context.Context) error {
			return scenario.Together(ctx, crews...)
		})
	}
	err := scenario.Together(ctx, traffic, func(ctx context.Context) (err error) {
		if err := scenario.Together(ctx, r.leadJob(s, phase, began), orNothing(s.each)); err != nil || s.lead == nil {
			return err
		}
		defer met.Store(true)
		_, err = meet(ctx, &r.team, true)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.name, err)
	}
	did := stints[0]
	for _, other := range stints[1:] {
		did.Writes.Merge(other.Writes)
		did.Scans.Merge(other.Scans)
	}
	mine := shift{
		Readings: did.Writes.Readings, LookUps: r.lookUps() - lookUps, Seconds: ended.Sub(began).Seconds(), tally: r.recorder.take(),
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
	phase.Began, phase.Ended, r.Until = began, time.Now(), phase.sumUp(shifts)
	r.result.Phases = append(r.result.Phases, phase)
	r.rig.Say("%v", phase)
	r.tell("phase", phase)
	r.tellStalls("scan", phase.SlowestScans)
	r.tellStalls("batch", phase.SlowestBatches)
	return phase, nil
}

func orNothing(job scenario.Job) scenario.Job {
	if job == nil {
		return func(context.Context) error { return nil }
	}
	return job
}

// leadJob returns what this generator does during a stage if it is the leader: its job, and to watch the nodes.
func (r *run) leadJob(s stage, phase *phaseResult, began time.Time) scenario.Job {
	if !r.leads() {
		return orNothing(nil)
	}
	job := s.lead
	if job == nil { // The second look at the nodes takes as long as the first, and must end under load too.
		job = func(ctx context.Context) error { return backoff.Sleep(ctx, s.length-2*time.Since(began)) }
	}
	return func(ctx context.Context) error {
		err := r.watchMasters(ctx, phase, func(ctx context.Context) error { return r.watchNodes(ctx, phase, job) })
		if err != nil && r.endures(ctx, err) {
			phase.Error, err = err.Error(), nil
		}
		return err
	}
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
