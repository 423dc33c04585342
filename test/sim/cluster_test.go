package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/store"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

// cluster is real nodes on make-believe machines.
type cluster struct {
	*world.World
	t        *testing.T
	ctx      context.Context // Ends with the world.
	diary    *diary
	registry *registry.Registry // Which no fault touches.
	pool     *rpc.Pool          // Of a host that no fault picks.

	masters, servers, stores []*node
	clients                  []*world.Host

	allRelayed bool          // See setting.relayed.
	farBucket  *world.Bucket // See setting.bucket.
	destroy    func()        // Ends every process for good.

	remembered sync.Map // From a storage node's name to the last timeline.Position that it has synced.

	burdens atomic.Int32 // While it is positive, calls take time: see callCost.
	starved atomic.Bool  // Other programs leave each server one core.
	madeWay atomic.Int64 // Counts the writes that were admitted as floods, or in the background.

	shrunk atomic.Int64 // Unless it is zero, the capacity of the storage nodes that start from now on.
}

// program is what a node runs.
type program func(context.Context, clustertest.Parts, *world.Process) error

func startCluster(t *testing.T, d *diary, s setting) *cluster {
	o := s.Options
	ctx, end := context.WithCancel(context.Background())
	c := &cluster{World: world.New(ctx, s.seed, s.latency), t: t, ctx: ctx, diary: d, allRelayed: s.relayed, farBucket: s.bucket}
	c.registry = registry.New(c.Store())
	if err := c.registry.FoundAs(ctx, cmp.Or(s.clusterID, "SIMULATED"), registry.Founding{Restoring: s.restoring}); err != nil {
		t.Fatal(err)
	}
	operator := c.NewHost("operator")
	c.pool = rpc.NewPool(operator.Start())
	c.destroy = func() {
		end()
		for _, h := range append(c.hosts(), operator) {
			h.Kill()
		}
	}
	t.Cleanup(func() {
		c.destroy()
		time.Sleep(time.Hour) // A goroutine that is left after this fails the test.
	})
	c.masters = c.addNodes(s.machine+"master", cmp.Or(o.Masters, 2), func(ctx context.Context, p clustertest.Parts, on *world.Process) error {
		p.Notes = on.Folder()
		return following(ctx, p, on.Etcd(), continuity.FollowerConfig{Tallies: true}, o.RunMaster)
	})
	c.stores = c.addNodes(s.machine+"store", cmp.Or(o.Stores, 3), func(ctx context.Context, p clustertest.Parts, on *world.Process) error {
		return c.runStore(ctx, p, on, s)
	})
	c.servers = c.addNodes(s.machine+"server", cmp.Or(o.Servers, 3), func(ctx context.Context, p clustertest.Parts, on *world.Process) error {
		p.Gate = admit.NewGate(clustertest.ServerCores, nil)
		core := make(chan bool, 1)
		p.Gate.Burden = func(flow admit.Flow, makesWay bool) {
			if makesWay && flow.Class == admit.Write {
				c.madeWay.Add(1)
			}
			if c.burdens.Load() > 0 && flow.Class != admit.Forward {
				time.Sleep(callCost)
			}
			if c.starved.Load() {
				core <- true
				time.Sleep(callCost)
				<-core
			}
		}
		if s.gateways {
			return following(ctx, p, on.Etcd(), continuity.FollowerConfig{}, withGateway(on, o.RunServer))
		}
		return following(ctx, p, on.Etcd(), continuity.FollowerConfig{}, o.RunServer)
	})
	return c
}

// following runs a role once the masters have a history that it can follow, as package node does.
// A node that is to stop, or to start again, is left to its supervisor.
func following(
	ctx context.Context, p clustertest.Parts, etcd kv.Store, c continuity.FollowerConfig, role func(context.Context, clustertest.Parts) error,
) (err error) {
	c.Name, c.Log = p.Name, p.Log
	c.Entered = func(id timeline.ID) { p.Pool.SetTimeline(uint64(id)) }
	follower := continuity.NewFollower(etcd, c)
	life, end := context.WithCancel(context.WithoutCancel(ctx)) // A server that is told to stop still has work to do.
	defer end()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_ = follower.Run(life)
		stop()
	}()
	if p.Registry, err = follower.Await(ctx); err != nil {
		p.Log.Warn("not starting", "why", err)
		return p.Listener.Close()
	}
	return role(ctx, p)
}

