package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/terntables/tern/internal/app/httpapi"
	"github.com/terntables/tern/internal/app/node/pages"
	"github.com/terntables/tern/internal/app/node/tuning"
	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable"
	"github.com/terntables/tern/internal/gateway/bigtable/instances"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver"
)

// ServerConfig describes a table server. Package tabletserver explains the sizes.
type ServerConfig struct {
	Config
	Bigtable string // The address of the gateway.
	// StayDownFile, unless it is empty, is made when the server ends for a reason that NeedsAPerson, and keeps it from starting again.
	StayDownFile string

	LeaseTTL                          time.Duration
	BufferBytes, CacheBytes, LogBytes int64
}

// RunServer runs a table server and its Bigtable gateway until ctx ends.
func RunServer(ctx context.Context, c ServerConfig) error {
	if c.StayDownFile == "" {
		return runServer(ctx, c)
	}
	if _, err := os.Stat(c.StayDownFile); err == nil {
		return fmt.Errorf("%w. It stays down until you delete %s, or in Kubernetes its pod", continuity.ErrLeftBehind, c.StayDownFile)
	}
	// Now is the time to find out that it cannot be made.
	draft := c.StayDownFile + ".draft"
	if err := os.WriteFile(draft, nil, 0o600); err != nil {
		return fmt.Errorf("--stay-down-file: %w", err)
	}
	err := runServer(ctx, c)
	if NeedsAPerson(err) {
		return errors.Join(err, os.Rename(draft, c.StayDownFile))
	}
	return err
}

func runServer(ctx context.Context, c ServerConfig) error {
	limit := tuning.ForServer(c.BufferBytes, c.CacheBytes)
	return run(ctx, c.Config, func(ctx context.Context, n *node) error {
		n.Log.Info("sharing out memory", "buffer_mib", c.BufferBytes>>20, "cache_mib", c.CacheBytes>>20, "limit_mib", limit>>20)
		if c.BufferBytes+c.CacheBytes > limit {
			n.Log.Warn("--buffer-bytes and --cache-bytes add up to more memory than there is: lower them, or leave them out")
		}
		n.site.HandleFunc(pages.API, n.notInAPI)
		gateway, err := n.listen(ctx, "bigtable", c.Bigtable)
		if err != nil {
			return err
		}
		reg, err := n.connect(ctx, continuity.FollowerConfig{GivesUp: true, Unused: func() bool { return !n.served.Load() }})
		if err != nil {
			return err
		}
		if len(n.Etcd) > 1 {
			n.background(func(ctx context.Context) { n.leaveIfNoStores(ctx, reg) })
		}
		scheduler := workclass.NewScheduler(tuning.Cores())
		n.scheduler.Store(scheduler)
		gate := admit.NewGate(workclass.Cores(), scheduler)
		// The gateway outlives ctx, and so serves while tablets are handed over.
		gatewayLease, peers := new(tabletserver.GatewayLease), &httpapi.Peers{Addr: n.addr, Pool: n.pool}
		stopGateway := n.background(func(ctx context.Context) {
			if err := n.serveGateway(ctx, gateway, reg, gatewayLease, peers, intake.New(gate)); err != nil {
				n.healthy.Store(false)
				n.Log.Error("the Bigtable gateway has stopped", "error", err)
			}
		})
		ready := func() { n.readyUnless(gatewayLease.Unleased) }
		return tabletserver.Run(ctx, tabletserver.Config{
			Name: n.Name, Addr: n.addr, Listener: n.listener, Registry: reg, Pool: n.pool, Keyring: n.tokens(),
			LeaseTTL: c.LeaseTTL, MemtableBytes: c.BufferBytes, CacheBytes: c.CacheBytes, LogBytes: c.LogBytes,
			MemoryLimit: limit, Metrics: n.metrics, Log: n.Log, Ready: ready, Clock: machineClock(),
			GatewayLease: gatewayLease, Scheduler: scheduler, Gate: gate, Pressure: tuning.Pressure, HandedOver: stopGateway,
			Extend: peers.Serve,
		})
	})
}

// storesTimeout is how long a server stays with masters that have never had a storage node.
const storesTimeout = 2 * time.Second

// leaveIfNoStores has the server ask all of --etcd again. The master that answered first may be a stray one, with a cluster of its own.
func (n *node) leaveIfNoStores(ctx context.Context, reg *registry.Registry) {
	for backoff.Sleep(ctx, storesTimeout) == nil && !n.served.Load() {
		if known, err := reg.HasStores(ctx); known {
			return
		} else if err == nil {
			n.stop(fmt.Errorf("%w, or no storage node has joined them yet", continuity.ErrStartAgain))
		}
	}
}

// gatewayHost is an admission.Host.
type gatewayHost struct {
	*tabletserver.GatewayLease
	*instances.Taken
}

func (n *node) serveGateway(
	ctx context.Context, l net.Listener, reg *registry.Registry, gatewayLease *tabletserver.GatewayLease, peers *httpapi.Peers, in *intake.Intake,
) error {
	host := gatewayHost{gatewayLease, &instances.Taken{Read: reg.Instances}}
	follow := func() error {
		cluster, err := reg.ClusterID(ctx)
		if err == nil {
			host.Own = wire.InstanceOf(cluster)
			host.Lately, err = reg.FollowInstances(ctx)
		}
		return err
	}
	if backoff.Until(ctx, follow) != nil { // The node is stopping.
		return nil
	}
	timed := metrics.NewCalls(n.metrics, "tern_bigtable_call")
	if n.certs == nil {
		pool := rpc.NewGatewayPool(rpc.TCP{})
		defer pool.Close()
		always := bigtable.Always(client.New(pool, []string{n.addr}))
		n.mountAPI(ctx, always, gatewayLease, peers, in)
		return bigtable.ServeTLS(ctx, l, nil, always, host, in, n.Log, timed)
	}
	d := &deputies{node: n}
	defer d.dismiss(func(string) bool { return true })
	n.mountAPI(ctx, d.clientFor, gatewayLease, peers, in)
	return bigtable.ServeTLS(ctx, l, n.certs.Node(), d.clientFor, judgingHost{host, &n.keyring}, in, n.Log, timed)
}
