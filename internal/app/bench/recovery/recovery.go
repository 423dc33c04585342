// Package recovery is `tern bench recovery`, which kills a server that has many
// tablets and a long log, and times their return.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	killFault  = "kill"
	pauseFault = "pause"

	// ownVictim is the victim in a cluster that the scenario starts.
	ownVictim = "server-1"
	// settingsDelay is how long servers take to follow new settings.
	settingsDelay = time.Second
	// calmTime is how long the bystanders are measured before the fault.
	calmTime = 3 * time.Second

	// A victim that somebody else kills is asked this often whether it lives.
	pulseEvery   = 20 * time.Millisecond
	pulseTimeout = 3 * time.Second
	// touchEvery is well within the minute after which an idle tablet is flushed.
	touchEvery = 15 * time.Second
	// callsAtOnce bounds the calls that go to all the victim's tablets.
	callsAtOnce = 32
)

// run is one run of the scenario.
type run struct {
	scenario.Setup
	tablets, valueBytes int
	logBytes            string
	rate                int64
	fault, victim       string
	defaultLimits       bool
	survivorCores       int

	rig        *scenario.Rig
	table      *victimTable
	bystanders *bystanders
	victimAddr string
	survivors  []string
	result     result
}

// Command returns `tern bench recovery`.
func Command(connect scenario.Connect) *cobra.Command {
	r := new(run)
	cmd := &cobra.Command{
		Use:   "recovery",
		Short: "Kill a server that has many tablets and a long log, and time their return",
		Long: `Give one server many tablets and a long unflushed log, and kill it while the
others take traffic. Time how long it is until every tablet has answered a read
rightly, and then check every acknowledged row. docs/developing/workload.md has the details.

It starts a cluster of its own, unless one is named by --cluster, --masters or
TERN_CLUSTER. Then it loads the server named by --victim, says that it is ready,
and waits for you to kill that. At full size the victim needs 40 GB of memory.`,
		Example: `  tern bench recovery --tablets 200 --log-bytes 200MB
  tern bench recovery --log-bytes 2GB --default-limits --fault pause --json
  tern bench recovery --value-bytes 1000 --masters 10.0.0.1:7001 --victim server-1`,
	}
	flags := cmd.Flags()
	flags.IntVar(&r.tablets, "tablets", 2000, "tablets of the victim")
	flags.StringVar(&r.logBytes, "log-bytes", "20GB", "keys and values to write to the victim; with --value-bytes, its log as stored")
	flags.IntVar(&r.valueBytes, "value-bytes", 0, "write values of this size that do not compress (default: a fleet's readings)")
	flags.Int64Var(&r.rate, "rate", 100_000, fmt.Sprintf("readings a second for the other servers, with a day scan for every %d", fleet.WritesPerScan))
	flags.StringVar(&r.fault, "fault", killFault, "kill (SIGKILL) or pause (SIGSTOP)")
	flags.BoolVar(&r.defaultLimits, "default-limits", false, "leave the victim's limits on buffers and log alone, so that it flushes as usual")
	flags.IntVar(&r.Servers, "servers", 5, "table servers, the victim included")
	flags.IntVar(&r.survivorCores, "survivor-cores", 0, "give each survivor this many of --server-cpus for its own (default: all share them)")
	flags.StringVar(&r.victim, "victim", "", "in a cluster that is already running, the server that you will kill")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) error {
	const maxLogBytes, maxValueBytes, maxTablets = 1 << 44, 1 << 14, 1 << 20
	size, err := humanize.ParseBytes(r.logBytes)
	if err != nil || size < 1 || size > maxLogBytes {
		return fmt.Errorf("--log-bytes must be a size such as 500MB or 20GB, not %q", r.logBytes)
	}
	if r.Servers < 2 {
		return errors.New("--servers must be at least 2, so that one survives")
	}
	err = cmp.Or(scenario.Within("tablets", r.tablets, 1, maxTablets), scenario.Within("value-bytes", r.valueBytes, 0, maxValueBytes),
		scenario.CheckRate("rate", float64(r.rate)), scenario.OneOf("fault", r.fault, killFault, pauseFault))
	if err != nil {
		return err
	}
	r.table = newVictimTable(r.Seed, r.tablets, int64(size), r.valueBytes)
	return r.layOut(r.table.bufferBytes())
}

