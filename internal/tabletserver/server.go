// Package tabletserver is the table server: it joins the cluster, answers calls with
// its two tablet groups, and joins again as a new incarnation if it is ever fenced. It
// keeps nothing on its own disk.
package tabletserver

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/discovery"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/late/once"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/tabletserver/relay"
)

// What the zero values in a Config stand for.
const (
	DefaultLeaseTTL    = 5 * time.Second
	DefaultBufferBytes = 1 << 30
	DefaultCacheBytes  = 2 << 30
	DefaultLogBytes    = 1 << 30
)

// A server that was told to stop waits this long for the master to take another
// tablet off it, or only masterSilence if no master has been asking after it. The
// tablets that are left are recovered from its log.
const (
	handoverTimeout = 20 * time.Second
	masterSilence   = 4 * time.Second
)

// farewell is how long it then goes on saying that its tablets have left, and where to.
// A caller that has not heard by then is refused by a goodbye, and asks the catalog.
const farewell = 500 * time.Millisecond

// Config describes a table server.
type Config struct {
	Name     string
	Addr     string // At which others reach Listener.
	Listener net.Listener
	Registry *registry.Registry
	Pool     *rpc.Pool
	Clock    clock.Machine   // May be nil.
	Keyring  control.Keyring // Nil if the server checks no tokens.
	// Scheduler paces bulk work. It may be nil.
	Scheduler *workclass.Scheduler
	Gate      *admit.Gate   // The process's. It may be nil.
	Pressure  func() string // As in slowlog.Log.

	LeaseTTL      time.Duration
	MemtableBytes int64 // For writes that are in no file yet.
	CacheBytes    int64 // For blocks, indexes and filters.
	LogBytes      int64 // The most log that a recovery should have to replay.
	PackBytes     int64 // For tests: see memtable.Budget.
	// MemoryLimit is that of Go's collector, or zero if the server shares its process with others.
	MemoryLimit int64

	// Abort, if it is closed, makes the server stop as in a crash.
	Abort   <-chan struct{}
	Metrics prometheus.Registerer // May be nil.
	Log     *slog.Logger
	Ready   func() // If not nil, called once the server can be given tablets.

	GatewayLease *GatewayLease // If not nil, kept up to date for the gateway.
	// HandedOver, if not nil, is called when a server that was told to stop is about to give up its lease.
	// The gateway can send no change after that, so it finishes its calls first.
	HandedOver func()
	// Extend, if not nil, adds the calls that gateways make to each other. It is given a way to list the servers' addresses.
	Extend func(calls *rpc.Server, servers func() []string)
}

// server is what outlives an incarnation.
type server struct {
	Config
	files     *files.Client
	masters   *registry.Mirror[registry.Leader]
	roster    *registry.Mirror[registry.Server]
	tables    *discovery.Tables
	cache     *sstable.Cache
	catalog   *catalog.Client
	late      *late.Guard
	names     *once.Memory
	watermark *registry.Mirror[registry.WatermarkPart] // It feeds time.
	time      *clock.Follower
	events    event.Log
	slow      slowlog.Log
	callers   top.Ledger[top.Caller]
	gone      movedTablets
	longScans longScans
	arrivals  relay.MoveLog
	reserved  reservations

	departures atomic.Pointer[departures]

	takePulse func(_ *incarnation, mark uint64) *control.Pulse // Set before any call is answered.
	meter     health.Meter
	quotas    quota.Ledger
	locating  chan struct{} // Held, by sending, while a look-up reads the catalog.

	current atomic.Pointer[incarnation] // Nil between two.
	leaving atomic.Bool
	emptied atomic.Bool               // It is leaving, has no tablet, and its farewell is over.
	polled  atomic.Pointer[time.Time] // When a master last asked for a report.

	lease        atomic.Pointer[registry.Lease] // The latest; nil before the first.
	missedStores atomic.Pointer[[]string]       // For control.Report.
}

