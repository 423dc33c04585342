// Package clustertest runs a whole cluster inside a test: the real masters,
// servers and storage nodes, on loopback, with etcd and the disks in memory.
// Package sim runs the same nodes on simulated machines, for tests of faults.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/master"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/tabletserver"
)

// Options describes a cluster. Zero values mean one master, three servers and
// three storage nodes, with the usual settings.
type Options struct {
	Masters, Servers, Stores int

	BufferBytes, LogBytes, CacheBytes int64
	PackBytes                         int64
	CollectEvery, LostAfter           time.Duration
	BucketHold                        time.Duration
	SiftFrom                          int
	LeaseTTL                          time.Duration // Of the masters and servers.

	Network rpc.Network // Nil is TCP on loopback.

	Clock clock.Machine // Of the masters and servers. May be nil.
	// ServerClock, if not nil, is called for each server that is started, and replaces Clock there.
	ServerClock func() clock.Machine

	// AfterTxn, if not nil, is called when etcd has applied a transaction, and before its caller learns so.
	AfterTxn func(ctx context.Context, ops []kv.Op)
}

type hookedKV struct {
	kv.Store
	afterTxn func(context.Context, []kv.Op)
}

func (s hookedKV) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	revision, err := s.Store.Txn(ctx, conditions, ops...)
	if revision != 0 {
		s.afterTxn(ctx, ops)
	}
	return revision, err
}

// Cluster is stopped when its test ends. Its methods are for one goroutine at a time.
type Cluster struct {
	Network  rpc.Network
	Etcd     *memkv.Store
	Registry *registry.Registry
	Stores   *storetest.Cluster
	Masters  []*Node
	Servers  []*Node

	t       testing.TB
	options Options
	diary   diary
}

// Node is a master or a server.
type Node struct {
	Name, Addr string

	stop, abort func()
	ended       chan struct{}
}

// Start returns once every node is running, and the leading master has heard from every server.
func Start(t testing.TB, o Options) *Cluster {
	etcd := memkv.New()
	c := &Cluster{Network: cmp.Or[rpc.Network](o.Network, rpc.TCP{}), Etcd: etcd, Registry: registry.New(etcd), t: t, options: o}
	if o.AfterTxn != nil {
		c.Registry = registry.New(hookedKV{etcd, o.AfterTxn})
	}
	c.Stores = storetest.Start(t, c.Registry, c.Network, cmp.Or(o.Stores, 3))
	t.Cleanup(func() {
		for _, n := range slices.Concat(c.Masters, c.Servers) {
			n.Kill()
		}
	})
	for range cmp.Or(o.Masters, 1) {
		c.StartMaster()
	}
	for range cmp.Or(o.Servers, 3) {
		c.StartServer()
	}
	c.awaitServers()
	return c
}

// awaitServers keeps a test's first table from being dealt to only some of them.
func (c *Cluster) awaitServers() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	testkit.Check(c.t, backoff.Until(ctx, func() error {
		for _, addr := range c.Seeds() {
			if status, err := wire.GetStatus.Call(ctx, c.Stores.Pool, addr, &rpc.None{}); err == nil && len(status.Servers) == len(c.Servers) {
				return nil
			}
		}
		return errors.New("no master has heard from all the servers")
	}))
}

