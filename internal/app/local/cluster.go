// Package local runs a whole cluster on this machine, each node a child process
// on loopback. It is what `tern up`, the benchmarks and the tests start.
package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/app/node/bootstrap"
	"github.com/terntables/tern/internal/app/node/datadir"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/wire"
)

// How long nodes have to stop by themselves. Killing them loses nothing, but a
// server that has flushed leaves no log to replay at the next start.
const (
	serverGrace = 4 * time.Second
	otherGrace  = 2 * time.Second
)

// BucketUsage describes the flag that sets Options.Bucket, or a master's.
const BucketUsage = "keep sorted files under this `URL` for good: s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX"

// Options describe a cluster.
type Options struct {
	Binary string // The tern program; by default, this one.
	Dir    string // Made if need be. A cluster that ran there comes back.

	// Zero means as many as the folder had last time, or else the default.
	Masters, Servers, Stores int
	// Port is the first server's Bigtable port. Zero picks free ports for all.
	Port int
	// CPUs, such as "0-11", are the only ones that the nodes may run on. Their
	// GOMAXPROCS follows.
	CPUs string
	// Secure makes certificates and an admin's token, and the nodes insist on them.
	// The folder remembers it.
	Secure bool
	// ShareDisk has the storage nodes divide the free room among them.
	ShareDisk bool
	// Bucket, unless it is empty, is where the cluster is to keep sorted files.
	Bucket string
	// From, unless it is zero, is the off-site copy that a new cluster gets its tables from.
	From bootstrap.From

	MasterArgs, ServerArgs, StoreArgs []string // More flags for each node.
	// PerNode sets some nodes apart, by name.
	PerNode map[string]NodeOptions

	Log *slog.Logger // Hears of nodes that end after the start. It may be nil.
}

// NodeOptions are what one node has that the others of its role have not.
type NodeOptions struct {
	Args, Env []string
	CPUs      string   // In place of the cluster's.
	Under     []string // The commands that its role's is under, if it is not the usual one.
}

func (o *Options) complete() (err error) {
	switch {
	case o.Masters < 0 || o.Masters > 0 && o.Masters%2 == 0:
		return fmt.Errorf("cannot run %d masters: they decide by majority, so ask for an odd number, such as 1 or 3", o.Masters)
	case o.Servers < 0:
		return fmt.Errorf("cannot run %d servers: ask for at least 1", o.Servers)
	case o.Stores != 0 && o.Stores < registry.Copies:
		return fmt.Errorf("cannot run on %d stores: every file has %d copies, so ask for at least %[2]d", o.Stores, registry.Copies)
	case o.Port < 0 || o.Port > math.MaxUint16:
		return fmt.Errorf("there is no port %d: choose one up to %d, or 0 for any", o.Port, math.MaxUint16)
	case o.Dir == "":
		return errors.New("the cluster needs a folder: name one with --dir")
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	} else {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err == nil {
		o.Dir, err = filepath.Abs(o.Dir)
	}
	return err
}

// Cluster is a running cluster. It restarts no node by itself, and is not safe
// for concurrent use.
type Cluster struct {
	// Manifest has the latest process of each node, running or not.
	Manifest
	// Dir is the cluster's folder, as an absolute path.
	Dir string
	// Restore is nil unless Options.From was given.
	Restore *wire.RestoreStatus

	log       *slog.Logger
	cpus      []int
	perNode   map[string]NodeOptions
	folder    *datadir.Folder
	certs     *certs.Folder // Nil unless the cluster is secure.
	ports     ports
	processes map[string]*process // By the node's name.

	stopping chan struct{} // Closed by Stop.
	stop     sync.Once
}

// Start starts all the nodes at once, and returns when tables can be created and
// written, and cluster.json says so. The context bounds only the start.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	cpus, err := ParseCPUs(o.CPUs)
	if err != nil {
		return nil, err
	}
	lock, err := datadir.Claim(ctx, o.Dir, "a whole cluster (tern up)")
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		Dir: o.Dir, log: o.Log, cpus: cpus, perNode: o.PerNode, folder: lock,
		processes: map[string]*process{}, stopping: make(chan struct{}),
	}
	if err := c.start(ctx, o); err != nil {
		for _, p := range c.processes {
			p.kill()
		}
		c.Stop()
		return nil, err
	}
	for _, p := range c.processes {
		go c.reportEnd(p)
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, o Options) error {
	if err := os.Remove(c.ManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l, err := loadLayout(o)
	if err != nil {
		return err
	}
	if err := l.reservePorts(ctx, &c.ports, o.Port); err != nil {
		return err
	}
	if err := c.folder.Upgrade(); err != nil {
		return err
	}
	if err := saveJSON(filepath.Join(c.Dir, layoutName), l); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o755); err != nil {
		return err
	}
	if l.Secure {
		if err := c.issueCerts(); err != nil {
			return err
		}
	}
	for _, n := range l.nodes(o) {
		n.Argv = append(n.Argv, o.PerNode[n.Name].Args...)
		p, err := c.spawn(n)
		if err != nil {
			return err
		}
		c.Nodes, c.processes[n.Name] = append(c.Nodes, p.node), p
	}
	if err := c.found(ctx, o.From); err != nil {
		return err
	}
	if err := c.awaitRestore(ctx, o.From); err != nil {
		return err
	}
	if err := c.awaitServing(ctx); err != nil {
		return err
	}
	if l.Secure {
		if err := c.issueToken(ctx); err != nil {
			return err
		}
	}
	return c.Save(c.ManifestPath())
}

