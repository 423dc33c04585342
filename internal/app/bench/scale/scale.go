// Package scale is `tern bench scale`, which loads a cluster of many nodes and
// tablets, and kills some and then all of its nodes.
package scale

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/audit"
	"github.com/terntables/tern/internal/app/bench/disturb"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/rowtext"
)

const (
	// maxWriterClients is well beyond the connections that one process can have.
	maxWriterClients = 100_000
	// maxInFlight is seconds of batches at any rate.
	maxInFlight = 1000
	// headroom is the share of what a cluster takes flat out that it is then offered.
	headroom = 0.8
	// callsAtOnce bounds the calls that go to many devices or nodes.
	callsAtOnce = 32
	// fillRowsPerServer makes the batches of the fill, which is not measured, worth a call to each server.
	fillRowsPerServer = 100
	// stall is the longest that a request may take while no node fails.
	stall = time.Second
	// endless is the length of traffic that goes on until it is told to stop.
	endless = 24 * time.Hour
)

type options struct {
	scenario.Setup
	tablets, devices, watched int
	rate, seconds             float64
	batch, inFlight, clients  int
	writerClients, domains    int
	api, disturb              string
	stall, history            time.Duration
	trials, faults, silent    bool
	phases                    []scenario.Job
	phaseList                 string
	auditShare                float64
	needsOwn                  bool // Some flag applies only to a cluster of its own.
	team
}