// Seeds returns the addresses of the masters.
func (c *Cluster) Seeds() (addrs []string) {
	for _, n := range c.Masters {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// StartMaster adds a master.
func (c *Cluster) StartMaster() *Node {
	n := c.start(fmt.Sprintf("master-%d", len(c.Masters)+1), c.options.Clock, c.options.RunMaster)
	n.abort = n.stop // A master has nothing to hand over.
	c.Masters = append(c.Masters, n)
	return n
}

// StartServer adds a server.
func (c *Cluster) StartServer() *Node {
	machine := c.options.Clock
	if c.options.ServerClock != nil {
		machine = c.options.ServerClock()
	}
	n := c.start(fmt.Sprintf("server-%d", len(c.Servers)+1), machine, c.options.RunServer)
	c.Servers = append(c.Servers, n)
	return n
}

// KillServer crashes a server.
func (c *Cluster) KillServer(i int) { c.Servers[i].Kill() }

// Kill ends the node as a crash would. It does nothing to one that has ended.
func (n *Node) Kill() { n.abort(); <-n.ended }

// Stop ends the node as SIGTERM would.
func (n *Node) Stop() { n.stop(); <-n.ended }

// Parts is what a node is given: its name, and its ways to the world.
type Parts struct {
	Name     string
	Listener net.Listener
	Pool     *rpc.Pool
	Registry *registry.Registry
	Log      *slog.Logger
	Abort    <-chan struct{}
	Ready    func()
	Clock    clock.Machine // May be nil.
	Notes    disk.FS       // A master's. May be nil.

	CPUTime func() time.Duration // The same.

	// These are for a server that has a gateway: see tabletserver.Config.
	Gate         *admit.Gate // Nil gives the server one of its own.
	GatewayLease *tabletserver.GatewayLease
	HandedOver   func()
}

// RunMaster runs a master until ctx ends.
func (o Options) RunMaster(ctx context.Context, p Parts) error {
	defer func() { _ = p.Listener.Close() }()
	return master.Run(ctx, master.Config{
		Serve: func(ctx context.Context, calls *rpc.Server) { calls.Serve(ctx, p.Listener) },
		Name:  p.Name, Addr: p.Listener.Addr().String(), Registry: p.Registry, Pool: p.Pool, Notes: p.Notes, LeaseTTL: o.LeaseTTL,
		CollectEvery: o.CollectEvery, LostAfter: o.LostAfter, BucketHold: o.BucketHold, SiftFrom: o.SiftFrom,
		Clock: p.Clock, CPUTime: p.CPUTime, Log: p.Log, Ready: func(func() error) {
			if p.Ready != nil {
				p.Ready()
			}
		},
	})
}

// ServerCores is how many requests a table server works on at once, on any machine.
const ServerCores = 4

// RunServer runs a table server until ctx ends.
func (o Options) RunServer(ctx context.Context, p Parts) error {
	return tabletserver.Run(ctx, tabletserver.Config{
		Name: p.Name, Addr: p.Listener.Addr().String(), Listener: p.Listener, Registry: p.Registry, Pool: p.Pool, LeaseTTL: o.LeaseTTL,
		MemtableBytes: o.BufferBytes, LogBytes: o.LogBytes, CacheBytes: cmp.Or(o.CacheBytes, 64<<20),
		PackBytes: o.PackBytes, Abort: p.Abort, Clock: p.Clock, Log: p.Log, Ready: p.Ready, GatewayLease: p.GatewayLease, HandedOver: p.HandedOver,
		Gate: cmp.Or(p.Gate, admit.NewGate(ServerCores, nil)),
	})
}

func (c *Cluster) start(name string, machine clock.Machine, run func(context.Context, Parts) error) *Node {
	listener, err := c.Network.Listen(c.Stores.NewAddr())
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	abort, ready := make(chan struct{}), make(chan struct{})
	n := &Node{
		Name: name, Addr: listener.Addr().String(),
		stop: stop, abort: sync.OnceFunc(func() { close(abort) }), ended: make(chan struct{}),
	}
	out := &output{t: c.t, diary: &c.diary}
	p := Parts{
		Name: name, Listener: listener, Pool: rpc.NewPool(c.Network), Registry: c.Registry, Abort: abort, Ready: func() { close(ready) },
		Log: slog.New(slog.NewTextHandler(out, nil)).With("node", name), Clock: machine,
	}
	go func() {
		defer close(n.ended)
		defer out.close()
		defer p.Pool.Close()
		if err := run(ctx, p); err != nil {
			c.t.Errorf("%s: %v", name, err)
		}
	}()
	select {
	case <-ready:
	case <-n.ended:
		c.t.FailNow()
	}
	return n
}

// diary is all that the masters and servers have logged.
type diary struct {
	mu   sync.Mutex
	text []byte
}

func (d *diary) add(line []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.text = append(d.text, line...)
}

// Logged counts how often some text has appeared in the logs of masters and servers.
func (c *Cluster) Logged(text string) int {
	c.diary.mu.Lock()
	defer c.diary.mu.Unlock()
	return bytes.Count(c.diary.text, []byte(text))
}

// output is a node's log. A test may not be written to once it has ended.
type output struct {
	mu    sync.Mutex
	t     testing.TB
	diary *diary
}

func (o *output) Write(line []byte) (int, error) {
	o.diary.add(line)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.t == nil {
		return len(line), nil
	}
	return o.t.Output().Write(line)
}

func (o *output) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.t = nil
}
