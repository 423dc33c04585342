// Package node assembles one process of a cluster. It opens the sockets, the
// folder and etcd, serves HTTP, and hands over to package master, server or
// store, none of which touches the machine directly.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/terntables/tern/internal/app/node/authz"
	"github.com/terntables/tern/internal/app/node/pages"
	"github.com/terntables/tern/internal/app/node/tuning"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/secure"
)

// Config is what every role needs. Addresses are host:port.
type Config struct {
	Name string

	Listen string // For the native protocol.
	// Advertise is where others reach Listen: a host, or a host and a port. It
	// may be empty if Listen names a host.
	Advertise string
	HTTP      string
	HTTPNames []string // Under which HTTP answers without TLS, beside the advertised one.
	Pprof     bool     // Serve profiles under /debug/pprof.

	// Certs is the machine's folder of certificates. Without one there is no TLS and
	// no check of rights, and the node listens only on loopback unless it is Insecure.
	Certs        string
	Insecure     bool
	onlyForNodes bool // Clients have no business at Listen.

	Etcd []string // The members' client addresses.

	Log *slog.Logger
}

// node is the part of a process that is the same in every role.
type node struct {
	Config
	addr     string // Advertised.
	listener net.Listener
	pool     *rpc.Pool
	metrics  *prometheus.Registry
	site     *pages.Site
	certs    *certs.Folder // Nil without TLS.
	keyring  authz.Keyring
	healthy  atomic.Bool
	refusal  atomic.Pointer[func() error] // Nil, or says why the role does not serve just now.
	served   atomic.Bool                  // It has been healthy.
	stop     context.CancelCauseFunc      // Ends the context of the role.

	hasAPI     atomic.Bool
	embedsEtcd atomic.Bool
	follower   atomic.Pointer[continuity.Follower] // Nil until the node has an etcd to ask.
	scheduler  atomic.Pointer[workclass.Scheduler] // Nil unless it is a table server.

	cleanups []func()

	etcdClient *etcd.Client // Set by dial.
}

var validName = regexp.MustCompile(`^[a-zA-Z0-9][-_.a-zA-Z0-9]{0,63}$`)

// run runs a role until ctx ends. If the masters' records are replaced, it starts the role afresh.
func run(ctx context.Context, c Config, role func(context.Context, *node) error) error {
	if !validName.MatchString(c.Name) {
		return fmt.Errorf("bad --name %q: use 1 to 64 letters, digits, '_', '-' or '.'", c.Name)
	}
	c.Log = c.Log.With("node", c.Name)
	c.Log.Info("starting", "version", Version, "commit", Commit(), "cores", runtime.GOMAXPROCS(0), "memory_mib", tuning.Memory()>>20)
	for {
		err := runOnce(ctx, c, role)
		if errors.Is(err, registry.ErrEarlierVersion) {
			c.Log.Error("waiting for the rest of the upgrade", "why", err)
			if backoff.Sleep(ctx, upgradeRest) == nil {
				continue
			}
			err = nil
		}
		again := errors.Is(err, continuity.ErrStartAgain)
		if ctx.Err() != nil && (err == nil || again || errors.Is(err, ctx.Err())) {
			c.Log.Info("stopped")
			return nil
		}
		if !again {
			return err
		}
		c.Log.Warn("starting again", "why", err)
	}
}

// runOnce opens what all roles share, calls role, and closes everything.
func runOnce(ctx context.Context, c Config, role func(context.Context, *node) error) error {
	ctx, stop := context.WithCancelCause(backoff.WithLog(ctx, c.Log))
	defer stop(nil)
	n := &node{Config: c, metrics: prometheus.NewRegistry(), stop: stop}
	if err := n.openCerts(); err != nil {
		return err
	}
	n.pool = n.newPool()
	defer n.close()
	defer context.AfterFunc(ctx, func() { n.healthy.Store(false) })()

	err := n.open(ctx)
	if err == nil {
		err = role(ctx, n)
	}
	if cause := context.Cause(ctx); errors.Is(cause, continuity.ErrStartAgain) || errors.Is(cause, errEtcdStopped) || errors.Is(cause, continuity.ErrLeftBehind) {
		return cause
	}
	return err
}

