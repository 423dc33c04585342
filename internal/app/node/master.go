package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/app/node/bootstrap"
	"github.com/terntables/tern/internal/app/node/datadir"
	"github.com/terntables/tern/internal/app/node/logqueue"
	"github.com/terntables/tern/internal/app/node/tuning"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/master"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
)

// MasterConfig describes a master.
type MasterConfig struct {
	Config
	LeaseTTL, CollectEvery, LostAfter time.Duration
	Bucket                            string

	// ConfirmCopy lets a copy of the whole cluster serve with no tern confirm-recovery. It is off by default, because a copy at the original's
	// addresses then gives that one's clients old data. Turn it on where a person names the copy to start it, as with tern up: journal 730.
	ConfirmCopy bool

	// The rest is for the etcd member that a master embeds if Etcd is empty.

	Dir                    string
	EtcdListen, PeerListen string
	// Peers has every master's peer address by name. A lone master needs none.
	Peers map[string]string
	Join  bool // It is to be added to a cluster that runs.
}

// refusalLinger lets the other masters read a refusal before this one's stop takes their quorum away.
const refusalLinger = 2 * time.Second

var errEtcdStopped = errors.New("the embedded etcd member has stopped: unless this master has been removed, " +
	"or replaced by a copy of its folder, see above for why, and start it again")

// masterNode is a master on its way to serving.
type masterNode struct {
	*node
	config MasterConfig

	init    bootstrap.Master
	waiting atomic.Pointer[error]      // Why etcd has not started.
	serving atomic.Pointer[rpc.Server] // Nil until the timeline is confirmed.

	// outdated is the refusal that showed the master's own data to be old. It outlasts a start within the process.
	outdated *error
}

// RunMaster runs a master until ctx ends.
func RunMaster(ctx context.Context, c MasterConfig) error {
	tuning.ForMaster()
	var outdated error
	return run(ctx, c.Config, func(ctx context.Context, n *node) error {
		n.mountConsole()
		m := &masterNode{node: n, config: c, outdated: &outdated}
		m.init.Name = n.Name
		if len(n.Etcd) > 0 {
			return m.runWithOutsideEtcd(ctx)
		}
		return m.runWithOwnEtcd(ctx)
	})
}

func (m *masterNode) runWithOutsideEtcd(ctx context.Context) error {
	store, err := m.dial()
	if err != nil {
		return err
	}
	if err := m.upgradeOutsideEtcd(ctx, store); err != nil {
		return err
	}
	m.answerCalls(ctx)
	m.init.Running(registry.New(store))
	if !m.anotherLeads(ctx, registry.New(store)) { // Nobody can tell here whether that etcd has been restored from a snapshot.
		if err := proposeTimeline(ctx, store); err != nil {
			return err
		}
	}
	reg, err := m.await(ctx, m.follow(store, continuity.FollowerConfig{Tallies: true, CopyMeant: m.config.ConfirmCopy}))
	if errors.Is(err, continuity.ErrRefused) { // Callers are told why meanwhile. A person may put etcd right, or remove the objector.
		_ = backoff.Sleep(ctx, continuity.ProposeAgainAfter)
		return fmt.Errorf("%w: %w", continuity.ErrStartAgain, err)
	} else if err != nil {
		return err
	}
	return m.serve(ctx, reg, nil, nil, datadir.PlaceWithout(m.Etcd))
}

// anotherLeads reports whether a master is seen at work in these very records. Its key alone may have been restored with them,
// and servers too advance the time. But only a leader raises clock.Record.Heard.
func (m *masterNode) anotherLeads(ctx context.Context, reg *registry.Registry) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // A leader publishes the time four times meanwhile.
	defer cancel()
	leaders, err := reg.MirrorLeader(ctx)
	if err != nil || !slices.ContainsFunc(leaders.All(), func(l registry.Leader) bool { return l.Name != m.Name && l.Version == registry.Latest }) {
		return false
	}
	first, err := reg.Watermark(ctx)
	for retry := new(backoff.Backoff); err == nil && retry.Wait(ctx) == nil; {
		if now, err := reg.Watermark(ctx); err == nil && now.Heard > first.Heard {
			return true
		}
	}
	return false
}

