// Package storetest runs storage nodes on memory disks, for tests.
package storetest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/store"
)

const leaseTTL = time.Minute

var quiet = slog.New(slog.DiscardHandler)

// Cluster is some storage nodes, each in a domain of its own. All that it starts
// stops when the test ends.
type Cluster struct {
	StopReplicationMgr func() // Set by Keep.

	Registry *registry.Registry
	Pool     *rpc.Pool
	Nodes    []*Node
	Term     *registry.Term // That of the replication manager, once Keep has been called.

	// NewAddr returns an address that no other test will have while this one lasts.
	NewAddr func() string

	t       testing.TB
	network rpc.Network
}

// Node is one storage node. Its methods are for one goroutine at a time.
type Node struct {
	Name     string
	Disk     *disk.Memory // It may be replaced while the node is down.
	Capacity int64        // For the node's next start.
	Addr     string       // The same. If it is empty, the node takes a new one.

	Wrap func(disk.FS) disk.FS // Unless nil, it comes between the node and its disk from the next start.

	cluster *Cluster
	stop    func() // Nil while the node is down.
	gate    gate
}

// Start returns once count nodes are serving. A network that has no real ports may bring its own NewAddr.
func Start(t testing.TB, reg *registry.Registry, network rpc.Network, count int) *Cluster {
	c := &Cluster{Registry: reg, Pool: rpc.NewPool(network), NewAddr: testkit.Addrs(t), t: t, network: network}
	if own, ok := network.(interface{ NewAddr() string }); ok {
		c.NewAddr = own.NewAddr
	}
	t.Cleanup(c.Pool.Close)
	testkit.Check(t, reg.Found(t.Context(), "TEST"))
	for i := range count {
		c.Nodes = append(c.Nodes, c.StartNode(fmt.Sprintf("store%d", i)))
	}
	return c
}

// StartNode returns a new node once it is serving. It does not add that to Nodes.
func (c *Cluster) StartNode(name string) *Node {
	n := &Node{Name: name, Disk: disk.NewMemory(), cluster: c}
	c.t.Cleanup(n.Kill)
	n.Start()
	return n
}

// Client returns a new client of the nodes.
func (c *Cluster) Client() *files.Client {
	client, err := files.NewClient(c.t.Context(), c.Registry, c.Pool, quiet)
	c.must(err)
	return client
}

// Keep runs a replication manager, for a test that has no master.
func (c *Cluster) Keep() *replication.Manager {
	term, err := c.Registry.Campaign(c.t.Context(), c.lease(), "keeper", "nowhere")
	c.must(err)
	c.Term = term
	k := replication.New(term, c.Client(), replication.DefaultLostAfter, func(string) bool { return false }, quiet)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	running.Go(func() { k.Run(ctx) })
	c.StopReplicationMgr = func() { cancel(); running.Wait() }
	c.t.Cleanup(c.StopReplicationMgr)
	return k
}

// Join returns a new incarnation, for a test that has no table server.
func (c *Cluster) Join() ids.Incarnation {
	server, err := c.Registry.Join(c.t.Context(), c.lease(), "writer", "nowhere")
	c.must(err)
	return server.Incarnation
}

func (c *Cluster) lease() *registry.Lease {
	lease, err := c.Registry.NewLease(c.t.Context(), leaseTTL)
	c.must(err)
	c.t.Cleanup(lease.Release)
	return lease
}

func (c *Cluster) must(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

// Start returns once the node is serving.
func (n *Node) Start() {
	if n.stop != nil {
		return
	}
	c := n.cluster
	listener, err := c.network.Listen(cmp.Or(n.Addr, c.NewAddr()))
	c.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	ready, stopped := make(chan struct{}), make(chan error, 1)
	config := store.Config{
		Name: n.Name, Domain: n.Name, Addr: listener.Addr().String(), Listener: gatedListener{listener, &n.gate},
		FS: n.Disk.Mount(), Registry: c.Registry, Pool: c.Pool, Log: quiet, Capacity: n.Capacity, Ready: func(func() error) { close(ready) },
	}
	if n.Wrap != nil {
		config.FS = n.Wrap(config.FS)
	}
	go func() { stopped <- store.Run(ctx, config) }()
	select {
	case <-ready:
		n.stop = func() {
			cancel()
			n.Thaw()
			if err := <-stopped; err != nil {
				c.t.Error(err)
			}
		}
	case err := <-stopped:
		cancel()
		c.must(err)
	}
}

// Kill ends the node's process. Its disk keeps even what was not synced.
func (n *Node) Kill() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// Crash cuts the node's power. For luck, see disk.Memory.Crash.
func (n *Node) Crash(luck *rand.Rand) {
	n.Freeze()
	n.Disk.Crash(luck)
	n.Kill()
	n.Thaw()
}

// Freeze makes the node neither hear nor answer its callers. It keeps its lease.
func (n *Node) Freeze() { n.gate.set(true) }

// Thaw undoes Freeze.
func (n *Node) Thaw() { n.gate.set(false) }

type gate struct {
	mu     sync.Mutex
	opened chan struct{} // Nil while the gate is open.
}

func (g *gate) set(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if shut && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !shut && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) pass() {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		<-opened
	}
}

type gatedListener struct {
	net.Listener
	gate *gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return gatedConn{c, l.gate}, err
}

type gatedConn struct {
	net.Conn
	gate *gate
}

func (c gatedConn) Read(p []byte) (int, error) {
	defer c.gate.pass()
	return c.Conn.Read(p)
}

func (c gatedConn) Write(p []byte) (int, error) {
	c.gate.pass()
	return c.Conn.Write(p)
}
