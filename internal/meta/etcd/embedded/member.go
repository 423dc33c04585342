// Package embedded runs a member of etcd inside a master, and keeps it from voting or answering with data that may be old.
package embedded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/certs"
)

const (
	// maxLearners is more masters than any cluster has.
	maxLearners = 16
	// leftOutSeconds is many times what a member takes to join a quorum that it can hear.
	leftOutSeconds = 3
	// neverLeadsFor is how long old members wait for a newer one before they try by themselves
	// again. A person may have replaced the storage node that objected.
	neverLeadsFor = 30 * time.Second
)

// MemberConfig describes one member of an embedded etcd cluster. All addresses
// are host:port.
type MemberConfig struct {
	Log *slog.Logger // For etcd's own errors. Nil is the default one.

	Name string
	Dir  string

	ListenClient, ListenPeer string
	AdvertiseClient          string
	// Peers has the members' peer addresses by name, this one's included. To found a
	// cluster it takes them all. After that etcd knows better, and any that runs will do.
	Peers map[string]string
	// Join lets a member with no data be added to the cluster of its peers.
	Join bool
	// NeverLeads is for a member whose own data is known to be old. It ends with Member.Confirm, or after neverLeadsFor.
	NeverLeads bool
	// Certs, if set, makes clients and peers alike show a certificate, and be shown one.
	Certs *certs.Folder

	// Founding, if set, returns a token once a member with no data is to found a cluster, and "" until then.
	// All its founders need the same one. Without it, such a member only waits for a quorum to catch up from.
	Founding func() (token string)
	// Rejoining, which only a member with peers needs, is called before it gives up its data for
	// theirs. An error leaves the data alone. A final one ends the start, and any other delays it.
	Rejoining func(ctx context.Context, others kv.Store) error
	// Resumed, if set, is called when the member has started from its own data, which may be an
	// old copy, and before it answers any client. An error ends the start.
	Resumed func(ctx context.Context, own kv.Store) error
	// Waiting, if set, is told again and again why the member has not started.
	Waiting func(why error)
	// Fatal, if set, is called in place of etcd's panic when a full disk or an old folder has stopped it. It must end or replace the process.
	Fatal func(why error)
	// FlushLog, if not nil, is called before etcd ends the process for any other cause.
	FlushLog func()

	mustRejoin   bool  // A start from its own data has left it out of the quorum.
	leaderMisses int   // How often this rejoin has found no leader.
	smallQuota   int64 // For tests.
}

func (c MemberConfig) waits(why error) {
	if c.Waiting != nil {
		c.Waiting(why)
	}
}

// Member is a running member.
type Member struct {
	config    MemberConfig
	etcd      *embed.Etcd
	ports     *ports
	admitted  atomic.Bool
	unapplied atomic.Int64 // Bytes of failed transactions that boundLog has yet to count.
	logLevel  zap.AtomicLevel
	closing   sync.Once
	stuck     chan struct{}

	turnedAway  atomic.Pointer[turnedAway] // The latest.
	unconfirmed bool                       // It has started from data that may be old. Member.Confirm does not change this.
}

// StartMember starts a member and waits until it has joined a quorum.
func StartMember(ctx context.Context, c MemberConfig) (*Member, error) {
	for {
		if m, err := startOnce(ctx, c); !errors.Is(err, errLeftOut) {
			return m, err
		}
		c.mustRejoin = true
	}
}

