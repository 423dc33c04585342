// Package features is `tern bench features`, which times the kinds of read that a fleet's dashboards do not make.
package features

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/model/cell"
)

const (
	callers    = 16
	draws      = 64 // How many different reads of one kind are made.
	batchCells = 20_000
)

type run struct {
	scenario.Setup
	devices, cells int
	seconds        float64
	only           string

	chosen *regexp.Regexp
	rig    *scenario.Rig
	result result
}

// Command returns `tern bench features`.
func Command(connect scenario.Connect) *cobra.Command {
	r := new(run)
	cmd := &cobra.Command{
		Use:   "features",
		Short: "Time gets, reverse scans, filters and reads of extreme rows",
		Long: `Time each kind of read by itself, through both APIs, on tables in memory and in files.
Every answer is checked. docs/developing/workload.md has more.`,
		Example: "  tern bench features\n  tern bench features --only 'files messy.*native'",
	}
	cmd.Flags().IntVar(&r.devices, "devices", 500, "devices of which the tables in files have a day; those in memory have 3")
	cmd.Flags().IntVar(&r.cells, "cells", 100_000, "versions of the long column, columns of the wide row, and deleted rows")
	cmd.Flags().Float64Var(&r.seconds, "seconds", 1, "how long each kind of read is timed; 0 makes just one")
	cmd.Flags().StringVar(&r.only, "only", "", "time only the reads whose names match this `PATTERN`")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) (err error) {
	const mostDevices, mostCells = 100_000, 2_000_000
	if r.chosen, err = regexp.Compile(r.only); err != nil {
		return fmt.Errorf("--only: %w", err)
	}
	return cmp.Or(scenario.Within("devices", r.devices, 1, mostDevices), scenario.Within("cells", r.cells, 1, mostCells),
		scenario.Within("seconds", r.seconds, 0, scenario.MaxSeconds))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	r.rig, r.result = rig, result{OK: true, Scenario: "features", Seed: r.Seed}
	for _, place := range []string{"memory", "files"} {
		devices, flush := 3, place == "files"
		if flush {
			devices = r.devices
		}
		fleets := []dataset{fleetDataset(r.Seed, false, devices, flush), fleetDataset(r.Seed, true, devices, flush)}
		for _, d := range append(fleets, extremeDatasets(r.cells, flush)...) {
			if err := r.measure(ctx, place, d); err != nil {
				return nil, err
			}
		}
	}
	if len(r.result.Reads) == 0 {
		return nil, fmt.Errorf("--only %q matches no read: their names are like %q", r.only, "files messy: day reversed, native")
	}
	return &r.result, nil
}

func (r *run) measure(ctx context.Context, place string, d dataset) error {
	table := fmt.Sprintf("bench-features-%d-%s-%s", r.Seed, place, d.name)
	jobs := []scenario.Job{func(ctx context.Context) error { return r.fill(ctx, table, d.stages) }}
	for _, q := range d.queries {
		for _, through := range []string{scenario.NativeAPI, scenario.BigtableAPI} {
			if name := fmt.Sprintf("%s %s: %s, %s", place, d.name, q.name, through); r.chosen.MatchString(name) {
				jobs = append(jobs, func(ctx context.Context) error { return r.time(ctx, name, through, table, q) })
			}
		}
	}
	if len(jobs) == 1 {
		return nil
	}
	return r.rig.WithTable(ctx, table, nil, jobs...)
}

func (r *run) fill(ctx context.Context, name string, stages []stage) error {
	table := api.NativeCells{Table: r.rig.Client.Table(name)}
	for _, s := range stages {
		var batch []cell.Cell
		for row := range s.rows {
			if len(batch) >= batchCells {
				if err := table.Write(ctx, batch); err != nil {
					return err
				}
				batch = batch[:0]
			}
			batch = append(batch, row...)
		}
		err := table.Write(ctx, batch)
		if err == nil && s.flush {
			err = r.rig.Client.Flush(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) time(ctx context.Context, name, through, tableName string, q query) error {
	table, closeTable, err := r.rig.Cells(ctx, through, tableName)
	if err != nil {
		return err
	}
	defer closeTable()
	var (
		queries [draws]api.Query
		wanted  [draws]api.Digest
		waits   load.Waits
		random  = rand.New(rand.NewPCG(r.Seed, 0))
	)
	for i := 0; i == 0 || i < draws && r.seconds > 0; i++ {
		var cells []cell.Cell
		queries[i], cells = q.draw(random)
		for j := range cells {
			wanted[i].Add(&cells[j])
		}
	}
	read := func(ctx context.Context, i int) error { return api.Expect(ctx, table, &queries[i], wanted[i]) }
	began := time.Now()
	if err := read(ctx, 0); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	first, before, end := time.Since(began), r.rig.Nodes.Usage(), time.Now().Add(scenario.Duration(r.seconds))
	caller := func(ctx context.Context) (err error) {
		for sent := time.Now(); err == nil && sent.Before(end); sent = time.Now() {
			err = read(ctx, rand.IntN(draws))
			waits.Add(time.Since(sent))
		}
		return err
	}
	if err := scenario.Together(ctx, slices.Repeat([]scenario.Job{caller}, callers)...); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	s := waits.Summary()
	cpu := report.Figure((r.rig.Nodes.Usage().CPUSeconds - before.CPUSeconds) * 1e6 / float64(s.Count))
	r.result.Reads = append(r.result.Reads, timing{name, s.Count, cpu, report.Millis(first), report.Millis(s.P50)})
	r.rig.Say("timed %s", name)
	return nil
}

type result struct {
	OK       bool     `json:"ok"`
	Scenario string   `json:"scenario"`
	Seed     uint64   `json:"seed"`
	Reads    []timing `json:"reads"`
}

type timing struct {
	Name  string        `json:"name"`
	Calls int64         `json:"calls"`
	CPU   report.Figure `json:"cpu_us"`
	First report.Figure `json:"first_ms"`
	P50   report.Figure `json:"p50_ms"`
}

func (r *result) String() string {
	const row = "  %-56s %12v %9v %9v\n"
	var p report.Page
	p.Title("features: %d callers, seed %d", callers, r.Seed)
	fmt.Fprintf(&p.Builder, row, "read", "CPU, µs", "first, ms", "p50, ms")
	for _, t := range r.Reads {
		fmt.Fprintf(&p.Builder, row, t.Name, t.CPU, t.First, t.P50)
	}
	p.Gap()
	p.Line("every answer right", "yes")
	return p.String()
}
