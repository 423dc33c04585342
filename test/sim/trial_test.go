package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/app/bench/chaos/traffic"
	"github.com/terntables/tern/internal/app/bench/chaos/verdict"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/master/detector/judge"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

var (
	trace       = flag.Bool("trace", false, "put every message, etcd call and disk call into the diary, and print it even if all is well")
	fingerprint = flag.Bool("fingerprint", false, "log a hash of what -trace would print")
)

// These are on the fake clock, and are the limits of `tern bench chaos`.
const (
	serviceLimit = time.Minute     // From the end of the faults until everything is served.
	repairLimit  = 2 * time.Minute // From then until `tern check` passes.
)

func TestMain(m *testing.M) {
	// Trials make much garbage and keep little, so the usual pace would have
	// them wait for the collector most of the time.
	debug.SetGCPercent(400)
	// A panic then says, beside each goroutine, which trial it belongs to.
	_ = os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",tracebacklabels=1")
	// Go 1.26's race detector crashes if two threads run timers of one bubble at once.
	// It goes by what orders two accesses, not by when they happen, so one thread will do.
	if racing() {
		runtime.GOMAXPROCS(1)
	}
	if world.Seeded() {
		_ = flag.Set("test.parallel", "1") // It runs one trial at a time.
	}
	os.Exit(m.Run())
}

func hurried() bool { return testing.Short() || racing() }

func racing() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// inParallel runs one of many subtests. They all count as begun, so -failfast needs help.
func inParallel(parent *testing.T, name string, test func(*testing.T)) {
	parent.Run(name, func(t *testing.T) {
		if t.Parallel(); parent.Failed() && flag.Lookup("test.failfast").Value.String() == "true" {
			t.SkipNow()
		}
		test(t)
	})
}

// setting is what a trial is run in.
type setting struct {
	clustertest.Options

	domain func(store string) string // If nil, each storage node has its own.

	seed    uint64
	latency time.Duration
	crowd   traffic.Crowd
	rate    int // Of ledger rows.
	tablets tern.Settings
	machine string // If it is "HOST:", every node's address has that host.

	gateways bool // Servers run their Bigtable gateways, and some of the traffic goes through those.
	surging  bool // Surges are among a schedule's faults.
	relayed  bool // Clients send every put that they can through a relay.

	bucket    *world.Bucket // For off-site copies. It may be nil.
	clusterID string
	restoring *registry.Restoring // Nil, or the point that the cluster is founded from.

	capacity int64 // Of each storage node. Zero is no limit.
	noSpare  bool  // Full storage nodes say that logs may take nothing of their reserves.
	// saveRecords, if not nil, is given each copy of the masters' records that a storage node would write to its disk.
	saveRecords func(node string, saved []byte) error
}

// calm is a cluster that does nothing to its tablets unless it is told to.
func calm() setting {
	seed, _ := someSeed()
	s := setting{
		Options: clustertest.Options{CacheBytes: 1 << 20, CollectEvery: time.Second},
		tablets: wire.DefaultSettings(), seed: seed, latency: 2 * time.Millisecond, rate: 100,
		crowd: traffic.Crowd{Slots: 4, Writers: 1, Scanners: 1, BatchRows: 8, Rest: 200 * time.Millisecond, Tablets: 2},
	}
	s.tablets.Automatic = false
	return s
}

// patient is calm for a test whose case is a node that pauses for seconds, and is not replaced. Its leases are the shortest that are waited out.
func patient() setting {
	s := calm()
	s.LeaseTTL = judge.DefaultLease + 1
	return s
}

// trial is a cluster, clients of it, and the record of what they were told.
type trial struct {
	*cluster
	setting
	traffic *traffic.Traffic
	admin   *tern.Client
	record  *history.History
}

// simulate runs a scenario on a new cluster that has its tables, and checks the record.
func simulate(t *testing.T, s setting, scenario func(*trial)) {
	t.Helper()
	var d diary
	var record history.History
	defer func() {
		for _, violation := range verdict.Check(&record) {
			t.Error(violation)
		}
		if t.Failed() || *trace {
			t.Logf("the diary:\n%v", &d)
			t.Logf("repeat with: %s", repetition(t))
		}
		if *fingerprint {
			t.Logf("fingerprint of %s: %x", t.Name(), seedFrom(&d))
		}
	}()
	pprof.Do(t.Context(), pprof.Labels("test", t.Name(), "seed", fmt.Sprint(s.seed)), func(context.Context) {
		world.Bubble(t, runtimeSeed(t, s), func(t *testing.T) {
			d.began, record.Began = time.Now(), time.Now()
			tr := &trial{cluster: startCluster(t, &d, s), setting: s, record: &record}
			tr.open()
			scenario(tr)
		})
	})
}