func startOnce(ctx context.Context, c MemberConfig) (*Member, error) {
	if !c.hasData() { // A crash may have cut a rollback short.
		if err := c.restoreCheckpoint(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	how, err := c.prepare(ctx)
	if err == nil {
		err = os.MkdirAll(c.Dir, 0o700) // A member that rejoins has put it aside, and notes the others' runs there before etcd starts.
	}
	if err != nil {
		return nil, err
	}
	m, cfg := &Member{config: c, stuck: make(chan struct{}), logLevel: zap.NewAtomicLevelAt(zap.ErrorLevel)}, c.embedded()
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{NameKey: "name", MessageKey: "message"})
	lines := slog.NewLogLogger(cmp.Or(c.Log, slog.Default()).Handler(), slog.LevelError).Writer()
	core := zapcore.NewCore(encoder, zapcore.AddSync(lines), m.logLevel)
	logger := zap.New(core, zap.WithPanicHook(fatalHook{c, zapcore.WriteThenPanic}), zap.WithFatalHook(fatalHook{c, zapcore.WriteThenFatal}))
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger.Named("etcd"))
	cfg.GRPCAdditionalServerOptions = m.serverOptions()
	cfg.InitialClusterToken = cmp.Or(how.token, cfg.InitialClusterToken)
	if how.addedTo != "" {
		cfg.ClusterState, cfg.InitialCluster = embed.ClusterStateFlagExisting, how.addedTo
	}
	fromOwnData := how.token == "" && how.addedTo == ""
	var logged int64
	var counting sync.WaitGroup
	if fromOwnData {
		counting.Go(func() { // While etcd reads the log too.
			_, entries, _ := offline.ReadLog(filepath.Join(c.dataDir(), "wal")) // prepare has found it sound.
			logged = bytesOf(entries)
		})
		sendRun(cfg, how.run)
	}
	m.unconfirmed = fromOwnData && !how.keepsVote && c.Resumed != nil
	err = m.start(ctx, c, cfg, how)
	if counting.Wait(); err == nil && m.stalled(ctx, how) {
		m.stop(false)
		err = m.start(ctx, c, cfg, how)
	}
	if err != nil {
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	cmp.Or(c.Log, slog.Default()).Info("etcd has read its data, and looks for a quorum")
	go m.endLeases()
	go m.handOverIfSlow()
	if err = c.syncNames(); err == nil {
		err = m.awaitReady(ctx, fromOwnData)
	}
	if err == nil {
		m.keepSpace(logged)
	}
	if err == nil && how.token != "" {
		err = m.padLog(ctx)
	}
	starting, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	reportStuck := sync.OnceFunc(func() { abandon(errLeftOut); close(m.stuck) })
	if err == nil {
		m.etcd.Server.GoAttach(func() { m.noticeStuck(ctx, reportStuck) }) // It reads the database.
	}
	if err == nil && m.unconfirmed {
		err = c.Resumed(starting, m.inProcess())
	}
	if err == nil {
		err = m.readdress(starting, c.peerURL())
	}
	if err != nil {
		m.Close()
		return nil, cmp.Or(context.Cause(starting), err)
	}
	claiming, stop := m.untilStopping(starting)
	defer stop()
	m.ports.beginMarkers(claiming, m.etcd.Server, m.inProcess(), c, fromOwnData && !how.keepsVote, reportStuck)
	m.admitted.Store(claiming.Err() == nil) // If not, the caller hears from Stuck, Stopped or its own context.
	return m, offline.Discard(c.asideDir())
}

func (m *Member) serverOptions() []grpc.ServerOption {
	options := append(append(survivingRemoval(), m.countingFailedTransactions()), m.checkingRequirements()...)
	options = append(options, grpc.ChainUnaryInterceptor(compressingLists), grpc.ChainStreamInterceptor(batchingWatches()))
	return append(options, choosingLeaseIDs(), grpc.InTapHandle(m.gate))
}

// inProcess returns a client that needs no port, and no Close.
func (m *Member) inProcess() kv.Store { return etcd.Over(v3client.New(m.etcd.Server)) }

// start runs etcd, cut off from the members that are gone, and serves its two ports.
func (m *Member) start(ctx context.Context, c MemberConfig, cfg *embed.Config, how startPlan) (err error) {
	if m.ports, err = c.listen(ctx); err != nil {
		return err
	}
	m.ports.unconfirmed.Store(m.unconfirmed)
	m.ports.runs.own = how.run
	for id, run := range how.othersRuns {
		m.ports.runs.note(id, run)
	}
	if c.Certs != nil {
		var kept string
		kept, m.ports.releasePair = keptPair(c.Certs)
		pair := cmp.Or(kept, filepath.Join(c.Certs.Dir, certs.NodeFile)) // Which etcd reads whenever it connects to a peer.
		cfg.PeerTLSInfo = transport.TLSInfo{CertFile: pair, KeyFile: pair, TrustedCAFile: filepath.Join(c.Certs.Dir, certs.AuthorityFile)}
	}
	if m.etcd, err = embed.StartEtcd(cfg); err != nil {
		m.ports.close()
		if how.addedTo != "" && strings.Contains(err.Error(), "error validating peerURLs") { // The members have changed since it was added.
			return errLeftOut
		}
		return err
	}
	for _, id := range how.gone {
		m.etcd.Server.CutPeer(types.ID(id))
	}
	m.ports.serve(m.etcd)
	return nil
}

var (
	errNoQuorum = waitReason{
		errors.New("etcd has no quorum: most of the masters must run, and reach each other at the addresses in --peers"),
		"it has no quorum: most of the masters must run",
	}
	errLeftOut = errors.New("the other members have a quorum without this one")

	errStoppedEarly = errors.New("starting etcd: it stopped before it was ready. It does so when another master says that this one was removed, " +
		"as one does on whose folder 'tern recover-master' was run, or that another process has been started from a copy of its folder")
)

// awaitReady waits for a quorum. With old data, the member may know the others by IDs that they no
// longer have, and never hear from them. So if it could rejoin, it gives up when they go on without it.
func (m *Member) awaitReady(ctx context.Context, couldRejoin bool) error {
	for began, leftOut := time.Now(), 0; leftOut < leftOutSeconds; {
		m.config.waits(errNoQuorum)
		select {
		case <-m.etcd.Server.ReadyNotify():
			return m.promote(ctx)
		case err := <-m.etcd.Err():
			return fmt.Errorf("starting etcd: %w", err)
		case <-m.Stopped():
			return errStoppedEarly
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
		if m.config.NeverLeads && time.Since(began) > neverLeadsFor {
			m.ports.neverLeads.Store(false)
		}
		if couldRejoin && m.config.othersHaveQuorum(ctx, m) {
			leftOut++
		} else {
			leftOut = 0
		}
	}
	return errLeftOut
}

// othersHaveQuorum stops asking as soon as m is ready.
func (c MemberConfig) othersHaveQuorum(ctx context.Context, m *Member) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-m.etcd.Server.ReadyNotify():
			cancel()
		case <-ctx.Done():
		}
	}()
	others := c.reachQuorum(ctx, c.survey(ctx))
	if others != nil {
		others.Close()
	}
	return others != nil
}