func (c *Cluster) spawn(n Node) (*process, error) {
	own := c.perNode[n.Name]
	cpus, err := ParseCPUs(own.CPUs)
	if err != nil {
		return nil, err
	}
	if own.CPUs == "" {
		cpus = c.cpus
	}
	return spawn(n, cpus, own.Env)
}

func (c *Cluster) reportEnd(p *process) {
	<-p.done
	select {
	case <-c.stopping:
	default:
		c.log.Warn(p.failure().Error())
	}
}

// ManifestPath returns the path of the cluster's cluster.json.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.Dir, ManifestName) }

func (c *Cluster) process(name string) (*process, error) {
	if p := c.processes[name]; p != nil {
		return p, nil
	}
	return nil, fmt.Errorf("the cluster has no node named %q", name)
}

// Signal sends a signal to a node.
func (c *Cluster) Signal(name string, signal os.Signal) error {
	p, err := c.process(name)
	if err != nil {
		return err
	}
	return p.cmd.Process.Signal(signal)
}

// Kill ends a node as kill -9 does, and waits until it is gone.
func (c *Cluster) Kill(name string) error {
	p, err := c.process(name)
	if err == nil {
		p.kill()
	}
	return err
}

// Restart kills a node if it is running, runs its argv again, and waits until it
// is healthy.
func (c *Cluster) Restart(ctx context.Context, name string) error {
	if err := c.Kill(name); err != nil {
		return err
	}
	p, err := c.spawn(c.processes[name].node)
	if err != nil {
		return err
	}
	go c.reportEnd(p)
	c.processes[name] = p
	c.Nodes[slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name })] = p.node
	if err := c.Save(c.ManifestPath()); err != nil {
		return err
	}
	return await(ctx, []*process{p}, func(ctx context.Context) error { return c.Healthy(ctx, p.node) })
}

// Stop ends every node, each before those that it needs, and removes
// cluster.json. The data stays.
func (c *Cluster) Stop() {
	c.stop.Do(func() {
		close(c.stopping)
		_ = os.Remove(c.ManifestPath()) // Failing that, the next start does.
		c.stopAll(Server, serverGrace)
		c.stopAll(Store, otherGrace)
		c.stopAll(Master, otherGrace)
		c.ports.release()
		c.folder.Release()
	})
}

func (c *Cluster) stopAll(role Role, grace time.Duration) {
	var stopping sync.WaitGroup
	for _, n := range c.WithRole(role) {
		p := c.processes[n.Name]
		stopping.Go(func() {
			p.terminate()
			select {
			case <-p.done:
			case <-time.After(grace):
				p.kill()
			}
		})
	}
	stopping.Wait()
}
