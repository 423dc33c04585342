// Package master is the master: it stands for election and, while it leads, has
// dead servers fenced, tablets assigned, tables changed and garbage collected.
//
// It is on the path of no read, write or look-up, except as a witness of last resort, and it
// remembers nothing else that matters. Each of its loops compares what etcd and the catalog say with what
// should be so, and acts on the difference. A new leader therefore finishes what
// the old one began without knowing what that was, and a deposed one does no harm.
//
// The loops are in the packages inside this one. From the bottom up: lead has what they
// share; clustertime keeps the time of day;
// servermgr knows the servers, and fences the dead; detector finds those that are as good
// as dead; assign gives tablets to servers, and balancer rearranges them; tables makes
// and drops tables and backups; filegc deletes files; and checker is tern check.
package master

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/discovery"
	"github.com/terntables/tern/internal/master/assign"
	"github.com/terntables/tern/internal/master/balancer"
	"github.com/terntables/tern/internal/master/clustertime"
	"github.com/terntables/tern/internal/master/detector"
	"github.com/terntables/tern/internal/master/droplog"
	"github.com/terntables/tern/internal/master/erasure"
	"github.com/terntables/tern/internal/master/filegc"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/master/offsitemgr"
	"github.com/terntables/tern/internal/master/replicas"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/master/streams"
	"github.com/terntables/tern/internal/master/tables"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/steps"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/heartbeat"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/wal"
)

// What the zero values in a Config stand for.
const (
	DefaultLeaseTTL     = 5 * time.Second
	DefaultCollectEvery = 10 * time.Second
	DefaultLostAfter    = replication.DefaultLostAfter
)

const (
	// standAside is how long a master that has resigned leaves the election to others.
	standAside = time.Second
	// blindFor is how long a master that has resigned for being cut off or slow stands aside at every election. So the next
	// leader is one that has not been tried.
	blindFor = 5 * time.Minute
	// markTimeout is how long a store that is away may hold up a master's start.
	markTimeout = 2 * time.Second
	// timelineCheckEvery is how long a master that has been replaced may keep clients from its successor.
	timelineCheckEvery = time.Second
)

var (
	errResigned = errors.New("it has resigned")
	errBlind    = fmt.Errorf("%w, since it cannot reach most servers, one that has the catalog, or two storage nodes of a volume", errResigned)
	errSlow     = fmt.Errorf("%w, since etcd answers another master much sooner", errResigned)
)

// Config describes a master.
type Config struct {
	Name string
	Addr string // At which others reach Serve.
	// Serve has the master's calls answered until ctx ends.
	Serve    func(ctx context.Context, calls *rpc.Server)
	Registry *registry.Registry
	Pool     *rpc.Pool
	Clock    clock.Machine   // May be nil.
	Keyring  control.Keyring // Nil if the master checks no tokens.
	Members  kv.Members      // Those of the etcd that the masters embed. Nil with an outside one.
	Notes    disk.FS         // Where it keeps notes for logs: see package witness. May be nil.

	CPUTime func() time.Duration // If not nil, returns what the process has used.

	LeaseTTL     time.Duration
	CollectEvery time.Duration // The least time between two rounds of collection.
	LostAfter    time.Duration // How long a storage node may be away before others take its place.
	BucketHold   time.Duration // See filegc.DefaultHold.
	SiftFrom     int           // See filegc.DefaultSiftFrom.
	// Bucket, unless it is empty, is the URL under which the cluster is to keep sorted files.
	Bucket string
	// Place differs between this master and one that runs on a copy of its records: see datadir.Place.
	Place string

	Metrics prometheus.Registerer // May be nil.
	Log     *slog.Logger
	// Ready, if not nil, is called once the master answers calls, leading or not. It is given a function that fails while the master cannot work.
	Ready func(unless func() error)
}

// master is what outlives a term.
type master struct {
	Config
	files   *files.Client
	catalog *catalog.Client
	late    *late.Guard
	servers *registry.Mirror[registry.Server]
	masters *registry.Mirror[registry.Leader]
	meter   health.Meter
	leading atomic.Pointer[leader]
	fences  atomic.Int64 // Of servers that had not been told to stop, in all its terms.
	events  event.Log
	hold    clustertime.Hold
	doubt   atomic.Pointer[error] // Nil, or why the storage nodes did not vouch for the timeline when last asked.
	notedIn timeline.ID           // The timeline in which Place was last recorded. Only notePlace uses it.
	blindAt time.Time             // When it last resigned with errBlind or errSlow. It changes only between terms.

	connected time.Time                      // When it first reached etcd.
	lease     atomic.Pointer[registry.Lease] // The latest; nil before the first.
}