func (m *masterNode) runWithOwnEtcd(ctx context.Context) error {
	f, err := m.claim(ctx, m.config.Dir, "master")
	if err != nil {
		return err
	}
	if _, err := embedded.FinishRecovery(etcdDir(f)); err != nil {
		return err
	}
	label := f.Label()
	config, err := m.memberConfig(ctx, f)
	if err != nil {
		return err
	}
	if err := m.upgradeMaster(ctx, f, config); err != nil {
		return err
	}
	if label.Cluster == "" {
		if err := config.DiscardUnbegun(); err != nil {
			return err
		}
	}
	if config.HadData() && !config.Join {
		m.init.Began = label.Founding
	}
	m.init.Masters, m.init.Cluster, m.init.HasData = len(config.Peers), label.Cluster, config.HadData() || config.Join
	m.answerCalls(ctx)

	m.Log.Info("starting etcd", "clients", config.AdvertiseClient, "peers", config.Peers)
	member, err := embedded.StartMember(ctx, config)
	if err != nil && embedded.DiskIsFull(err.Error()) {
		m.replaceProcess(ctx, fmt.Errorf("the disk of %s is full: %w", f.Path, err))
	}
	if err != nil {
		return err
	}
	m.atClose(member.Close)
	m.Log.Info("etcd answers")
	m.embedsEtcd.Store(true)
	m.Etcd = []string{config.AdvertiseClient}
	store, err := m.dial()
	if err != nil {
		return err
	}
	m.init.Running(registry.New(store))

	follower := m.follow(store, continuity.FollowerConfig{
		Tallies: true, Cluster: label.Cluster, Seen: label.Seen(), Remember: f.Remember, TurnedAway: member.TurnedAway,
		OwnFolder: f.IsOwn(), CopyMeant: m.config.ConfirmCopy,
	})
	watching := m.stopWith(member)
	reg, err := m.await(ctx, follower)
	// A folder that was recovered and then given up has no other member, but its peers may be able to serve.
	leftItsPeers := len(member.Names()) == 1 && len(config.Peers) > 1
	if refused := follower.Refused(); err != nil && refused != nil && (member.HasCheckpoint() || leftItsPeers) {
		watching()
		if leftItsPeers || refused.Holds(label.Seen()) { // This master has no more than what was refused.
			*m.outdated = err
		}
		return m.rollBack(ctx, member, err)
	} else if err != nil {
		return err
	}
	*m.outdated = nil
	if err := member.Confirm(); err != nil {
		return err
	}
	return m.serve(ctx, reg, member, m.openNotes(f), f.Place())
}

// openNotes returns nil if it fails, as on a full disk. The master then bears witness to no log.
func (m *masterNode) openNotes(f *datadir.Folder) disk.FS {
	notes, err := disk.Open(filepath.Join(f.Path, "notes"))
	if err != nil {
		m.Log.Warn("keeping no notes for logs", "error", err)
		return nil
	}
	m.atClose(func() { _ = notes.Close() })
	return notes
}

// stopWith stops the node if its member stops, unless the result is called first.
func (m *masterNode) stopWith(member *embedded.Member) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	m.atClose(cancel)
	go func() {
		select {
		case <-member.Stopped():
			if ctx.Err() == nil {
				m.stop(errEtcdStopped)
			}
		case <-member.Stuck():
			if ctx.Err() == nil {
				m.Log.Warn("etcd does not follow a quorum: starting again")
				m.stop(continuity.ErrStartAgain)
			}
		case <-ctx.Done():
		}
	}()
	return cancel
}

// rollBack undoes a start that the storage nodes have refused, so that a master with newer data can lead the next.
func (m *masterNode) rollBack(ctx context.Context, member *embedded.Member, why error) error {
	m.Log.Error("undoing the start of etcd, and waiting for a master with newer records", "why", why)
	_ = backoff.Sleep(ctx, refusalLinger)
	if err := member.RollBack(); err != nil {
		return err
	}
	return continuity.ErrStartAgain
}

func (m *masterNode) serve(ctx context.Context, reg *registry.Registry, members kv.Members, notes disk.FS, place string) error {
	c := m.config
	return master.Run(ctx, master.Config{
		Name: m.Name, Addr: m.addr, Registry: reg, Pool: m.pool, Members: members, Notes: notes, Keyring: m.tokens(),
		LeaseTTL: c.LeaseTTL, CollectEvery: c.CollectEvery, LostAfter: c.LostAfter, Log: m.Log, Ready: m.readyUnless,
		Metrics: m.metrics, Bucket: c.Bucket, Place: place, Clock: machineClock(), CPUTime: tuning.CPUTime,
		Serve: func(ctx context.Context, calls *rpc.Server) {
			m.serving.Store(calls)
			<-ctx.Done()
		},
	})
}

// proposeTimeline has the storage nodes check records that have been read from a disk.
func proposeTimeline(ctx context.Context, store kv.Store) error {
	return backoff.Insist(ctx, func() error {
		err := registry.New(store).Propose(ctx, timeline.Restart)
		if errs.Is(err, errs.NotServing) { // There is no cluster yet.
			return nil
		}
		return err
	})
}

