// Package gets is `tern bench gets`, which reads rows by their keys, flat out.
package gets

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/progress"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	maxCallers, maxKeys = 100_000, 10_000
	// lonePause parts one lone get from the next, so that each finds the cluster at rest.
	lonePause = 5 * time.Millisecond
	// lateness is how long after the end of its phase a call may still be answered.
	lateness = time.Minute
)

// run is one run of the scenario.
type run struct {
	scenario.Setup
	devices, tablets, callers, keys int
	seconds, idle                   float64
	api                             string
	messy, flush                    bool

	rig   *scenario.Rig
	fleet fleet.Fleet
	shape fleet.Shape
	store api.Getter
	out   result
}

// Command returns `tern bench gets`.
func Command(connect scenario.Connect) *cobra.Command {
	r := new(run)
	cmd := &cobra.Command{
		Use:   "gets",
		Short: "Read single rows with uneven keys, flat out",
		Long: `Write a day of a fleet's readings. Then have many callers read rows by their keys, flat out, and last
one caller alone. Every answer is checked. docs/developing/workload.md has more.`,
		Example: `  tern bench gets --json
  tern bench gets --api bigtable --keys 20 --messy --flush`,
	}
	flags := cmd.Flags()
	flags.IntVar(&r.devices, "devices", 2000, "devices in the fleet")
	flags.IntVar(&r.tablets, "tablets", 48, "equal ranges that the table is cut into beforehand")
	flags.IntVar(&r.callers, "callers", 512, "callers that each wait for an answer, and then ask again")
	flags.IntVar(&r.keys, "keys", 1, "rows that each call asks for")
	flags.Float64Var(&r.seconds, "seconds", 20, "length of the phase that is flat out")
	flags.Float64Var(&r.idle, "idle", 2, "seconds of one caller alone")
	flags.StringVar(&r.api, "api", scenario.NativeAPI, "native or bigtable")
	flags.BoolVar(&r.messy, "messy", false, "text keys and five columns")
	flags.BoolVar(&r.flush, "flush", false, "flush the table first, so that the rows are in files")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) error {
	r.fleet = fleet.Fleet{Seed: r.Seed, Devices: r.devices}
	if r.shape = (fleet.Tidy{Fleet: r.fleet}); r.messy {
		r.shape = fleet.Messy{Fleet: r.fleet}
	}
	return cmp.Or(scenario.CheckDevices("devices", r.devices), scenario.CheckDevices("tablets", r.tablets),
		scenario.Within("callers", r.callers, 1, maxCallers), scenario.Within("keys", r.keys, 1, maxKeys),
		scenario.CheckSeconds("seconds", r.seconds), scenario.CheckSeconds("idle", r.idle),
		scenario.OneOf("api", r.api, scenario.NativeAPI, scenario.BigtableAPI))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	table := fmt.Sprintf("bench-gets-%d", r.Seed)
	native := api.NewNative(rig.Client.Table(table), r.shape.Columns())
	if r.rig, r.store = rig, native; r.api == scenario.BigtableAPI {
		dial, err := rig.BigtableDialer(ctx, table, r.shape.Columns())
		if err != nil {
			return nil, err
		}
		bigtable, err := dial.All(rig)
		if err != nil {
			return nil, err
		}
		defer bigtable.Close()
		r.store = bigtable
	}
	r.out = result{OK: true, Scenario: "gets", Seed: r.Seed, API: r.api, Callers: r.callers, Keys: r.keys}
	return &r.out, rig.WithTable(ctx, table, r.shape.Cuts(r.tablets), func(ctx context.Context) error {
		_, err := scenario.Fill(ctx, rig.Progress, "fill", load.NewWriters(r.fleet, r.shape, native), r.fleet, fleet.Epoch+fleet.Day)
		if err == nil && r.flush {
			err = rig.Client.Flush(ctx, table)
		}
		return cmp.Or(err, rig.AwaitQuiet(ctx, func(scenario.Backlog) {}))
	}, r.flatOut, r.alone)
}