// newPool returns a pool with the node's credentials, which lasts until the node closes.
func (n *node) newPool() *rpc.Pool {
	pool := rpc.NewPool(secure.Credentials{TLS: n.certs.Node()}.Over(rpc.TCP{}))
	n.atClose(pool.Close)
	return pool
}

func (n *node) open(ctx context.Context) (err error) {
	if err := checkAddrs("etcd", n.Etcd...); err != nil {
		return err
	}
	if n.listener, err = n.listen(ctx, "listen", n.Listen); err != nil {
		return err
	}
	if n.addr, err = advertised(n.listener.Addr().String(), n.Advertise); err != nil {
		return err
	}
	if err := n.guardCalls(); err != nil {
		return err
	}
	return n.serveHTTP(ctx)
}

// atClose arranges for f to be called before those given earlier.
func (n *node) atClose(f func()) { n.cleanups = append(n.cleanups, f) }

func (n *node) close() {
	for _, f := range slices.Backward(n.cleanups) {
		f()
	}
}

// background runs f until the node closes or stop is called, which then waits for it.
func (n *node) background(f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(backoff.WithLog(context.Background(), n.Log))
	done := make(chan struct{})
	go func() {
		defer close(done)
		f(ctx)
	}()
	stop = func() {
		cancel()
		<-done
	}
	n.atClose(stop)
	return stop
}

// readyUnless says that the role has started. It is healthy whenever refusal returns nil.
func (n *node) readyUnless(refusal func() error) {
	n.refusal.Store(&refusal)
	n.healthy.Store(true)
	n.served.Store(true)
	n.Log.Info("ready", "addr", n.addr, "http", n.HTTP)
}

// dial returns a client of etcd, which lasts until the node closes.
func (n *node) dial() (kv.Store, error) {
	client, err := etcd.Dial(n.Etcd, n.certs.Node())
	if err != nil {
		return nil, err
	}
	n.atClose(client.Close)
	n.etcdClient = client
	if !n.embedsEtcd.Load() { // A master keeps to its own member.
		client.AcceptBatches()
		client.Follow(func(ctx context.Context, there kv.Store) bool {
			follower := n.follower.Load()
			return follower != nil && follower.HasCluster(ctx, there)
		})
	}
	return client, nil
}

// follow keeps the node to its cluster's history until it closes. c has what depends on the role.
func (n *node) follow(store kv.Store, c continuity.FollowerConfig) *continuity.Follower {
	c.Name, c.Addr, c.Log = n.Name, n.addr, n.Log.With("etcd", n.Etcd)
	c.Entered = func(id timeline.ID) { n.pool.SetTimeline(uint64(id)) }
	follower := continuity.NewFollower(store, c)
	n.follower.Store(follower)
	n.background(func(ctx context.Context) {
		if err := follower.Run(ctx); err != nil {
			n.stop(err)
		}
	})
	return follower
}

// stalled reports whether the node waits only because most storage nodes are down.
func (n *node) stalled() bool {
	follower := n.follower.Load()
	return follower != nil && follower.Stalled()
}

// await returns the registry, once the masters have a history that the node can follow.
func (n *node) await(ctx context.Context, follower *continuity.Follower) (*registry.Registry, error) {
	reg, err := follower.Await(ctx)
	if err == nil {
		n.followTokens(reg)
	}
	return reg, err
}

// connect does all that for a node that is no master.
func (n *node) connect(ctx context.Context, c continuity.FollowerConfig) (*registry.Registry, error) {
	n.Etcd = slices.Clone(n.Etcd) // A node that starts again must not always hear from the same master first.
	rand.Shuffle(len(n.Etcd), func(i, j int) { n.Etcd[i], n.Etcd[j] = n.Etcd[j], n.Etcd[i] })
	store, err := n.dial()
	if err != nil {
		return nil, err
	}
	c.Several = len(n.Etcd) > 1
	follower := n.follow(store, c)
	reg, err := n.await(ctx, follower)
	if err == nil {
		n.background(func(ctx context.Context) { n.findReplacedMasters(ctx, reg, follower) })
	}
	return reg, err
}

// NeedsAPerson reports whether a node has ended for a reason after which no service manager may restart it.
func NeedsAPerson(err error) bool { return errors.Is(err, continuity.ErrLeftBehind) }