func (m *masterNode) memberConfig(ctx context.Context, f *datadir.Folder) (_ embedded.MemberConfig, err error) {
	c, label := m.config, f.Label()
	member := embedded.MemberConfig{
		Name: m.Name, Dir: etcdDir(f), Peers: c.Peers, Join: c.Join, Certs: m.certs, Log: m.Log,
		Founding: func() string { return m.foundingOrder(f) },
		Resumed:  proposeTimeline, NeverLeads: *m.outdated != nil,
	}
	if err := checkPeers(m.Name, c.Peers, c.Join, func() bool { return member.HadData() || m.somePeerListens(ctx) }); err != nil {
		return member, err
	}
	if member.ListenClient, err = m.probe(ctx, "etcd-listen", c.EtcdListen); err != nil {
		return member, err
	}
	if member.ListenPeer, err = m.probe(ctx, "peer-listen", c.PeerListen); err != nil {
		return member, err
	}
	if member.AdvertiseClient, err = advertised(member.ListenClient, ""); err != nil {
		if member.AdvertiseClient, err = advertised(member.ListenClient, hostOf(m.addr)); err != nil {
			return member, err
		}
	}
	if m.certs != nil && m.certs.Covers(hostOf(member.AdvertiseClient)) != nil { // It is in numbers, and the certificate has only names.
		member.AdvertiseClient, _ = advertised(member.ListenClient, hostOf(m.addr))
	}
	if len(member.Peers) == 0 {
		member.Peers = map[string]string{m.Name: member.ListenPeer}
	}
	if m.certs != nil { // A renewal must not lose a name of its etcd that the certificate has now.
		_, _ = m.certs.Require(hostOf(member.AdvertiseClient)), m.certs.Require(hostOf(member.Peers[m.Name]))
	}
	member.Waiting = m.reportWaits(*m.outdated)
	member.Fatal = func(why error) { m.replaceProcess(ctx, why) }
	member.FlushLog = logqueue.Stderr.Flush
	member.Rejoining = func(ctx context.Context, others kv.Store) error {
		err := mayCatchUp(ctx, registry.New(others), label, f.Path)
		if err == nil {
			m.Log.Info("the other masters have a quorum: catching up from them")
		}
		return err
	}
	return member, nil
}

var processBegan = time.Now()

// replaceProcess runs the program afresh in this process, and never returns. etcd cannot be closed once it has failed to write.
func (m *masterNode) replaceProcess(ctx context.Context, why error) {
	const leastLife = 2 * time.Second // Paces a master that cannot start.
	m.Log.Error("starting the process again", "why", why)
	_ = backoff.Sleep(ctx, leastLife-time.Since(processBegan))
	if program, err := os.Executable(); err == nil && ctx.Err() == nil {
		logqueue.Stderr.Flush()
		m.Log.Error("stopping", "why", execAgain(program))
	}
	logqueue.Stderr.Flush()
	os.Exit(1)
}

// foundingOrder returns the cluster that the master is to found, once that is in its label.
func (m *masterNode) foundingOrder(f *datadir.Folder) string {
	cluster := m.init.Ordered()
	if cluster == "" {
		return ""
	}
	if err := f.NoteFounding(cluster); err != nil { // Only a founding that is cut short needs it.
		m.Log.Warn("founding a cluster without a note of that in the label", "error", err)
	}
	return cluster
}

func etcdDir(f *datadir.Folder) string { return filepath.Join(f.Path, "etcd") }

// reportWaits returns a function that tells callers why etcd has not started, and now and then the log.
func (m *masterNode) reportWaits(outdated error) func(why error) {
	const quietAtFirst, logEvery = time.Second, 10 * time.Second
	next := time.Now().Add(quietAtFirst)
	return func(why error) {
		if outdated != nil {
			why = fmt.Errorf("it waits for a master with newer records than its own: %w", outdated)
			why = embedded.Summarized(why, "its folder is an old copy, and a master with newer records must start")
		}
		m.waiting.Store(&why)
		if time.Now().After(next) {
			m.Log.Warn("waiting", "why", why)
			next = time.Now().Add(logEvery)
		}
	}
}