// ask has callers ask for so many seconds, with a pause after each answer.
func (r *run) ask(ctx context.Context, name string, callers int, seconds float64, pause time.Duration) (load.Summary, error) {
	start, length := time.Now(), scenario.Duration(seconds)
	waits := make([]load.Waits, min(callers, fleet.Writers)) // With one, the callers would wait for its lock.
	gauge := func() (float64, string) { return time.Since(start).Seconds() / seconds, "" }
	err := progress.Show(r.rig.Progress, name, gauge, func() error {
		return parallel.Times(ctx, callers, callers, func(ctx context.Context, i int) error {
			ctx, cancel := context.WithTimeout(ctx, length+lateness)
			defer cancel()
			for q := newQuestion(r.fleet, r.shape, r.keys, i); ; {
				q.next()
				sent := time.Now()
				if err := cmp.Or(r.store.Get(ctx, q.keys, q), q.end()); err != nil {
					return err
				}
				if waits[i%len(waits)].Add(time.Since(sent)); time.Since(start) >= length {
					return nil
				}
				if pause > 0 {
					_ = backoff.Sleep(ctx, pause) // The next call sees if ctx has ended.
				}
			}
		})
	})
	var all load.Waits
	for i := range waits {
		all.Merge(&waits[i])
	}
	return all.Summary(), err
}

func (r *run) flatOut(ctx context.Context) error {
	start, nodes, own := time.Now(), r.rig.Nodes.Usage(), meter.Self().Usage()
	waits, err := r.ask(ctx, "gets", r.callers, r.seconds, 0)
	took, calls := report.Seconds(time.Since(start)), report.Figure(waits.Count)
	cpu := report.Figure(r.rig.Nodes.Usage().CPUSeconds - nodes.CPUSeconds)
	o := &r.out
	o.GetsPerS, o.CPUPerMillion, o.GetsPerCore = calls/took, cpu/calls*1e6, calls/cpu
	o.ServerCores, o.ClientCores = cpu/took, report.Figure(meter.Self().Usage().CPUSeconds-own.CPUSeconds)/took
	o.P50, o.P99 = report.Millis(waits.P50), report.Millis(waits.P99)
	return err
}

func (r *run) alone(ctx context.Context) error {
	waits, err := r.ask(ctx, "alone", 1, r.idle, lonePause)
	r.out.LoneP50, r.out.LoneP99 = report.Millis(waits.P50), report.Millis(waits.P99)
	return err
}

// result is the result of `tern bench gets`. docs/developing/workload.md defines each key.
type result struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	API      string `json:"api"`
	Callers  int    `json:"callers"`
	Keys     int    `json:"keys"`

	GetsPerS      report.Figure `json:"gets_per_s"`
	CPUPerMillion report.Figure `json:"cpu_s_per_million"`
	GetsPerCore   report.Figure `json:"gets_per_core_s"`
	ServerCores   report.Figure `json:"server_cores"`
	ClientCores   report.Figure `json:"client_cores"`
	P50           report.Figure `json:"get_p50_ms"`
	P99           report.Figure `json:"get_p99_ms"`
	LoneP50       report.Figure `json:"lone_get_p50_ms"`
	LoneP99       report.Figure `json:"lone_get_p99_ms"`
}

func (r *result) String() string {
	var p report.Page
	p.Title("Gets by the %s API, seed %d: every answer was right", r.API, r.Seed)
	p.Line("flat out", "%v a second from %d callers, with keys: %d each; p50 %v ms, p99 %v", r.GetsPerS, r.Callers, r.Keys, r.P50, r.P99)
	p.Line("CPU", "%v s per million, or %v a second per core; the nodes used %v cores, and the generator %v",
		r.CPUPerMillion, r.GetsPerCore, r.ServerCores, r.ClientCores)
	p.Line("alone", "p50 %v ms, p99 %v", r.LoneP50, r.LoneP99)
	return p.String()
}
