package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/bench/fleet"
	"github.com/terntables/tern/internal/bench/load"
)

const (
	fleetKeys  = "fleet"
	randomKeys = "random"
	// smallBuffers make files pile up in minutes, at a rate that a laptop can offer.
	smallBuffers = "--buffer-bytes=8MiB"
)

type overloadOptions struct {
	traffic                 trafficOptions
	keys                    string
	pushback                bool
	share, gets             float64
	calm, seconds, released float64
	rig                     rigOptions
}

func overloadCommand(connect Connect) *cobra.Command {
	o := overloadOptions{
		traffic: trafficOptions{devices: 4000, tablets: 12, rate: 100_000, scans: 100},
		rig:     rigOptions{serverArgs: []string{smallBuffers}},
	}
	cmd := &cobra.Command{
		Use:   "overload",
		Short: "Starve compaction under a running fleet, and see what readers and writers get",
		Long: `Run a fleet and its dashboards, hold compaction to a tenth of what their writes need,
and then release it. Every answer is checked. docs/workload.md has more.

On a cluster that it is given, this slows the compaction of every table while it runs.`,
		Example: `  tern bench overload --json
  tern bench overload --keys random --pushback=false --seconds 60`,
	}
	flags := cmd.Flags()
	o.traffic.addFlags(flags, "rate")
	flags.Float64Var(&o.gets, "gets", 200, "reads of one row, a second")
	flags.StringVar(&o.keys, "keys", fleetKeys, "fleet or random")
	flags.BoolVar(&o.pushback, "pushback", true, "slow the writers while compaction is behind")
	flags.Float64Var(&o.share, "share", 0.1, "what compaction is held to, as a share of what it needs")
	flags.Float64Var(&o.calm, "calm", 30, "seconds before it is held")
	flags.Float64Var(&o.seconds, "seconds", 300, "seconds for which it is held")
	flags.Float64Var(&o.released, "released", 30, "seconds after it is released")
	o.rig.addFlags(flags)
	return scenarioCommand(cmd, &o.traffic.seed, func(ctx context.Context, progress io.Writer) (fmt.Stringer, error) {
		return runOverload(ctx, connect, o, progress)
	})
}

func (o overloadOptions) check() error {
	if o.keys != fleetKeys && o.keys != randomKeys {
		return fmt.Errorf("--keys must be %s or %s, not %q", fleetKeys, randomKeys, o.keys)
	}
	if !(o.share > 0 && o.share <= 1) {
		return errors.New("--share must be above 0, and at most 1")
	}
	t := o.traffic
	return checkSizes([]int{t.devices}, t.tablets, []float64{t.rate, t.scans, o.gets}, []float64{o.calm, o.seconds, o.released})
}

// overloadRun is one run of the overload scenario.
type overloadRun struct {
	overloadOptions
	client   *tern.Client
	load     *traffic
	settings tern.Settings // As they were found.

	mergedAtStart       int64
	needed              float64 // Bytes of compaction a second, on all servers.
	answers             answers
	before, held, after overloadPhase
}

type overloadPhase struct {
	stint
	start   time.Time
	gets    *load.Scans
	backlog []backlog
}

func runOverload(ctx context.Context, connect Connect, o overloadOptions, progress io.Writer) (*overloadReport, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	tidy := fleet.Tidy{Fleet: o.traffic.fleet()}
	var shape fleet.Shape = tidy
	if o.keys == randomKeys {
		shape = fleet.Scattered{Tidy: tidy}
	}
	r, table := &overloadRun{overloadOptions: o}, fmt.Sprintf("bench-overload-%d", o.traffic.seed)
	err := onRig(ctx, connect, o.rig, progress, func(rig *rig) error {
		r.client, r.load = rig.client, newTraffic(o.traffic, shape, rig.client.Table(table), progress)
		found, err := r.client.Settings(ctx)
		if err != nil {
			return err
		}
		r.settings = *found
		err = rig.withTable(ctx, table, shape.Cuts(o.traffic.tablets), r.fill, r.runCalm, r.runHeld, r.runReleased)
		return errors.Join(err, rig.tidy(ctx, "restoring the settings", func(ctx context.Context) error { return r.client.SetSettings(ctx, found) }))
	})
	if err != nil {
		return nil, err
	}
	return r.report(), nil
}

func (r *overloadRun) limitCompaction(ctx context.Context, bytesPerS int64) error {
	s := r.settings
	s.Pushback, s.CompactionBytesPerS = r.pushback, bytesPerS
	return r.client.SetSettings(ctx, &s)
}

func (r *overloadRun) fill(ctx context.Context) error {
	b, err := readBacklog(ctx, r.client)
	if err != nil {
		return err
	}
	r.mergedAtStart = b.mergedBytes
	if err := r.load.fill(ctx); err != nil {
		return err
	}
	return awaitQuiet(ctx, r.client, func(backlog) {})
}

func (r *overloadRun) run(ctx context.Context, name string, p *overloadPhase, seconds float64, then func(context.Context) error) (err error) {
	length, gets := duration(seconds), r.load.dashboards()
	p.start, gets.Points = time.Now(), true
	p.stint, err = r.load.run(ctx, name, length,
		func(ctx context.Context) (err error) { p.gets, err = gets.Run(ctx, r.gets, length); return err },
		func(ctx context.Context) (err error) {
			p.backlog, err = watchBacklog(ctx, r.client, length)
			return err
		},
		func(ctx context.Context) error {
			if err := backoff.Sleep(ctx, length); err != nil || then == nil {
				return err
			}
			return then(ctx)
		})
	return err
}

func (r *overloadRun) runCalm(ctx context.Context) error {
	return r.run(ctx, "calm", &r.before, r.calm, nil)
}

// runHeld reckons what compaction needs from all that has been written so far:
// big merges are too rare for the calm phase alone to show.
func (r *overloadRun) runHeld(ctx context.Context) error {
	b, err := readBacklog(ctx, r.client)
	if err != nil {
		return err
	}
	r.needed = float64(b.mergedBytes-r.mergedAtStart) / float64(r.load.writers.Acknowledged().Readings) * r.traffic.rate
	if r.needed == 0 {
		return errors.New("nothing has had to be merged yet: use more devices, or servers with smaller --buffer-bytes")
	}
	if err := r.limitCompaction(ctx, max(1, int64(r.share*r.needed)/int64(b.servers))); err != nil {
		return err
	}
	r.load.writers.Pushback = duration(r.seconds)
	r.answers.start, r.load.store.OnAnswer = time.Now(), r.answers.add
	return r.run(ctx, "held", &r.held, r.seconds, func(ctx context.Context) error { return r.limitCompaction(ctx, 0) })
}

func (r *overloadRun) runReleased(ctx context.Context) error {
	return r.run(ctx, "free", &r.after, r.released, nil)
}

// answers is what writers have been told since compaction was held.
type answers struct {
	start time.Time
	waits load.Waits

	mu           sync.Mutex
	acknowledged []int64 // In each second.
	refused      int64
}

func (a *answers) add(acknowledged, refused int, took time.Duration) {
	a.waits.Add(took)
	a.mu.Lock()
	defer a.mu.Unlock()
	second := int(time.Since(a.start).Seconds())
	for len(a.acknowledged) <= second {
		a.acknowledged = append(a.acknowledged, 0)
	}
	a.acknowledged[second] += int64(acknowledged)
	a.refused += int64(refused)
}