// Run serves until ctx ends, then hands its tablets over and returns.
func Run(ctx context.Context, c Config) error {
	c.LeaseTTL = cmp.Or(c.LeaseTTL, DefaultLeaseTTL)
	c.MemtableBytes = cmp.Or(c.MemtableBytes, DefaultBufferBytes)
	c.CacheBytes = cmp.Or(c.CacheBytes, DefaultCacheBytes)
	c.LogBytes = cmp.Or(c.LogBytes, DefaultLogBytes)
	c.GatewayLease = cmp.Or(c.GatewayLease, new(GatewayLease))
	c.Clock = clock.OrProcess(c.Clock)
	s := &server{Config: c, time: clock.NewFollower(c.Clock)}
	s.GatewayLease.time.Store(s.time)
	s.Log = s.events.Tap(c.Log, c.Name)
	s.slow.Logger, s.slow.Pressure = c.Log, c.Pressure

	var running sync.WaitGroup
	defer running.Wait()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	running.Go(func() {
		defer end()
		select {
		case <-ctx.Done():
			if s.handOver(life); c.HandedOver != nil {
				c.HandedOver()
			}
		case <-c.Abort:
		case <-life.Done():
		}
	})

	calls := rpc.Server{CheckCaller: s.checkCaller, Emptied: s.emptied.Load}
	if err := s.connect(life, &calls); err != nil {
		_ = c.Listener.Close()
		if life.Err() != nil {
			return nil
		}
		return err
	}
	if s.MemoryLimit > 0 {
		running.Go(func() { s.governMemory(life) })
	}
	running.Go(func() { s.meter.Run(life, nil) })
	running.Go(func() { s.watchVolumes(life) })
	running.Go(func() { s.followWatermark(life) })
	running.Go(s.watchDepartures(life))
	s.handleData(&calls)
	s.handleRelaying(life, &calls)
	s.handleCatalog(&calls)
	s.handleControl(&calls)
	control.HandleRevoke(&calls, c.Keyring)
	if c.Extend != nil {
		c.Extend(&calls, s.serverAddrs)
	}
	s.export(&calls)
	running.Go(func() { calls.Serve(life, c.Listener) })

	ready := sync.OnceFunc(func() {
		if c.Ready != nil {
			c.Ready()
		}
	})
	for retry := new(backoff.Backoff); ; {
		err := s.live(life, ready)
		if s.leaving.Load() || retry.Wait(life) != nil {
			return nil
		}
		s.Log.Warn("joining the cluster again", "event", "server", "why", err)
	}
}

func (s *server) serverAddrs() (addrs []string) {
	for _, server := range s.roster.All() {
		addrs = append(addrs, server.Addr)
	}
	return addrs
}

// etcdsHeadStart is how long etcd has to tell of a caller's timeline, before the storage nodes are asked too.
const etcdsHeadStart = 20 * time.Millisecond

// checkCaller also admits a client that is one timeline ahead of this server, if the storage nodes say so before etcd does.
// That client is served as one of the server's own timeline is: only while the storage nodes answer the server, and have not fenced it.
func (s *server) checkCaller(ctx context.Context, timeline uint64, method string) error {
	// The directory would name the timeline that has ended. A method with a dot is between nodes.
	if timeline == s.Pool.Timeline() || method == string(wire.GetDirectory) || strings.Contains(method, ".") {
		return s.Registry.CheckCaller(ctx, timeline, method)
	}
	if s.files.Overtaken(timeline) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(etcdsHeadStart, func() {
		defer cancel()
		_ = backoff.Until(ctx, func() error { return s.files.CheckSuccessor(ctx, timeline) })
	}).Stop()
	if err := s.Registry.CheckCaller(ctx, timeline, method); err != nil && !s.files.Overtaken(timeline) {
		return err
	}
	return nil
}

// stale reports whether etcd has renewed no lease of this server for as long as one lasts.
func (s *server) stale() bool {
	lease := s.lease.Load()
	return lease != nil && lease.Overdue()
}

// connect waits for the masters.
func (s *server) connect(ctx context.Context, calls *rpc.Server) error {
	err := backoff.Steps(ctx,
		func() (err error) { s.files, err = files.NewClient(ctx, s.Registry, s.Pool, s.Log); return err },
		func() (err error) { s.catalog, err = catalog.NewClient(ctx, s.Registry, s.Pool); return err },
		func() (err error) {
			if s.roster, err = s.Registry.MirrorServers(ctx); err == nil {
				s.late = discovery.NewGuard(calls, s.roster, s.Pool, s.files.HasNodeAt)
				s.names = once.NewMemory(s.late)
				s.names.Handle(calls)
			}
			return err
		},
		func() (err error) { s.masters, err = s.Registry.MirrorMasters(ctx); return err },
		func() (err error) { s.watermark, err = s.Registry.MirrorWatermark(ctx); return err },
		func() (err error) {
			timeline := discovery.Timeline{Check: s.files.CheckRecords, Successor: s.files.CheckSuccessor, InDoubt: s.files.Unvouched, Stale: s.stale}
			timeline.Anchor = s.files.AnchorTable
			s.tables, err = discovery.Register(ctx, calls, s.Registry, s.catalog, s.Pool, s.roster, timeline)
			return err
		},
	)
	var _ sstable.Named = s.files
	var _ sstable.Starter = s.files // Without it, each cold block would need a goroutine.
	s.cache = sstable.NewCache(s.files, s.CacheBytes)
	return err
}

// handOver asks the master for relief, and waits as long as it is coming.
func (s *server) handOver(ctx context.Context) {
	s.polled.Store(new(time.Now()))
	s.leaving.Store(true)
	last, since := -1, time.Now()
	for time.Since(since) < handoverTimeout && time.Since(*s.polled.Load()) < masterSilence {
		in := s.current.Load()
		if in == nil {
			return
		}
		// Opens first: one that ends between the two looks has added its tablets.
		left := int(in.opening.Load()) + in.load().Tablets
		if left == 0 {
			s.emptied.Store(backoff.Sleep(ctx, farewell) == nil)
			return
		}
		if backoff.Sleep(ctx, 10*time.Millisecond) != nil {
			return
		}
		if left != last {
			last, since = left, time.Now()
		}
	}
	s.Log.Warn("stopping with tablets that nobody took over; they will be recovered from the log", "tablets", last)
}