func (tr *trial) open() {
	if *trace || *fingerprint {
		tr.Intercept(func(s world.Step) world.Fate { tr.diary.add("  %v", s); return world.Proceed })
	}
	ctx := tr.within(serviceLimit)
	var err error
	tr.admin, err = tr.connect(ctx)
	tr.must(err)
	tr.must(tr.admin.SetSettings(ctx, &tr.tablets))
	tr.awaitServers()
	options := traffic.Options{Crowd: tr.crowd, Connect: tr.connect, Seed: tr.seed, Rate: tr.rate}
	if tr.gateways {
		options.Bigtable, options.DialOptions = tr.reachGateways()
	}
	tr.traffic, err = traffic.Open(ctx, options, tr.record)
	tr.must(err)
	if tr.gateways {
		tr.t.Cleanup(tr.traffic.Close) // A gRPC client dials for as long as it is open.
	}
}

func (tr *trial) must(err error) {
	tr.t.Helper()
	if err != nil {
		tr.diary.add("FAILED: %v", err)
		tr.t.Fatal(err)
	}
}

// within returns a context that ends after so long.
func (tr *trial) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(tr.ctx, limit)
	tr.t.Cleanup(cancel)
	return ctx
}

// eventually waits until check has no complaint.
func (tr *trial) eventually(limit time.Duration, check func(context.Context) error) {
	tr.t.Helper()
	ctx := tr.within(limit)
	var complaint error
	if backoff.Until(ctx, func() error {
		err := check(ctx)
		if ctx.Err() == nil || complaint == nil {
			complaint = err
		}
		return err
	}) != nil {
		tr.must(fmt.Errorf("after %v: %w", limit, complaint))
	}
}

// inBackground runs some tasks until stop is called, which waits for them.
func (tr *trial) inBackground(tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(tr.ctx)
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	stop = all(cancel, running.Wait)
	tr.t.Cleanup(stop)
	return stop
}

// underLoad sends traffic through some faults, which must have ended when they
// return, and requires that the cluster then heals by itself.
func (tr *trial) underLoad(faults func()) {
	stop := tr.inBackground(tr.traffic.Run)
	faults()
	tr.diary.add("THE FAULTS HAVE ENDED")
	defer tr.inBackground(tr.giveUpDisksOf(unluckyStore(tr, nil)))()
	tr.must(tr.traffic.AwaitService(tr.within(serviceLimit)))
	stop()
	tr.verify()
}

// verify requires that the cluster becomes sound, and reads all its data into the
// record. Then it does so again from cold, since a cache may hide a lost file, and
// a server that has forgotten to log a write may still remember it.
func (tr *trial) verify() {
	tr.must(tr.traffic.ReadBack(tr.ctx, false, serviceLimit))
	tr.awaitServers()
	tr.awaitRepair()
	tr.diary.add("ALL IS WELL; NOW EVERY NODE LOSES POWER")
	restore := tr.blackout(nil)
	time.Sleep(time.Millisecond)
	restore()
	tr.must(tr.traffic.ReadBack(tr.ctx, true, serviceLimit))
	tr.requireCover(tr.traffic.Contested)
	tr.requireCover(tr.traffic.Ledger)
}

// awaitServers waits until the master has heard from every server.
func (tr *trial) awaitServers() {
	tr.eventually(serviceLimit, func(ctx context.Context) error {
		status, err := tr.admin.Status(ctx)
		if err == nil && len(status.Servers) != len(tr.servers) {
			err = fmt.Errorf("the servers are %+v", status.Servers)
		}
		return err
	})
}

// awaitRepair waits until every tablet is served and every file has three sound copies.
func (tr *trial) awaitRepair() {
	tr.eventually(repairLimit, func(ctx context.Context) error {
		report, err := tr.admin.Check(ctx)
		if err == nil && len(report.Problems) > 0 {
			err = errors.New("check says: " + strings.Join(report.Problems, "\n"))
		}
		return err
	})
}

// requireCover requires that a table's tablets hold each key exactly once.
func (tr *trial) requireCover(table string) {
	tablets, err := tr.admin.Tablets(tr.within(serviceLimit), table)
	tr.must(err)
	var end []byte
	for i, tablet := range tablets {
		if !slices.Equal(tablet.Start, end) || (len(tablet.End) == 0) != (i == len(tablets)-1) {
			tr.must(fmt.Errorf("the tablets of %s have a gap or an overlap: %+v", table, tablets))
		}
		end = tablet.End
	}
}

// B105. It showed only with -race.
func TestBugTheRaceDetectorLeavesOutMostScenarios(t *testing.T) {
	for name, run := range map[string]func(t *testing.T, ran *bool){
		"on the stage": func(t *testing.T, ran *bool) { onStage(t, calm(), func(*stage) { *ran = true }) },
		"on clocks":    func(t *testing.T, ran *bool) { onClocks(t, calm(), func(*versions) { *ran = true }) },
	} {
		ran := false
		t.Run(name, func(t *testing.T) { run(t, &ran) })
		t.Cleanup(func() {
			if !ran {
				t.Errorf("a scenario %s was not run", name)
			}
		})
	}
}