// layOut says how the nodes of the scenario's own cluster differ from each other.
func (r *run) layOut(bufferBytes int64) error {
	r.PerNode = map[string]local.NodeOptions{}
	var victim local.NodeOptions
	if limit := strconv.FormatInt(bufferBytes, 10); !r.defaultLimits {
		victim.Args = []string{"--buffer-bytes", limit, "--log-bytes", strconv.FormatInt(2*bufferBytes, 10)}
		victim.Env = []string{"GOGC=20"} // Its heap only grows, and must not double.
	}
	if r.survivorCores > 0 {
		cores, err := local.ParseCPUs(r.ServerCPUs)
		if err != nil || len(cores) <= (r.Servers-1)*r.survivorCores {
			return errors.New("--survivor-cores needs --server-cpus, with some left over for the master and the storage nodes")
		}
		victim.CPUs = r.ServerCPUs // The survivors are all but idle while it lives.
		for i := 2; i <= r.Servers; i++ {
			r.PerNode["server-"+strconv.Itoa(i)] = local.NodeOptions{CPUs: meter.FormatCores(cores[:r.survivorCores])}
			cores = cores[r.survivorCores:]
		}
		for _, name := range []string{"master-1", "store-1", "store-2", "store-3"} {
			r.PerNode[name] = local.NodeOptions{CPUs: meter.FormatCores(cores)}
		}
	}
	r.PerNode[ownVictim] = victim
	return nil
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	r.rig, r.result = rig, result{Scenario: "recovery", Seed: r.Seed, Tablets: r.tablets, ValueBytes: r.valueBytes, Fault: r.fault}
	if err := r.findServers(ctx); err != nil {
		return nil, err
	}
	return &r.result, rig.WithSettings(ctx, func(tern.Settings) error {
		return scenario.InTurn(ctx, rig.PinTablets, scenario.Wait(settingsDelay), r.withTables)
	})
}

func (r *run) tableName() string { return fmt.Sprintf("bench-recovery-%d", r.Seed) }

func (r *run) withTables(ctx context.Context) error {
	name, others := r.tableName(), r.tableName()+"-bystanders"
	r.table.Rows = r.rig.Client.Table(name)
	r.bystanders = newBystanders(r.Seed, r.rate, r.rig.Client.Table(others))
	place := func(ctx context.Context) error {
		return errors.Join(r.place(ctx, name, []string{r.victim}), r.place(ctx, others, r.survivors))
	}
	return r.rig.WithTable(ctx, others, r.bystanders.shape.Cuts(bystanderTablets*len(r.survivors)), func(ctx context.Context) error {
		return r.rig.WithTable(ctx, name, r.table.Shape.Cuts(r.tablets), place, r.bystanders.fill, r.load, r.fail, r.verify)
	})
}

func (r *run) findServers(ctx context.Context) error {
	if (r.rig.Own == nil) != (r.victim != "") {
		return errors.New("--victim is for a cluster that is already running, and such a cluster needs it")
	}
	if r.rig.Own != nil {
		r.victim = ownVictim
	} else {
		r.result.Fault = "outside"
	}
	status, err := r.rig.Client.Status(ctx)
	if err != nil {
		return err
	}
	for _, s := range status.Servers {
		if s.Name == r.victim {
			r.victimAddr = s.Addr
		} else {
			r.survivors = append(r.survivors, s.Name)
		}
	}
	if r.result.Survivors = len(r.survivors); r.victimAddr == "" || len(r.survivors) == 0 {
		return fmt.Errorf("--victim must be one of two or more running servers, and there are %q", r.survivors)
	}
	return nil
}

// place deals a table's tablets out to some servers.
func (r *run) place(ctx context.Context, table string, servers []string) error {
	tablets, err := r.rig.Client.Tablets(ctx, table)
	if err != nil {
		return err
	}
	return parallel.Times(ctx, callsAtOnce, len(tablets), func(ctx context.Context, i int) error {
		if to := servers[i%len(servers)]; tablets[i].Server != to {
			return r.rig.Client.Move(ctx, table, append(tablets[i].Start, 0), to)
		}
		return nil
	})
}

func (r *run) load(ctx context.Context) error {
	if err := r.table.write(ctx, r.rig.Progress); err != nil {
		return err
	}
	written := r.table.writers.Acknowledged()
	r.result.Rows, r.result.IngestedBytes = written.Readings, written.Bytes
	return nil
}