// mayCatchUp returns nil if a master can give up its own data for that of the others, and lose nothing by it.
// If the error is not final, it should ask again.
func mayCatchUp(ctx context.Context, others *registry.Registry, own datadir.Label, path string) error {
	theirs, err := others.Identity(ctx)
	switch {
	case err != nil:
		return err
	case theirs.Joinable() != nil:
		return errs.New(errs.Precondition, "%w", theirs.Joinable())
	case theirs.State != timeline.Confirmed && own.Cluster != "" && own.Cluster != theirs.Cluster:
		return errs.New(errs.NotServing, "'tern init' has been run on other masters, for %w: give them back their folders. %s",
			embedded.ErrAnotherCluster, theirs.Objection)
	case theirs.State != timeline.Confirmed:
		return errs.New(errs.NotServing, "the storage nodes have not confirmed that the other masters' records are up to date. %s", theirs.Objection)
	case own.Cluster != "" && own.Cluster != theirs.Cluster:
		return errs.New(errs.Precondition, "the folder %s belongs to %w (%s, and the other masters' is %s): "+
			"check --peers, and stop any master on which 'tern init' was run by mistake. Keep this folder: it may have the only records of its cluster",
			path, embedded.ErrAnotherCluster, own.Cluster, theirs.Cluster)
	case !theirs.Holds(own.Seen()) && !theirs.Settled(own.Timeline):
		return errs.New(errs.Precondition, "the folder %s has newer records than the other masters: it has %s. "+
			"Stop them, and see 'tern recover-master --help'; or give its records up, by moving the folder aside. Keep it until you have checked every table",
			path, theirs.Lacks(own.Seen(), int64(theirs.Revision)))
	}
	return nil
}

// Recovery describes a run of RecoverMaster.
type Recovery struct {
	Dir        string
	AcceptLoss bool
	// These two are for a folder whose label has been lost, or has never named a cluster.
	Name, Cluster string
}

// RecoverMaster makes the stopped master that has a folder the only master of its cluster, and holds back all
// deletes. It returns the name of a copy of the master's records as they were, if it had any.
func RecoverMaster(ctx context.Context, r Recovery) (name, backup string, err error) {
	if r.Cluster != "" && !r.AcceptLoss {
		return "", "", errors.New("--cluster-id needs --accept-loss")
	}
	var f *datadir.Folder
	if name = r.Name; name != "" {
		f, err = datadir.Claim(ctx, r.Dir, "master "+name)
	} else {
		f, name, err = datadir.ClaimLabelled(ctx, r.Dir, "master")
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", "", fmt.Errorf("%w. If every master's folder is lost, see 'tern recover-master --help'", err)
	} else if err != nil {
		return "", "", err
	}
	defer f.Release()
	labelled := f.Label().Cluster
	cluster := cmp.Or(r.Cluster, labelled)
	if labelled != "" && labelled != cluster {
		return "", "", fmt.Errorf("the folder %s belongs to cluster %s, and not to %s: name another folder", r.Dir, labelled, cluster)
	}
	if err := f.Upgrade(); err != nil {
		return "", "", err
	}
	mayBeEmpty := r.AcceptLoss && cluster != ""
	backup, err = embedded.Recover(ctx, name, etcdDir(f), mayBeEmpty, func(own kv.Store) error {
		switch records := registry.New(own); {
		case mayBeEmpty:
			return records.ProposeWithoutRecords(ctx, cluster)
		case r.AcceptLoss:
			return records.Propose(ctx, timeline.AcceptedLoss)
		default:
			return records.Propose(ctx, timeline.Recovery)
		}
	})
	return name, backup, errors.Join(err, f.GiveToOwner())
}

// somePeerListens tells a master that has lost its disk from one of a new cluster, whose peers all refuse an even number too.
func (m *masterNode) somePeerListens(ctx context.Context) bool {
	addrs := slices.Collect(maps.Values(m.config.Peers))
	return slices.Contains(parallel.Map(len(addrs), addrs, func(addr string) bool { return listens(ctx, addr) }), true)
}

func listens(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, err := rpc.TCP{}.Dial(ctx, addr)
	return err == nil && conn.Close() == nil
}

// checkPeers lets the masters of a cluster that exists be an even number, as they must between the removal of one and the arrival of the next.
func checkPeers(self string, peers map[string]string, join bool, exists func() bool) error {
	switch {
	case join && len(peers) < 2:
		return errors.New("--join needs --peers, with this master and at least one that is running")
	case len(peers) == 0:
		return nil
	case len(peers)%2 == 0 && !join && !exists():
		return fmt.Errorf("--peers lists %d masters: they decide by majority, so run an odd number, such as 1 or 3 "+
			"(if this one has lost its disk, start the others first)", len(peers))
	case peers[self] == "":
		return fmt.Errorf("--peers does not list %s: list every master, this one too, by its --name", self)
	}
	return checkAddrs("peers", slices.Collect(maps.Values(peers))...)
}