// leader is a master during one term.
type leader struct {
	*lead.Term
	master  *master
	resign  context.CancelCauseFunc
	began   time.Time
	started time.Time // When its parts were.

	time           *clustertime.Service
	serverMgr      *servermgr.Manager
	detector       *detector.Detector
	assigner       *assign.Assigner
	balancer       *balancer.Balancer
	tables         *tables.Manager
	replicationMgr *replication.Manager
	collector      *filegc.Collector
	eraser         *erasure.Eraser
	offsite        *offsitemgr.Manager
	streams        *streams.Manager
	replicas       *replicas.Manager
	watcher        *monitor.Watcher

	settingsTurn chan struct{} // Held, by sending, for a call to etcd about them.
	drainTurn    chan struct{} // Likewise, while a drain is judged and marked.
	removalTurn  chan struct{} // Likewise, while a master is judged and removed.
	alarms       alarms
	allServed    atomic.Pointer[time.Time] // When a status last found no tablet unserved.
}

// Run serves until ctx ends.
func Run(ctx context.Context, c Config) error {
	c.LeaseTTL = cmp.Or(c.LeaseTTL, DefaultLeaseTTL)
	c.CollectEvery = cmp.Or(c.CollectEvery, DefaultCollectEvery)
	c.LostAfter = cmp.Or(c.LostAfter, DefaultLostAfter)
	c.BucketHold = cmp.Or(c.BucketHold, filegc.DefaultHold)
	c.SiftFrom = cmp.Or(c.SiftFrom, filegc.DefaultSiftFrom)
	c.Clock = clock.OrProcess(c.Clock)
	m := &master{Config: c}
	m.Log = m.events.Tap(c.Log, c.Name)
	calls := rpc.Server{CheckCaller: c.Registry.CheckCaller}
	if err := m.connect(ctx, &calls); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	m.connected = time.Now()
	m.handleCalls(&calls)
	heartbeat.HandleReach(&calls, m.Pool)
	heartbeat.Handle(&calls, &m.meter)
	detector.HandleLatency(&calls, m.Registry)
	control.HandleRevoke(&calls, c.Keyring)
	handIn := m.bearWitness(ctx, &calls)
	m.export(&calls)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(handIn)
	running.Go(func() { c.Serve(ctx, &calls) })
	running.Go(func() { m.meter.Run(ctx, nil) })
	running.Go(func() { m.newDetector(m.servers).WatchLeader(ctx, m.Registry, m.Addr, m.Log) })
	running.Go(func() { m.watchTimeline(ctx) })
	running.Go(func() { m.keepPlaceNoted(ctx) })
	if c.Ready != nil {
		c.Ready(m.withoutEtcd)
	}
	for retry := new(backoff.Backoff); ; {
		err := m.stand(ctx)
		if errors.Is(err, errBlind) || errors.Is(err, errSlow) {
			m.blindAt = time.Now()
		}
		if errors.Is(err, errResigned) {
			_ = backoff.Sleep(ctx, standAside)
		}
		if retry.Wait(ctx) != nil {
			return nil
		}
		m.Log.Warn("standing for election again", "event", "master", "why", err)
	}
}