func (m *Member) gate(ctx context.Context, call *tap.Info) (context.Context, error) {
	if !m.admitted.Load() || m.stopping() {
		return nil, status.Error(codes.Unavailable, "this member is starting or stopping")
	}
	return ctx, refuseEarlierLease(call)
}

func (m *Member) stopping() bool {
	select {
	case <-m.etcd.Server.StoppingNotify():
		return true
	default:
		return false
	}
}

func (c MemberConfig) embedded() *embed.Config {
	urls := func(addr string) []url.URL { return []url.URL{{Scheme: certs.Scheme(c.Certs.Node()), Host: addr}} }
	var peers []string
	for _, name := range slices.Sorted(maps.Keys(c.Peers)) {
		peers = append(peers, name+"="+c.url(c.Peers[name]))
	}
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = c.Name, c.Dir
	cfg.ListenClientUrls, cfg.ListenPeerUrls = nil, nil // See ports.
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = urls(c.AdvertiseClient), urls(c.Peers[c.Name])
	if c.Certs != nil {
		cfg.TlsMinVersion = "TLS1.3"
	}
	cfg.InitialCluster = strings.Join(peers, ",")
	// Half etcd's defaults, so that an election fits well within a lease.
	cfg.TickMs, cfg.ElectionMs = 50, 500
	// By default etcd keeps all history, until its quota is full.
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	cfg.QuotaBackendBytes = c.quota()
	// The check would refuse a member that rejoins within 5 s of another's start.
	cfg.StrictReconfigCheck = false
	// By default, one learner that never catches up would keep every other master from rejoining.
	cfg.MaxLearners = maxLearners
	return cfg
}

// Stopped is closed if the member stops by itself.
func (m *Member) Stopped() <-chan struct{} { return m.etcd.Server.StopNotify() }

// Close stops the member. It may be called again.
func (m *Member) Close() { m.closing.Do(func() { m.stop(true) }) }

func (m *Member) stop(handOver bool) {
	m.logLevel.SetLevel(zap.PanicLevel) // It reports each socket that it closes as an error.
	defer m.logLevel.SetLevel(zap.ErrorLevel)
	if m.admitted.Load() && !m.stopping() {
		if handOver {
			_ = m.etcd.Server.TryTransferLeadershipOnShutdown() // Failing that, there is an election.
		}
		// etcd closes its database without waiting for the calls that read it, and they would panic.
		m.ports.grpc.Stop()
	}
	m.etcd.Server.HardStop()
	m.ports.close()
	m.etcd.Close()
}