// fail takes the victim from its last moments to the return of its tablets.
func (r *run) fail(ctx context.Context) error {
	over := make(chan struct{})
	var died, back time.Time
	traffic := func(ctx context.Context) error { return r.bystanders.run(ctx, over) }
	err := scenario.Together(ctx, traffic, func(ctx context.Context) (err error) {
		defer close(over)
		if err := r.lastLook(ctx); err != nil {
			return err
		}
		before := r.survivorsUsage()
		if died, err = r.strike(ctx); err != nil {
			return err
		}
		if err := r.table.probe(ctx, died, &r.result); err != nil {
			return err
		}
		back = time.Now()
		r.result.noteSurvivors(before, r.survivorsUsage(), len(r.ServerFlags) == 0)
		return r.confirmMoved(ctx)
	})
	if err != nil {
		return err
	}
	r.bystanders.sumUp(died, back, &r.result)
	return nil
}

// lastLook notes what the victim has, once its report is sure to be up to date.
func (r *run) lastLook(ctx context.Context) error {
	if err := backoff.Sleep(ctx, calmTime); err != nil {
		return err
	}
	status, err := r.rig.Client.Status(ctx)
	if err != nil {
		return err
	}
	for _, s := range status.Servers {
		if s.Name == r.victim {
			r.result.noteVictim(s.Load)
		}
	}
	return nil
}

// strike returns the moment of the fault.
func (r *run) strike(ctx context.Context) (time.Time, error) {
	if r.rig.Own == nil {
		return r.awaitDeath(ctx)
	}
	signal := map[string]syscall.Signal{killFault: syscall.SIGKILL, pauseFault: syscall.SIGSTOP}[r.fault]
	r.rig.Say("%s %s", r.fault, r.victim)
	struck := time.Now()
	if err := r.rig.Own.Signal(r.victim, signal); err != nil {
		return struck, err
	}
	// A signal takes a moment, in which the victim could still answer a probe.
	_, err := r.lastPulse(ctx, 10*pulseEvery)
	return struck, err
}

// awaitDeath waits for somebody else to kill the victim.
func (r *run) awaitDeath(ctx context.Context) (time.Time, error) {
	touching, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for r.table.touch(touching); backoff.Sleep(touching, touchEvery) == nil; {
			r.table.touch(touching)
		}
	}()
	r.rig.Say("ready: kill %s now", r.victim)
	return r.lastPulse(ctx, pulseTimeout)
}

// lastPulse waits until the victim fails to answer, and returns when it was last
// asked with success. It died after that, so the time errs on the long side.
func (r *run) lastPulse(ctx context.Context, timeout time.Duration) (time.Time, error) {
	pool := rpc.NewPool(secure.Credentials(r.rig.Credentials).Over(rpc.TCP{}))
	defer pool.Close()
	for alive := time.Now(); ; _ = backoff.Sleep(ctx, pulseEvery) {
		asked := time.Now()
		call, cancel := context.WithTimeout(ctx, timeout)
		_, err := wire.GetDirectory.Call(call, pool, r.victimAddr, &rpc.None{})
		if cancel(); err != nil {
			return alive, ctx.Err()
		}
		alive = asked
	}
}

// confirmMoved guards against a victim that only stalled, and answered the probes itself.
func (r *run) confirmMoved(ctx context.Context) error {
	tablets, err := r.rig.Client.Tablets(ctx, r.tableName())
	for _, t := range tablets {
		if t.Server == r.victim {
			return fmt.Errorf("%s still has tablets: it was only slow, or it was started again too soon", r.victim)
		}
	}
	return err
}

// survivorsUsage is empty unless the scenario started them.
func (r *run) survivorsUsage() (usage []meter.Usage) {
	if r.rig.Own != nil {
		for _, node := range r.rig.Own.WithRole(local.Server) {
			if node.Name != r.victim {
				usage = append(usage, meter.Processes{node.PID}.Usage())
			}
		}
	}
	return usage
}

func (r *run) verify(ctx context.Context) (err error) {
	r.rig.Say("all tablets serve after %v s", r.result.AllServingS)
	if r.result.Lost, err = r.table.verify(ctx, r.rig.Progress); err == nil && r.result.Lost > 0 {
		err = fmt.Errorf("%d of %d acknowledged rows are lost", r.result.Lost, r.result.Rows)
	}
	r.result.OK = err == nil
	return err
}