func (m *master) connect(ctx context.Context, calls *rpc.Server) error {
	if err := m.adoptBucket(ctx); err != nil {
		return err
	}
	err := backoff.Steps(ctx,
		func() error { return m.notePlace(ctx) },
		func() (err error) { m.files, err = files.NewClient(ctx, m.Registry, m.Pool, m.Log); return err },
		func() error { return m.noteBoot(ctx) },
		func() (err error) { m.masters, err = m.Registry.MirrorMasters(ctx); return err },
		func() (err error) { m.catalog, err = catalog.NewClient(ctx, m.Registry, m.Pool); return err },
		func() (err error) {
			if m.servers, err = m.Registry.MirrorServers(ctx); err == nil {
				m.late = discovery.NewGuard(calls, m.servers, m.Pool, m.files.HasNodeAt)
			}
			return err
		},
		func() error {
			inDoubt := func() bool { return m.doubt.Load() != nil || m.files.Unvouched() }
			timeline := discovery.Timeline{Check: m.files.CheckRecords, Successor: m.files.CheckSuccessor, InDoubt: inDoubt}
			timeline.Anchor = m.files.AnchorTable
			_, err := discovery.Register(ctx, calls, m.Registry, m.catalog, m.Pool, m.servers, timeline)
			return err
		},
	)
	if err != nil {
		return err
	}
	return m.refuseSharedBucket(ctx)
}

func (m *master) newDetector(servers *registry.Mirror[registry.Server]) *detector.Detector {
	return &detector.Detector{Pool: m.Pool, Files: m.files, Meter: &m.meter, Servers: servers}
}

// watchTimeline keeps m.doubt up to date until ctx ends.
func (m *master) watchTimeline(ctx context.Context) {
	for backoff.Sleep(ctx, timelineCheckEvery) == nil {
		_ = backoff.Until(ctx, func() error {
			err := m.files.CheckTimeline(ctx)
			if errors.Is(err, files.ErrNoVolume) { // The status asks for storage nodes already.
				return nil
			}
			if err != nil && m.doubt.Swap(&err) == nil && ctx.Err() == nil {
				m.Log.Warn("answering no questions about tables", "why", err)
			}
			return err
		})
		m.doubt.Store(nil)
	}
}

// keepPlaceNoted records the master's place in each timeline, as soon as that is known to be no copy's.
// It also vouches for the masters that reboot meanwhile.
func (m *master) keepPlaceNoted(ctx context.Context) {
	for backoff.Sleep(ctx, timelineCheckEvery) == nil {
		if m.Registry.Timeline() != m.notedIn {
			_ = m.notePlace(ctx)
		}
		_ = m.noteBoot(ctx)
	}
}

func (m *master) notePlace(ctx context.Context) error {
	in := m.Registry.Timeline()
	noted, err := m.Registry.NotePlace(ctx, m.Name, m.Place)
	if noted {
		m.notedIn = in
	}
	return err
}

func (m *master) boot() registry.Boot {
	return registry.Boot{Master: m.Name, ID: m.Clock.Uptime().Boot, Embedded: m.Members != nil}
}

func (m *master) noteBoot(ctx context.Context) (err error) {
	if m.files.BucketURL() != "" {
		_, _, err = m.Registry.NoteBoot(ctx, m.boot())
	}
	return err
}

func (m *master) adoptBucket(ctx context.Context) error {
	if m.Bucket == "" {
		return nil
	}
	return backoff.Insist(ctx, func() error { return files.AdoptBucket(ctx, m.Registry, m.Bucket) })
}

// refuseSharedBucket keeps a copy of a cluster from starting, if the store answers.
// If not, the collector still asks before it deletes anything there.
func (m *master) refuseSharedBucket(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if err := m.files.MarkBucket(ctx); errs.Is(err, errs.Precondition) {
		return err
	}
	return nil
}

// stand waits for its turn to lead, and leads. It returns why that has ended.
func (m *master) stand(ctx context.Context) error {
	lease, err := m.Registry.NewLease(ctx, m.LeaseTTL)
	if err != nil {
		return err
	}
	defer lease.Release()
	m.lease.Store(lease)
	ctx, resign := context.WithCancelCause(lease.Context())
	defer resign(nil)
	var wait time.Duration
	if !m.blindAt.IsZero() && time.Since(m.blindAt) < blindFor {
		wait = standAside
	}
	seen, err := m.Registry.Sight(ctx)
	if err != nil {
		return err
	}
	term, err := m.Registry.CampaignLate(ctx, lease, m.Name, m.Addr, wait)
	if err != nil {
		return err
	}
	elected := time.Now()
	servers, err := m.Registry.MirrorServers(ctx)
	if err != nil {
		return err
	}
	drains, err := m.Registry.MirrorDraining(ctx)
	if err != nil {
		return err
	}
	l := &leader{master: m, resign: resign, began: time.Now(), Term: &lead.Term{
		Ctx: ctx, Registry: m.Registry, AsLeader: term, Catalog: m.catalog, Files: m.files, Pool: m.Pool, Addr: m.Addr, Log: m.Log,
	}}
	l.settingsTurn, l.drainTurn, l.removalTurn = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	l.detector = m.newDetector(servers)
	l.Go(func() {
		l.detector.WatchServers(ctx, func() *servermgr.Manager {
			if m.leading.Load() != l {
				return nil
			}
			return l.serverMgr
		})
	})
	if err := l.readSettings(ctx); err != nil {
		return err
	}
	if l.time, err = clustertime.Start(l.Term, m.Name, m.Addr, m.Clock, servers, &m.hold, seen); err != nil {
		return err
	}
	l.Time = l.time
	m.Log.Info("leading", "event", "master", "took", steps.Since(elected), "why", "no other master held the lease")

	l.start(servers, drains)
	defer l.Wait()
	m.leading.Store(l)
	defer m.leading.Store(nil)
	<-ctx.Done()
	return context.Cause(ctx)
}