func (c *cluster) runStore(ctx context.Context, p clustertest.Parts, on *world.Process, s setting) error {
	folder := on.Folder()
	remembered, err := store.FollowerConfig(folder, func(string) string { return "" })
	if err != nil {
		return err
	}
	remember := remembered.Remember
	remembered.Remember = func(cluster string, seen timeline.Position) error {
		err := remember(cluster, seen)
		if err == nil {
			c.remembered.Store(p.Name, seen)
		}
		return err
	}
	etcd := on.Etcd()
	if s.noSpare {
		etcd = withoutSpare{etcd}
	}
	err = following(ctx, p, etcd, remembered, func(ctx context.Context, p clustertest.Parts) error {
		if s.saveRecords != nil {
			go p.Registry.SaveRecords(ctx, p.Name, p.Log, func(saved []byte) error { return s.saveRecords(p.Name, saved) })
		}
		domain := p.Name
		if s.domain != nil {
			domain = s.domain(p.Name)
		}
		return store.Run(ctx, store.Config{
			Name: p.Name, Domain: domain, Addr: p.Name, Listener: p.Listener, FS: folder, Registry: p.Registry, Pool: p.Pool, Log: p.Log,
			Clock: p.Clock, Capacity: cmp.Or(c.shrunk.Load(), s.capacity),
		})
	})
	if err != nil {
		p.Log.Warn("stopping, as a storage node may whose disk fails", "error", err)
	}
	return nil
}

func (c *cluster) addNodes(role string, count int, run program) (nodes []*node) {
	for i := range count {
		n := &node{Host: c.NewHost(fmt.Sprint(role, "-", i+1)), cluster: c, run: run}
		n.start()
		nodes = append(nodes, n)
	}
	return nodes
}

// connect returns a client on a host of its own.
func (c *cluster) connect(ctx context.Context) (*tern.Client, error) {
	h := c.NewHost(fmt.Sprint("client-", len(c.clients)+1))
	c.clients = append(c.clients, h)
	var seeds []string
	for _, n := range slices.Concat(c.masters, c.servers) {
		seeds = append(seeds, n.Name)
	}
	connected, err := tern.Connect(rpc.WithNetwork(ctx, h.Start()), seeds...)
	if err == nil && c.allRelayed {
		client.Public.Inner(connected).SetRelayWidth(1)
	}
	return connected, err
}

// connectRelaying is connect for a client whose writes to so many servers are wide.
func (c *cluster) connectRelaying(ctx context.Context, width int) (*tern.Client, error) {
	connected, err := c.connect(ctx)
	if err == nil && !c.allRelayed {
		client.Public.Inner(connected).SetRelayWidth(width)
	}
	return connected, err
}

// promptly returns a context and a client for a drop, as a gateway would make them.
func promptly(ctx context.Context, c *tern.Client, callerWaits func(context.Context) error) (context.Context, *tern.Client, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, client.Derive(c, client.Options{Prompt: &client.Prompt{GiveUp: cancel, CallerWaits: callerWaits}}), cancel
}

func (c *cluster) nodes() []*node { return slices.Concat(c.masters, c.servers, c.stores) }

func (c *cluster) hosts() []*world.Host {
	return slices.Concat(hostsOf(c.nodes()...), c.clients, []*world.Host{c.Etcd})
}

func hostsOf(nodes ...*node) (hosts []*world.Host) {
	for _, n := range nodes {
		hosts = append(hosts, n.Host)
	}
	return hosts
}

