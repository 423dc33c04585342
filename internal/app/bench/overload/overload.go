// Package overload is `tern bench overload`, which starves compaction under a running fleet.
package overload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	fleetKeys  = "fleet"
	randomKeys = "random"
	// smallBuffers make files pile up in minutes, at a rate that a laptop can offer.
	smallBuffers = "--buffer-bytes=8MiB"
)

// run is one run of the scenario.
type run struct {
	scenario.Setup
	traffic                 scenario.Traffic
	keys                    string
	pushback                bool
	share, gets             float64
	calm, seconds, released float64

	rig *scenario.Rig

	mergedAtStart       int64
	needed              float64 // Bytes of compaction a second, on all servers.
	answers             answers
	before, held, after phase
}

// phase is what was seen in one.
type phase struct {
	load.Stint
	gets    *load.Scans
	backlog []scenario.Backlog
}

// Command returns `tern bench overload`.
func Command(connect scenario.Connect) *cobra.Command {
	r := &run{
		Setup:   scenario.Setup{ServerArgs: []string{smallBuffers}},
		traffic: scenario.Traffic{Devices: 4000, Tablets: 12, Rate: 100_000, Scans: 100},
	}
	cmd := &cobra.Command{
		Use:   "overload",
		Short: "Starve compaction under a running fleet, and see what readers and writers get",
		Long: `Run a fleet and its dashboards, hold compaction to a tenth of what their writes need,
and then release it. Every answer is checked. docs/developing/workload.md has more.

On a cluster that it is given, this slows the compaction of every table while it runs.`,
		Example: `  tern bench overload --json
  tern bench overload --keys random --pushback=false --seconds 60`,
	}
	flags := cmd.Flags()
	r.traffic.AddFlags(flags, "rate")
	flags.Float64Var(&r.gets, "gets", 200, "reads of one row, a second")
	flags.StringVar(&r.keys, "keys", fleetKeys, "fleet or random")
	flags.BoolVar(&r.pushback, "pushback", true, "slow the writers while compaction is behind")
	flags.Float64Var(&r.share, "share", 0.1, "what compaction is held to, as a share of what it needs")
	flags.Float64Var(&r.calm, "calm", 30, "seconds before it is held")
	flags.Float64Var(&r.seconds, "seconds", 300, "seconds for which it is held")
	flags.Float64Var(&r.released, "released", 30, "seconds after it is released")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) error {
	if !(r.share > 0 && r.share <= 1) {
		return errors.New("--share must be above 0, and at most 1")
	}
	return cmp.Or(r.traffic.Check(), scenario.OneOf("keys", r.keys, fleetKeys, randomKeys), scenario.CheckRate("gets", r.gets),
		scenario.CheckSeconds("calm", r.calm), scenario.CheckSeconds("seconds", r.seconds), scenario.CheckSeconds("released", r.released))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	table, tidy := fmt.Sprintf("bench-overload-%d", r.Seed), fleet.Tidy{Fleet: fleet.Fleet{Seed: r.Seed, Devices: r.traffic.Devices}}
	var shape fleet.Shape = tidy
	if r.keys == randomKeys {
		shape = fleet.Scattered{Tidy: tidy}
	}
	r.traffic.Open(rig, table, tidy.Fleet, shape)
	err := rig.WithSettings(ctx, func(tern.Settings) error {
		r.rig = rig
		return rig.WithTable(ctx, table, shape.Cuts(r.traffic.Tablets), r.fill, r.runCalm, r.runHeld, r.runReleased, r.traffic.ReadBackChatty)
	})
	if err != nil {
		return nil, err
	}
	return r.result(), nil
}

func (r *run) limitCompaction(ctx context.Context, bytesPerS int64) error {
	_, err := r.rig.Client.ChangeSettings(ctx, tern.SettingsChange{Pushback: &r.pushback, CompactionBytesPerS: &bytesPerS})
	return err
}

func (r *run) fill(ctx context.Context) error {
	b, err := r.rig.Backlog(ctx)
	if err != nil {
		return err
	}
	r.mergedAtStart = b.MergedBytes
	if err := r.traffic.Fill(ctx); err != nil {
		return err
	}
	return r.rig.AwaitQuiet(ctx, func(scenario.Backlog) {})
}

// runPhase keeps the traffic going for a time, with reads of single rows and some other jobs beside it.
func (r *run) runPhase(ctx context.Context, name string, p *phase, seconds float64, jobs ...scenario.Job) (err error) {
	length, gets := scenario.Duration(seconds), r.traffic.Writers.Dashboards()
	gets.Points = true
	p.Stint, err = r.traffic.Run(ctx, name, length, append(jobs,
		func(ctx context.Context) (err error) { p.gets, err = gets.Run(ctx, r.gets, length); return err },
		func(ctx context.Context) (err error) { p.backlog, err = r.rig.WatchBacklog(ctx, length); return err },
		scenario.Wait(length))...)
	return err
}

func (r *run) runCalm(ctx context.Context) error {
	return r.runPhase(ctx, "calm", &r.before, r.calm)
}

// runHeld reckons what compaction needs from all that has been written so far:
// big merges are too rare for the calm phase alone to show.
func (r *run) runHeld(ctx context.Context) error {
	b, err := r.rig.Backlog(ctx)
	if err != nil {
		return err
	}
	r.needed = float64(b.MergedBytes-r.mergedAtStart) / float64(r.traffic.Writers.Acknowledged().Readings) * r.traffic.Rate
	if r.needed == 0 {
		return errors.New("nothing has had to be merged yet: use more devices, or servers with smaller --buffer-bytes")
	}
	if err := r.limitCompaction(ctx, max(1, int64(r.share*r.needed)/int64(b.Servers))); err != nil {
		return err
	}
	r.traffic.Writers.Pushback = scenario.Duration(r.seconds)
	r.answers.start, r.traffic.Store.OnAnswer = time.Now(), r.answers.add
	return r.runPhase(ctx, "held", &r.held, r.seconds, func(ctx context.Context) error {
		if err := backoff.Sleep(ctx, scenario.Duration(r.seconds)); err != nil {
			return err
		}
		return r.limitCompaction(ctx, 0) // On time, though batches are still waiting.
	})
}

func (r *run) runReleased(ctx context.Context) error {
	return r.runPhase(ctx, "free", &r.after, r.released)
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