// start sets the parts to work, each after those that it uses.
func (l *leader) start(servers *registry.Mirror[registry.Server], drains *registry.Mirror[string]) {
	l.serverMgr = servermgr.Start(l.Term, servers, drains, &l.master.fences)
	l.time.CountAsFenced(func(id ids.Incarnation) bool { return wal.OnlyInDoubt(l.serverMgr.InDoubt(id)) })
	l.time.RelayBy(func(id ids.Incarnation) string {
		if m := l.serverMgr.Find(id); m != nil {
			if via := m.Via(); via != nil {
				return via.Addr
			}
		}
		return ""
	})
	l.Go(func() {
		if blind := l.detector.WatchCuts(l.serverMgr, l.master.Name); blind {
			l.resign(errBlind)
		}
	})
	l.Go(func() {
		if slow := detector.WatchLatency(l.serverMgr, l.master.Name, l.master.CPUTime); slow {
			l.resign(errSlow)
		}
	})
	l.assigner = assign.Start(l.Term, l.serverMgr)
	drops := droplog.Start(l.Term, droplog.MaxBytes)
	l.tables = tables.Start(l.Term, l.serverMgr, l.assigner, drops)
	l.balancer = balancer.Start(l.Term, l.serverMgr, l.assigner, l.tables.MayCut)
	l.streams = streams.Start(l.Term, l.serverMgr, l.tables)
	l.replicas = replicas.Start(l.Term, l.tables, l.streams, drops)
	l.replicationMgr = replication.New(l.AsLeader, l.Files, l.master.LostAfter, l.serverMgr.Draining, l.Log)
	l.Go(func() { l.replicationMgr.Run(l.Ctx) })
	l.collector = filegc.Start(l.Term, l.serverMgr, l.replicationMgr, filegc.Config{
		Pause: l.master.CollectEvery, Boot: l.master.boot(), Hold: l.master.BucketHold, SiftFrom: l.master.SiftFrom,
	})
	l.offsite = offsitemgr.Start(l.Term, offsitemgr.Config{
		Servers: l.serverMgr, Assigner: l.assigner, Tables: l.tables, Collector: l.collector, Clock: l.master.Clock, ReadSettings: l.readSettings,
		NotePlace: func(ctx context.Context) (bool, error) {
			return l.Registry.NotePlace(ctx, l.master.Name, l.master.Place)
		},
	})
	l.eraser = erasure.Start(l.Term, erasure.Config{
		Drops: drops, Servers: l.serverMgr, Tables: l.tables, Collector: l.collector, Replication: l.replicationMgr, Offsite: l.offsite,
	})
	l.Repeat("reading the settings", settingsEvery, l.readSettings)

	l.started = time.Now()
	l.allServed.Store(&l.started)
	l.watcher = monitor.New(monitor.Config{
		Term: l.AsLeader, Pool: l.Pool, Catalog: l.Catalog, Servers: servers.All, Pulse: l.serverMgr.TakePulse, Events: &l.master.events, Log: l.Log,
		Status: func(ctx context.Context) (*wire.Status, error) { return l.statusWith(ctx, l.replicationMgr.Glance) },
	})
	l.Go(func() { l.watcher.Run(l.Ctx, l.Note) })
}