// named returns a node, or nil.
func (c *cluster) named(name string) *node {
	for _, n := range c.nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// sever cuts two sets of hosts off from each other.
func (c *cluster) sever(a, b []*world.Host) (heal func()) { return all(c.Cut(a, b), c.Cut(b, a)) }

// restartEtcd starts the masters' etcd from a folder, or with nil from its own, as package node does.
func (c *cluster) restartEtcd(folder *memkv.Store) {
	c.RestartEtcd(folder, func(records kv.Store) {
		_ = registry.New(records).Propose(c.ctx, timeline.Restart) // It fails if the folder is empty.
	})
}

// blackout cuts the power of every node.
func (c *cluster) blackout(luck *rand.Rand) (restore func()) {
	undo := []func(){func() { c.restartEtcd(nil) }}
	for _, n := range c.nodes() {
		undo = append(undo, n.powerOff(luck))
	}
	return all(undo...)
}

func all(steps ...func()) func() {
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

// node is a host, and a supervisor that keeps its program running unless some
// fault holds it down.
type node struct {
	*world.Host
	cluster *cluster
	run     program
	cpuTime atomic.Int64 // What it is told that it has used.

	mu      sync.Mutex
	holds   int
	sigterm context.CancelFunc
}

// start needs n.mu, unless the node is new.
func (n *node) start() {
	process := n.Start()
	listener, _ := process.Listen(n.Name)
	ctx, stop := context.WithCancel(n.cluster.ctx)
	n.sigterm = stop
	if bucket := n.cluster.farBucket; bucket != nil {
		ctx = s3.WithOpener(ctx, process.Opener(bucket))
	}
	go func() { <-process.Dead(); stop() }()
	parts := clustertest.Parts{
		Name: n.Name, Listener: listener, Pool: rpc.NewPool(process),
		Log: n.cluster.diary.logger(n.Name, process.Dead()), Abort: process.Dead(), Clock: n.Host,
		CPUTime: func() time.Duration { return time.Duration(n.cpuTime.Load()) },
	}
	go func() {
		err := n.run(ctx, parts, process)
		select {
		case <-process.Dead(): // The node may notice this before ctx does.
			return
		case <-ctx.Done():
			return
		default:
		}
		if err != nil {
			n.cluster.t.Errorf("%s has stopped by itself: %v", n.Name, err)
		}
		restart := n.kill()
		time.Sleep(time.Second)
		restart()
	}()
}

// hold ends the node's process in some way, and keeps it down.
func (n *node) hold(end func()) (restart func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.holds++
	end()
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.holds--; n.holds == 0 && n.cluster.ctx.Err() == nil {
			n.start()
		}
	})
}

func (n *node) kill() (restart func())      { return n.hold(n.Kill) }
func (n *node) terminate() (restart func()) { return n.hold(func() { n.sigterm() }) }

func (n *node) powerOff(luck *rand.Rand) (restore func()) {
	restart := n.hold(func() { restore = n.PowerOff(luck) })
	return all(restore, restart)
}

// freeze pauses the node, and its clocks too: it wakes believing in its lease.
func (n *node) freeze() (thaw func()) { return all(n.Delude(), n.Pause()) }

// diary is what the nodes logged and the test did, in one order.
type diary struct {
	mu    sync.Mutex
	began time.Time
	lines []string
}

func (d *diary) add(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines = append(d.lines, fmt.Sprintf("%9.4f %s", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...)))
}

func (d *diary) count(text string) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return strings.Count(d.String(), text)
}

func (d *diary) String() string { return strings.Join(d.lines, "\n") }

func (d *diary) logger(name string, dead <-chan struct{}) *slog.Logger {
	return slog.New(slog.NewTextHandler(page{d, name, dead}, nil))
}

// page is one process's way into the diary.
type page struct {
	diary *diary
	name  string
	dead  <-chan struct{}
}

func (p page) Write(line []byte) (int, error) {
	select {
	case <-p.dead:
	default:
		_, message, _ := strings.Cut(strings.TrimSpace(string(line)), " msg=")
		p.diary.add("%s: %s", p.name, message)
	}
	return len(line), nil
}

var oneFamily = []tern.Family{{Name: "f"}}
