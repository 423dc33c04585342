// Package queries is `tern bench queries`, which times the three reductions beside the main job.
package queries

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

// countEvery is the time from one count to the next.
const countEvery = 3 * time.Second

// run is one run of the scenario.
type run struct {
	scenario.Setup
	traffic            scenario.Traffic
	seconds, perSecond float64

	rig   *scenario.Rig
	live  live
	month month

	calm, asking, counting                  load.Stint // The main job alone, beside quick questions, and beside counts.
	latest, series, seriesHTTP, cold, count load.Waits
	idleLatest, idleSeries, idleHTTP        load.Waits
}

// Command returns `tern bench queries`.
func Command(connect scenario.Connect) *cobra.Command {
	r := &run{traffic: scenario.Traffic{Devices: 20_000, Tablets: 48, Rate: 2_000_000, Scans: 5000}}
	cmd := &cobra.Command{
		Use:   "queries",
		Short: "Ask for latest readings, a month's chart and a count, beside a running fleet",
		Long: `Run a fleet and its dashboards: first alone, then beside questions for the latest readings of many
devices and for one device's month in 1,000 buckets, and then beside counts of its rows.
Every answer is checked. docs/developing/workload.md has more.

At full size it needs 28 cores and 25 GB of disk.`,
		Example: `  tern bench queries --json
  tern bench queries --devices 1000 --rate 100000 --month-devices 12 --seconds 5`,
	}
	flags := cmd.Flags()
	r.traffic.AddFlags(flags, "rate")
	flags.Float64Var(&r.seconds, "seconds", 20, "length of each of the three phases")
	flags.Float64Var(&r.perSecond, "queries", 20, "questions a second, of each quick kind")
	flags.IntVar(&r.live.prefixes, "latest", 500, "devices whose latest readings one question asks for")
	flags.Int64Var(&r.live.countRows, "count-rows", 100_000_000, "rows that a count takes in, if the table has so many")
	flags.IntVar(&r.month.fleet.Devices, "month-devices", 60, "devices that have a month of readings, in a second table")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(flags *pflag.FlagSet) error {
	if !flags.Changed("scans") {
		r.traffic.Scans = max(r.traffic.Rate/fleet.WritesPerScan, 1)
	}
	return cmp.Or(r.traffic.Check(), scenario.CheckSeconds("seconds", r.seconds), scenario.CheckRate("queries", r.perSecond),
		scenario.CheckDevices("latest", r.live.prefixes), scenario.Within("count-rows", r.live.countRows, 1, 1<<50),
		scenario.Within("month-devices", r.month.fleet.Devices, 1, maxMonthDevices))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	table, shape := fmt.Sprintf("bench-queries-%d", r.Seed), fleet.Tidy{Fleet: fleet.Fleet{Seed: r.Seed, Devices: r.traffic.Devices}}
	r.traffic.Open(rig, table, shape.Fleet, shape)
	r.rig, r.live.table, r.live.shape, r.live.writers = rig, rig.Client.Table(table), shape, r.traffic.Writers
	r.month.open(rig, table+"-month", r.Seed)
	defer r.month.web.CloseIdleConnections()
	err := rig.WithTable(ctx, r.month.table, r.month.cuts(), r.month.fill, func(ctx context.Context) error {
		return rig.WithTable(ctx, table, shape.Cuts(r.traffic.Tablets), r.traffic.Fill, r.month.chill, r.runCalm, r.runAsking, r.runCounting, r.runAtRest)
	})
	if err != nil {
		return nil, err
	}
	return r.result(), nil
}

func (r *run) runCalm(ctx context.Context) (err error) {
	r.calm, err = r.traffic.Run(ctx, "calm", scenario.Duration(r.seconds))
	return err
}

func (r *run) runAsking(ctx context.Context) (err error) {
	length, gap := scenario.Duration(r.seconds), scenario.Duration(1/r.perSecond)
	r.asking, err = r.traffic.Run(ctx, "ask", length, r.repeat(r.live.askLatest, &r.latest, gap, length), func(ctx context.Context) error {
		began := time.Now()
		if err := r.month.askCold(ctx, &r.cold); err != nil {
			return err
		}
		left := length - time.Since(began)
		jobs := []scenario.Job{r.repeat(r.warm(r.month.ask), &r.series, gap, left)}
		if len(r.month.sites) > 0 {
			jobs = append(jobs, r.repeat(r.warm(r.month.askByHTTP), &r.seriesHTTP, gap, left))
		}
		return scenario.Together(ctx, jobs...)
	})
	return err
}

func (r *run) runCounting(ctx context.Context) (err error) {
	length := scenario.Duration(r.seconds)
	r.counting, err = r.traffic.Run(ctx, "count", length, r.repeat(r.live.askCount, &r.count, countEvery, length))
	return err
}

// runAtRest asks one kind after another, back to back, with the main job stopped.
func (r *run) runAtRest(ctx context.Context) error {
	const gap = time.Microsecond
	length := min(scenario.Duration(r.seconds), time.Second)
	jobs := []scenario.Job{r.live.checkAtRest, r.repeat(r.live.askLatest, &r.idleLatest, gap, length), r.repeat(r.warm(r.month.ask), &r.idleSeries, gap, length)}
	if len(r.month.sites) > 0 {
		jobs = append(jobs, r.repeat(r.warm(r.month.askByHTTP), &r.idleHTTP, gap, length))
	}
	return scenario.InTurn(ctx, jobs...)
}

// warm asks about a device whose month is cached.
func (r *run) warm(ask func(context.Context, int) (time.Duration, error)) question {
	return func(ctx context.Context, random *rand.Rand) (time.Duration, error) {
		return ask(ctx, random.IntN(min(r.month.fleet.Devices, warmDevices)))
	}
}

// question checks an answer, and returns how long it took to get.
type question func(context.Context, *rand.Rand) (time.Duration, error)

// repeat returns a job that asks at least once, and then once in each gap, at a random moment: the kinds of question are not in step.
func (r *run) repeat(ask question, waits *load.Waits, gap, length time.Duration) scenario.Job {
	return func(ctx context.Context) error {
		random, began := rand.New(rand.NewPCG(r.Seed, 0)), time.Now()
		for due := gap; ; due += gap {
			took, err := ask(ctx, random)
			if err != nil {
				return err
			}
			if waits.Add(took); max(due, time.Since(began)) >= length {
				return nil
			}
			if err := backoff.Sleep(ctx, max(due+rand.N(gap)-gap/2-time.Since(began), 0)); err != nil {
				return err
			}
		}
	}
}
