// Package patterns is `tern bench patterns`, which measures what the nodes spend on uses of a table other than a fleet's.
package patterns

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

const callers = 16

// pattern is a table, and what is done to it in turn.
type pattern struct {
	name  string
	rule  tern.Rule
	cuts  [][]byte
	steps []step
}

// step is so many calls, which are numbered from 0. The callers take them in order.
type step struct {
	name  string
	calls int
	call  func(ctx context.Context, t table, n int, r *rand.Rand) error
}

type table struct {
	*tern.Table
	client *tern.Client
	name   string
}

type run struct {
	scenario.Setup
	scale float64
	only  string

	chosen *regexp.Regexp
	rig    *scenario.Rig
	result result
}

// Command returns `tern bench patterns`.
func Command(connect scenario.Connect) *cobra.Command {
	r := new(run)
	cmd := &cobra.Command{
		Use:   "patterns",
		Short: "Measure random keys, late bursts, hot rows, wide rows and purges",
		Long: `Take a table through each pattern of use, and give the nodes' CPU time for a call of each step.
Every answer is checked. docs/developing/workload.md has more.`,
		Example: "  tern bench patterns\n  tern bench patterns --only 'hot|wide' --scale 0.1",
	}
	cmd.Flags().Float64Var(&r.scale, "scale", 1, "multiplies the sizes of the tables and the numbers of calls")
	cmd.Flags().StringVar(&r.only, "only", "", "run only the patterns whose names match this `PATTERN`")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) (err error) {
	const leastScale, mostScale = 0.001, 100
	if r.chosen, err = regexp.Compile(r.only); err != nil {
		return fmt.Errorf("--only: %w", err)
	}
	return scenario.Within("scale", r.scale, leastScale, mostScale)
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	r.rig, r.result = rig, result{OK: true, Scenario: "patterns", Seed: r.Seed}
	for _, p := range all(size{r.scale, r.Seed}) {
		if !r.chosen.MatchString(p.name) {
			continue
		}
		if err := r.measure(ctx, p); err != nil {
			return nil, err
		}
	}
	if len(r.result.Steps) == 0 {
		return nil, fmt.Errorf("--only %q matches no pattern: their names are like %q", r.only, "wide-columns")
	}
	return &r.result, nil
}

func (r *run) measure(ctx context.Context, p pattern) error {
	name := fmt.Sprintf("bench-patterns-%d-%s", r.Seed, p.name)
	if err := r.rig.Client.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: family, Rule: p.rule}}}, p.cuts...); err != nil {
		return fmt.Errorf("creating table %s: %w", name, err)
	}
	var err error
	for _, s := range p.steps {
		s.name = p.name + ": " + s.name
		if err = r.time(ctx, table{r.rig.Client.Table(name), r.rig.Client, name}, s); err != nil {
			break
		}
	}
	// Its merges must not count against the next.
	return cmp.Or(err, r.rig.Client.DropTable(context.WithoutCancel(ctx), name))
}

func (r *run) time(ctx context.Context, t table, s step) error {
	var (
		waits load.Waits
		next  atomic.Int64
	)
	r.rig.Say("timing %s", s.name)
	before := r.rig.Nodes.Usage()
	caller := func(ctx context.Context) (err error) {
		for n := next.Add(1) - 1; err == nil && n < int64(s.calls); n = next.Add(1) - 1 {
			sent := time.Now()
			err = s.call(ctx, t, int(n), rand.New(rand.NewPCG(r.Seed, uint64(n))))
			waits.Add(time.Since(sent))
		}
		return err
	}
	if err := scenario.Together(ctx, slices.Repeat([]scenario.Job{caller}, callers)...); err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	cpu := report.Figure((r.rig.Nodes.Usage().CPUSeconds - before.CPUSeconds) * 1e6 / float64(s.calls))
	r.result.Steps = append(r.result.Steps, timing{s.name, s.calls, cpu, report.Millis(waits.Summary().P50)})
	return nil
}

type result struct {
	OK       bool     `json:"ok"`
	Scenario string   `json:"scenario"`
	Seed     uint64   `json:"seed"`
	Steps    []timing `json:"steps"`
}

type timing struct {
	Name  string        `json:"name"`
	Calls int           `json:"calls"`
	CPU   report.Figure `json:"cpu_us"`
	P50   report.Figure `json:"p50_ms"`
}

func (r *result) String() string {
	const row = "  %-56s %8v %12v %9v\n"
	var p report.Page
	p.Title("patterns: %d callers, seed %d", callers, r.Seed)
	fmt.Fprintf(&p.Builder, row, "step", "calls", "CPU, µs", "p50, ms")
	for _, t := range r.Steps {
		fmt.Fprintf(&p.Builder, row, t.Name, t.Calls, t.CPU, t.P50)
	}
	p.Gap()
	p.Line("every answer right", "yes")
	return p.String()
}