// Command returns `tern bench scale`.
func Command(connect scenario.Connect) *cobra.Command {
	r := new(run)
	cmd := &cobra.Command{
		Use:   "scale",
		Short: "Load a cluster of many nodes and tablets, and kill some and then all of its nodes",
		Long: `Make a table of many tablets, and write to all of them while dashboards scan some
devices' last days. Under that load, start a crowd of clients, check the cluster, and
kill a server, the leading master, and many nodes at once. Then kill every node, time
a cold start, and check every acknowledged row. docs/developing/workload.md has the details.

It starts a cluster of its own, unless one is named by --cluster or TERN_CLUSTER. Then
it says what to kill, and waits for you to do so; and several load generators can share
the work, if each is given the same flags and --seed, and a --part of its own.`,
		Example: `  tern bench scale --servers 12 --stores 9 --tablets 24000 --rate 100000
  tern bench scale --faults=false --trials=false --rate 50000 --batch 100 --writer-clients 64
  tern bench scale --trials=false --rate 50000 --domains 3 --disturb zone-down
  tern bench scale --cluster big.json --tablets 1200000 --seed 1 --parts 16 --part 0 --json`,
	}
	flags := cmd.Flags()
	flags.IntVar(&r.Servers, "servers", 12, "table servers, in a cluster of its own")
	flags.IntVar(&r.Stores, "stores", 9, "storage nodes, in a cluster of its own")
	flags.IntVar(&r.domains, "domains", 10, "failure domains, in a cluster of its own")
	flags.IntVar(&r.tablets, "tablets", 24_000, "equal ranges that the table is cut into")
	flags.IntVar(&r.devices, "devices", 0, "devices in the fleet (default: 100 for every 3 tablets)")
	flags.IntVar(&r.watched, "watched", 0, "devices that have a day of history, and are scanned (default: 1 in 2,000)")
	flags.Float64Var(&r.rate, "rate", 2_000_000, "readings a second, if the cluster can take a quarter more flat out")
	flags.Float64Var(&r.seconds, "seconds", 60, "length of the steady phase")
	flags.IntVar(&r.batch, "batch", load.BatchRows, "readings in a batch")
	flags.IntVar(&r.inFlight, "in-flight", load.InFlight, "batches that each of the 16 writers may have unanswered")
	flags.IntVar(&r.writerClients, "writer-clients", 0, "spread the writing over `N` clients that share nothing (default: the dashboards' client writes)")
	flags.StringVar(&r.api, "api", scenario.NativeAPI, "native or bigtable; bigtable implies --faults=false")
	flags.StringVar(&r.disturb, "disturb", "", "what happens after a calm phase, in place of --faults: "+strings.Join(disturbances, ", "))
	flags.StringVar(&r.phaseList, "phases", "", "a `LIST` to go through, in place of the steady phase and --faults: "+phaseSyntax())
	flags.Float64Var(&r.auditShare, "audit", 1, "the share of the devices whose rows are all read back at the end")
	flags.DurationVar(&r.stall, "stall", hiccupLength, "how long --disturb stalls stops each server")
	flags.BoolVar(&r.silent, "silent", false, "the nodes that --disturb or --phases would kill stop answering, and their ports stay open")
	flags.Func("history", "give every tablet the files, with no rows in them, of this `AGE` of history, up to 318d", func(text string) (err error) {
		r.history, err = rowtext.ParseDuration(text)
		return err
	})
	flags.IntVar(&r.clients, "clients", 1000, "clients in the crowd")
	flags.BoolVar(&r.trials, "trials", true, "first find what the cluster can take flat out; if not, --rate is offered whatever it is")
	flags.BoolVar(&r.faults, "faults", true, "go on, after the steady phase, to the crowd, the kills and the check")
	flags.IntVar(&r.parts, "parts", 1, "load generators")
	flags.IntVar(&r.part, "part", 0, "which of them this is, from 0; that one prints what to kill, and the result")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(flags *pflag.FlagSet) error {
	if err := r.check(flags); err != nil || !flags.Changed("phases") {
		return err
	}
	return r.parsePhases()
}

func (o *options) check(flags *pflag.FlagSet) error {
	if o.devices == 0 {
		o.devices = o.tablets * 100 / 3
	}
	if o.watched == 0 {
		o.watched = max(o.devices/2000, 1)
	}
	switch {
	case o.parts > 1 && !flags.Changed("seed"):
		return errors.New("--parts needs a --seed, the same for all")
	case o.parts < 1 || o.parts > fleet.Writers && o.parts%fleet.Writers != 0 || o.part < 0 || o.part >= o.parts:
		return fmt.Errorf("--parts must be from 1 to %d or a multiple of that, and --part below it", fleet.Writers)
	case o.tablets > o.devices || o.watched < 1 || o.watched > o.devices/2:
		return errors.New("every tablet needs a device, and at most half of the devices can be --watched")
	case o.batch < 1 || o.clients < 1:
		return errors.New("--batch and --clients must be at least 1")
	case o.inFlight < 1 || o.inFlight > maxInFlight:
		return scenario.Within("in-flight", o.inFlight, 1, maxInFlight)
	}
	if err := o.checkVariants(flags); err != nil {
		return err
	}
	o.Masters, o.PerNode = 3, map[string]local.NodeOptions{}
	for i := range o.Stores {
		node := local.NodeOptions{Args: []string{"--domain", domainName(i % o.domains)}}
		if o.history > 0 {
			node.Under = []string{"bench"} // See WithPast.
		}
		o.PerNode["store-"+strconv.Itoa(i+1)] = node
	}
	return cmp.Or(scenario.CheckDevices("devices", o.devices), scenario.CheckDevices("tablets", o.tablets),
		scenario.CheckRate("rate", o.rate), scenario.CheckSeconds("seconds", o.seconds), scenario.Within("audit", o.auditShare, 0.001, 1))
}

// checkVariants also turns off the kills that the other flags leave no room for.
func (o *options) checkVariants(flags *pflag.FlagSet) error {
	o.needsOwn = o.disturb != "" && o.disturb != outages || flags.Changed("domains") || o.history > 0
	noFaults := o.disturb != "" || o.api == scenario.BigtableAPI || o.history > 0 || o.phaseList != ""
	switch {
	case o.phaseList != "" && (o.disturb != "" || o.history > 0 || o.api != scenario.NativeAPI):
		return errors.New("--phases cannot go with --disturb, --history or --api bigtable")
	case flags.Changed("history") && (o.history <= 0 || o.history > retention || o.disturb != "" || flags.Changed("bucket")):
		return errors.New("--history must be above 0 and at most 318d, and cannot go with --disturb or --bucket")
	case o.disturb != "" && !slices.Contains(disturbances, o.disturb):
		return scenario.OneOf("disturb", o.disturb, disturbances...)
	case noFaults && o.faults && flags.Changed("faults"):
		return errors.New("--faults cannot go with --disturb, --phases, --history or --api bigtable")
	case o.silent && o.phaseList == "" && !slices.Contains(deaths, o.disturb):
		return fmt.Errorf("--silent goes with --phases or --disturb %s", strings.Join(deaths, ", "))
	case flags.Changed("stall") && (o.disturb != stalls || o.stall < time.Millisecond || o.stall > longestStall):
		return fmt.Errorf("--stall goes with --disturb %s, and must be from 1ms to %v", stalls, longestStall)
	case o.disturb == moves && o.Servers == 1:
		return errors.New("--disturb moves needs at least 2 --servers")
	case (slices.Contains(deaths, o.disturb) || o.disturb == outages) && (o.api != scenario.NativeAPI || o.Servers == 1):
		return fmt.Errorf("--disturb %s needs --api native, and at least 2 --servers", o.disturb)
	case o.parts > 1 && o.writerClients > 0 && o.writerClients < max(fleet.Writers, o.parts):
		return fmt.Errorf("--writer-clients counts those of all --parts, and must then be at least %d", max(fleet.Writers, o.parts))
	case o.domains < registry.Copies:
		return fmt.Errorf("--domains must be at least %d, one for each copy", registry.Copies)
	}
	o.faults = o.faults && !noFaults
	return cmp.Or(scenario.OneOf("api", o.api, scenario.NativeAPI, scenario.BigtableAPI), scenario.Within("writer-clients", o.writerClients, 0, maxWriterClients))
}

func domainName(i int) string { return "rack-" + strconv.Itoa(i+1) }

// run is one generator's part in one run of the scale scenario.
type run struct {
	options
	rig  *scenario.Rig
	name string // Of the table.

	audit.Table                  // Its Until holds for the readings of all the generators.
	crews         []disturb.Crew // Just one, unless --disturb kills a server: the second has its devices.
	retired       int64          // The readings that an earlier crew wrote.
	writing       []*tern.Client // The native ones of --writer-clients.
	opening       sync.Mutex     // Guards writing while they connect.
	formerLookUps int64          // Of those that have been closed.
	closers       []func()       // Of the other clients that connect made.
	killed        []string       // The nodes, so far.
	crowd         []*tern.Client
	witness       witness // The store of the writers and the dashboards.
	recorder      recorder
	announced     int // Phases, so far.
	surges        []surge

	result result
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	if rig.Manifest == nil || rig.Own != nil && r.parts > 1 {
		return nil, errors.New("name the cluster by its cluster.json, with --cluster")
	}
	if r.needsOwn && rig.Own == nil {
		return nil, errors.New("--domains, --history, and any --disturb but outages, need a cluster of the benchmark's own: name none")
	}
	losesZone := r.disturb == outages || strings.Contains(r.phaseList, zonePhase)
	if losesZone && rig.Own == nil && slices.ContainsFunc(rig.Manifest.Nodes, func(n local.Node) bool { return n.Domain == "" }) {
		return nil, errors.New(`the loss of a zone needs each node's "domain" in the cluster.json, as bench/spread writes it`)
	}
	defer func() {
		r.closeWriters()
		for _, closer := range r.closers {
			closer()
		}
	}()
	r.rig, r.name, r.Fleet = rig, fmt.Sprintf("bench-scale-%d", r.Seed), fleet.Fleet{Seed: r.Seed, Devices: r.devices}
	r.Rows, r.table = rig.Client.Table(r.name), rig.Client.Table(r.name+"-team")
	r.Shape, r.result = fleet.Tidy{Fleet: r.Fleet}, newResult(&r.options)
	r.result.ServerCPUs, r.result.ClientCPUs = rig.ServerCPUs, rig.ClientCPUs
	r.result.Servers, r.result.Stores = len(rig.Manifest.WithRole(local.Server)), len(rig.Manifest.WithRole(local.Store))
	r.say = rig.Say
	var beating sync.WaitGroup
	defer beating.Wait()
	alive, stop := context.WithCancel(ctx)
	defer stop()
	beating.Go(func() { r.beat(alive) })
	steps := []scenario.Job{r.create, r.fill}
	if r.hasNewClients() {
		steps = append(steps, r.connect)
	}
	if r.trials {
		steps = append(steps, r.try)
	}
	if r.phases == nil {
		steps = append(steps, r.measure)
	} else if r.hasNewClients() {
		steps = append(steps, r.warm)
	}
	if steps = append(steps, r.phases...); r.faults {
		steps = append(steps, r.gatherCrowd, r.killServer, r.killMaster, r.inspect, r.killMany, r.coldStart)
	} else if r.disturb == outages {
		steps = append(steps, r.loseMachine, r.stayDown(machinePhase), r.loseZone, r.stayDown(zonePhase), r.coldStart)
	} else if r.history > 0 {
		steps = append(steps, r.awaitCollection)
	}
	if err := scenario.InTurn(ctx, append(steps, r.verify)...); err != nil {
		if soFar, _ := json.Marshal(&r.result); r.leads() && len(r.result.Phases) > 0 { // A run on many machines is too dear to lose.
			rig.Say("the result so far:\n%s", soFar)
		}
		r.resign(ctx, err)
		return nil, err
	}
	r.leave(ctx)
	return &r.result, nil
}

func (o *options) hasNewClients() bool { return o.writerClients > 0 || o.api != scenario.NativeAPI }

// picker returns a new source of devices to scan.
func (r *run) picker() func() fleet.Device { return fleet.NewZipf(r.Fleet).Top(r.watched).Next }

// timed has the leader do a job while the others wait.
func (r *run) timed(ctx context.Context, what string, seconds *report.Figure, job func() error) error {
	if began := time.Now(); r.leads() {
		if err := job(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		*seconds = report.Seconds(time.Since(began))
		r.rig.Say("%s took %v s", what, *seconds)
	}
	_, err := meet(ctx, &r.team, true)
	return err
}

func (r *run) create(ctx context.Context) error {
	if r.leads() {
		if err := r.rig.CreateTable(ctx, r.name+"-team"); err != nil {
			return err
		}
	}
	return r.timed(ctx, "creating the table", &r.result.CreateS, func() error {
		if r.history > 0 {
			return r.createWithHistory(ctx)
		}
		return r.rig.CreateTable(ctx, r.name, r.Shape.Cuts(r.tablets)...)
	})
}

// fill gives the watched devices their first day, and then every device a reading.
// It flushes those, so that every tablet has a file.
func (r *run) fill(ctx context.Context) error {
	store, zipf, watched := r.native(r.rig.Client), fleet.NewZipf(r.Fleet).Top(r.watched), map[int]bool{}
	r.witness.Store = store
	for rank := range r.watched {
		watched[zipf.Ranked(rank).ID] = true
	}
	r.First = func(d fleet.Device) int64 {
		if watched[d.ID] {
			return 0
		}
		return d.ReadingsBefore(fleet.Epoch + fleet.Day)
	}
	from, to := r.share(r.watched)
	err := parallel.Times(ctx, callsAtOnce, to-from, func(ctx context.Context, i int) error {
		batch, row := store.NewBatch(), fleet.NewRow(r.Shape)
		for n := range int64(fleet.DayRows) {
			r.Shape.Fill(row, zipf.Ranked(from+i), n)
			batch.Add(row)
		}
		return batch.Send(ctx)
	})
	if err != nil {
		return fmt.Errorf("writing the first day: %w", err)
	}
	r.rig.Say("the watched devices have a day each")
	writers := load.NewWritersOf(r.Fleet, r.Shape, &r.witness, r.writes, fleet.Epoch+fleet.Day)
	writers.Batch, writers.TimeReadings, r.Until = max(r.batch, fillRowsPerServer*r.result.Servers), true, fleet.Epoch+fleet.Day+fleet.Cycle
	r.crews = []disturb.Crew{{Dashboards: load.Dashboards{Store: &r.witness, Writers: writers, Pick: zipf.Next}, ScanShare: 1}}
	if r.phases != nil {
		writers.OnFailure, r.crews[0].OnFailure = r.recorder.failedBatch, r.recorder.failedScan
	}
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	writers.Batch, writers.InFlight = r.batch, r.inFlight
	return r.timed(ctx, "flushing every tablet", &r.result.FlushS, func() error { return r.rig.Client.Flush(ctx, r.name) })
}

// catchUp brings all generators to the same time.
func (r *run) catchUp(ctx context.Context) error {
	_, latest := r.times()
	times, err := meet(ctx, &r.team, max(latest, r.Until))
	if err != nil {
		return err
	}
	r.Until = slices.Max(times)
	if err := r.fillUntil(ctx, r.Until); err != nil {
		return err
	}
	_, err = meet(ctx, &r.team, true)
	return err
}

// try lowers the rate to what the cluster is found to take with room to spare.
func (r *run) try(ctx context.Context) (err error) {
	var most *phaseResult
	writers := r.crews[0].Writers
	for _, writers.Batch = range slices.Compact([]int{load.BatchRows, r.batch}) {
		if most, err = r.under(ctx, fmt.Sprintf("flat out, batches of %d", writers.Batch), 0, scenario.Wait(scenario.Duration(r.seconds/4))); err != nil {
			return err
		}
	}
	r.rate = min(r.rate, headroom*float64(most.ReadingsPerS))
	return nil
}

// measure is the steady phase.
func (r *run) measure(ctx context.Context) error {
	if r.disturb != "" && r.disturb != outages {
		return r.measureDisturbed(ctx)
	}
	if r.hasNewClients() {
		if err := r.warm(ctx); err != nil {
			return err
		}
	}
	return r.hold(ctx, "steady", scenario.Wait(scenario.Duration(r.seconds)))
}

// warm lets the clients make their connections, and look up the last tablets.
func (r *run) warm(ctx context.Context) error {
	_, err := r.under(ctx, "warm", r.rate, scenario.Wait(scenario.Duration(r.seconds/4)))
	return err
}

// hold holds the rate during a job, and makes that phase's figures the result's own.
func (r *run) hold(ctx context.Context, name string, job scenario.Job) error {
	steady, err := r.under(ctx, name, r.rate, job)
	if err == nil {
		r.result.AskedPerS, r.result.phaseResult = report.Figure(r.rate), *steady
	}
	return err
}

// inspect runs a check, and waits for the new leader to make a round of collection.
func (r *run) inspect(ctx context.Context) error {
	_, err := r.under(ctx, "check", r.rate, func(ctx context.Context) error {
		began := time.Now()
		found, err := r.rig.Client.Check(ctx)
		if err != nil {
			return err
		}
		r.result.CheckS, r.result.Check = report.Seconds(time.Since(began)), found
		r.rig.Say("the check took %v s: %+v", r.result.CheckS, *found)
		return r.awaitCollection(ctx)
	})
	return err
}

// leave drops the tables from a cluster that was given, once the others have had time to finish.
func (r *run) leave(ctx context.Context) {
	if !r.leads() {
		return
	}
	err := r.rig.Tidy(ctx, "dropping the tables", func(ctx context.Context) error {
		return errors.Join(r.rig.Client.DropTable(ctx, r.name), backoff.Sleep(ctx, 10*r.pause()), r.rig.Client.DropTable(ctx, r.name+"-team"))
	})
	if err != nil {
		r.rig.Say("%v", err) // The figures stand.
	}
}
