package embedded

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/rpc/certs"
)

// Raft assumes that a member never forgets what it has voted for or stored, and
// a member cannot tell from its own disk that the disk is an old copy. So one
// that returns while the others have a quorum uses its disk only as resume.go allows. Otherwise it
// puts its data aside, has itself removed, comes back as a learner under a new
// identity, and votes again once it has caught up. Only when the others need it
// for a quorum does it start from what it has, and then only if that shows no damage.
// What it has may still be old: see checkpoint.go. A member with no data never votes, unless a
// person has told it to found a cluster.

const (
	// A peer has dialTimeout to show that its process is there, and then peerTimeout to
	// answer. To take a busy one for absent is to start from a disk that may be empty or old.
	dialTimeout = 300 * time.Millisecond
	peerTimeout = 3 * time.Second
	// leaderAttempts is how often a member looks for the leader before it gives up its vote.
	leaderAttempts = 3
	// applyWait is how long a peer on a busy machine has to apply a change of members.
	applyWait = 5 * time.Second
	// announceWait is many times what one round of Raft takes.
	announceWait = 200 * time.Millisecond
	// maxMembersBytes is far more than any list of members.
	maxMembersBytes = 1 << 20
)

func (c MemberConfig) url(addr string) string { return certs.Scheme(c.Certs.Node()) + "://" + addr }
func (c MemberConfig) peerURL() string        { return c.url(c.Peers[c.Name]) }
func (c MemberConfig) asideDir() string       { return c.Dir + ".old" }
func (c MemberConfig) hasData() bool          { return wal.Exist(filepath.Join(c.dataDir(), "wal")) }

// HadData reports whether the member has ever been part of a cluster, as far as its folder shows.
func (c MemberConfig) HadData() bool {
	return c.hasData() || c.hasAside() || offline.Exists(c.checkpointDir())
}

// startPlan says how a member is to start. With neither of the first two, it is from its own data.
type startPlan struct {
	token     string // If it founds a cluster.
	addedTo   string // The members, in etcd's notation, if it has been added to them anew.
	keepsVote bool   // It starts from its own data, among others that have a quorum without it.
	run       uint64 // If it starts from its own data: see runs.go.

	othersRuns map[string]uint64 // If the others have a quorum: the highest that the others know of, by ID.

	// These are for a member that keeps its vote, if the members have changed while it was off, or if it may be sent a snapshot.
	gone       []uint64 // Those that were removed.
	missedFrom uint64   // The first index that its log lacks.
}

// prepare waits until the member can start in some way.
func (c MemberConfig) prepare(ctx context.Context) (startPlan, error) {
	damage := sync.OnceValue(c.damage)
	began := time.Now()
	smallest := 0
	for retry := new(backoff.Backoff); ; {
		var token string
		if c.Founding != nil && !c.HadData() {
			token = c.Founding()
		}
		var why error
		var others *etcd.Client
		if token == "" {
			others = c.reachQuorum(ctx, c.surveyAbove(ctx, smallest))
		}
		switch {
		case token != "":
			why = c.checkRoom()
			if why == nil {
				return startPlan{token: token}, nil
			}
		case others != nil:
			var plan startPlan
			plan, why = c.rejoin(ctx, others)
			others.Close()
			if errors.Is(why, ErrAnotherCluster) && smallest == 0 && len(c.Peers) > 1 { // It may be a stray master's. If it is most masters', it is met again.
				smallest = len(c.Peers)/2 + 1
				continue
			}
			if why == nil || errs.KindOf(why).Final() {
				return plan, why
			}
		case !c.hasData():
			why = fmt.Errorf("%s is empty, and no quorum of other masters runs to catch up from. "+
				"If this cluster is new, run 'tern init'; if not, start the other masters or bring back the folder", c.Dir)
			why = waitReason{why, "its folder is empty"}
		case damage() == nil && c.NeverLeads && time.Since(began) < neverLeadsFor && c.storedAlone():
			why = errNoQuorum // It would elect itself, and its peers would take it for a quorum and wait for it.
		case damage() == nil:
			members, _ := offline.Members(c.Dir) // damage has read them.
			return startPlan{run: c.nextRun(ctx, members)}, c.prepareOwnData()
		case len(c.Peers) == 1:
			return startPlan{}, fmt.Errorf("%w; a lone master has nobody to catch up from, so it refuses to serve: "+
				"bring back a sound copy of its newest folder", damage())
		default:
			why = fmt.Errorf("%w; the other masters must have a quorum for this one to catch up from", damage())
			why = waitReason{why, "it cannot use its folder, and needs a quorum of other masters to catch up from"}
		}
		c.waits(why)
		if err := retry.Wait(ctx); err != nil {
			return startPlan{}, err
		}
	}
}

// prepareOwnData fails if the other members could not find this one, and makes a checkpoint if there are any.
func (c MemberConfig) prepareOwnData() error {
	members, err := offline.Members(c.Dir)
	if err != nil || len(members) < 2 {
		return err
	}
	var known []string
	var listed, named bool
	for _, m := range members {
		known = append(known, m.Name+"="+etcd.HostPort(m.PeerURLs[0]))
		listed = listed || etcd.HostPort(m.PeerURLs[0]) == c.Peers[c.Name]
		named = named || m.Name == c.Name
	}
	if named && !listed {
		slices.Sort(known)
		return fmt.Errorf("this master's peer address is now %s, but the masters know each other as %s: start them with those --peers. "+
			"To give them new addresses, see 'tern recover-master --help'", c.Peers[c.Name], strings.Join(known, ","))
	}
	if err := c.makeCheckpoint(); err != nil { // Only an old copy among the masters' folders would make it needed.
		cmp.Or(c.Log, slog.Default()).Warn("starting etcd without a checkpoint", "error", err)
	}
	return offline.SkipUsedTerms(filepath.Join(c.dataDir(), "wal"), time.Now())
}

func (c MemberConfig) hasAside() bool { return offline.Exists(c.asideDir()) }

// damage says what is wrong with the member's data, if anything.
func (c MemberConfig) damage() error {
	if err := offline.Inspect(c.Dir); err != nil {
		return fmt.Errorf("etcd's data in %s is damaged (%w)", c.Dir, err)
	}
	return c.checkOwner()
}

// checkOwner fails if the data is a copy of another member's. Two processes would then vote under one ID.
func (c MemberConfig) checkOwner() error {
	members, err := offline.Members(c.Dir)
	if err != nil || len(members) < 2 { // A member that is alone may take any name.
		return err
	}
	id, err := offline.MemberID(c.Dir)
	if err != nil {
		return err
	}
	for _, m := range members {
		addr := etcd.HostPort(m.PeerURLs[0])
		own := m.Name == c.Name || m.Name == "" && addr == c.Peers[c.Name] // It has no name until it has announced itself.
		if m.ID == id && !own {
			return fmt.Errorf("etcd's data in %s is a copy of another master's (%s at %s), and this one must not vote with it", c.Dir, m.Name, addr)
		}
	}
	return nil
}

// storedAlone reports whether the member's data lists no other member, as after Recover.
func (c MemberConfig) storedAlone() bool {
	members, err := offline.Members(c.Dir)
	return err == nil && len(members) == 1
}

// survey asks the other members about the cluster. It returns the client
// addresses of the running voters, if there are enough of them for a quorum.
func (c MemberConfig) survey(ctx context.Context) (voters []string) { return c.surveyAbove(ctx, 0) }

// surveyAbove is survey, but passes over members of a cluster that has fewer than the smallest number of voters.
func (c MemberConfig) surveyAbove(ctx context.Context, smallest int) (voters []string) {
	addrs, size := slices.Collect(maps.Values(c.Peers)), 0
	for i := 0; i < len(addrs); i++ {
		if addrs[i] == c.Peers[c.Name] {
			continue
		}
		peers, err := c.askPeer(ctx, addrs[i])
		if err != nil {
			continue
		}
		peers = slices.DeleteFunc(peers, func(p peer) bool { return p.IsLearner || len(p.PeerURLs) == 0 })
		if len(peers) < smallest {
			continue
		}
		size = len(peers)
		for _, p := range peers {
			switch addr := etcd.HostPort(p.PeerURLs[0]); {
			case addr == c.Peers[c.Name]:
			case addr == addrs[i]:
				voters = append(voters, p.ClientURLs...)
			case !slices.Contains(addrs, addr):
				addrs = append(addrs, addr)
			}
		}
	}
	if len(voters) <= size/2 {
		voters = nil
	}
	return voters
}

func (c MemberConfig) askPeer(ctx context.Context, addr string) ([]peer, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	absent := time.AfterFunc(dialTimeout, cancel)
	defer absent.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil {
			absent.Stop()
		}
	}})
	response, err := certs.Get(ctx, c.Certs.Node(), addr, "/members")
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	var peers []peer
	err = json.NewDecoder(io.LimitReader(response.Body, maxMembersBytes)).Decode(&peers)
	return peers, err
}

// reachQuorum returns a client of the members, or nil if they cannot commit a write. A read would prove less:
// a member whose log can take no entry still answers its leader's heartbeats.
func (c MemberConfig) reachQuorum(ctx context.Context, endpoints []string) *etcd.Client {
	if len(endpoints) == 0 {
		return nil
	}
	client, err := etcd.Dial(endpoints, c.Certs.Node())
	if err != nil {
		return nil
	}
	if !client.Commits(ctx) {
		client.Close()
		return nil
	}
	return client
}

// errQuorumLost makes prepare begin again, with the member's data as it was.
var errQuorumLost = errors.New("the other masters have just lost their quorum")

// rejoin makes the member a learner with no data, unless it can keep its vote. If it is cut short, the next
// start finds no data but some aside, and does it again.
func (c MemberConfig) rejoin(ctx context.Context, others *etcd.Client) (startPlan, error) {
	if err := c.Rejoining(ctx, others); err != nil {
		return startPlan{}, err
	}
	var members []*etcdserverpb.Member
	listing, cancel := context.WithTimeout(ctx, etcd.ElectionWait)
	defer cancel()
	if backoff.Until(listing, func() (err error) { members, err = others.Members(listing); return err }) != nil {
		return startPlan{}, errQuorumLost
	}
	if err := c.mayBeAmong(members); err != nil {
		return startPlan{}, err
	}
	if err := c.checkRoom(); err != nil { // Before it gives up its vote.
		return startPlan{}, err
	}
	othersRuns := c.askRuns(ctx, members) // Before it gives up its vote.
	plan, why := c.keepVote(ctx, members)
	if why == nil {
		plan.othersRuns = othersRuns
		return plan, nil
	}
	if c.hasData() {
		if !others.Commits(ctx) { // That may be why it could not keep its vote, which they now need.
			return startPlan{}, errQuorumLost
		}
		if c.leaderMisses++; errors.Is(why, errNoLeader) && c.leaderMisses < leaderAttempts { // They have one now.
			return c.rejoin(ctx, others)
		}
		cmp.Or(c.Log, slog.Default()).Info("putting etcd's data aside, and copying the other masters'", "why", why)
	}
	if err := c.putAside(); err != nil {
		return startPlan{}, errs.New(errs.Precondition, "putting etcd's data aside: %w", err)
	}
	err := backoff.Until(ctx, func() (err error) {
		if members, err = others.ReplaceWithLearner(ctx, c.peerURL()); err != nil {
			c.waits(fmt.Errorf("the other masters have yet to add this one again: %w", err))
		}
		return err
	})
	var named []string
	for _, m := range members {
		name := fmt.Sprint(m.ID) // Only our own matters.
		if c.isSelf(m) {
			name = c.Name
			c.awaitKnown(ctx, m.ID, members)
		}
		named = append(named, name+"="+m.PeerURLs[0])
	}
	return startPlan{addedTo: strings.Join(named, ","), othersRuns: othersRuns}, err
}

// putAside leaves the member no data. What is aside shows that it has had some, and so
// makes way only for other data.
func (c MemberConfig) putAside() error {
	if c.hasAside() && !c.hasData() {
		return offline.Discard(c.Dir)
	}
	if err := os.RemoveAll(c.asideDir()); err != nil {
		return err
	}
	return offline.Move(c.Dir, c.asideDir()) // A power cut must not give a removed member its data back.
}

// awaitKnown waits until the others list this member's new ID. etcd takes the list of the
// first that answers, and from one that lags it would take up the ID that was removed.
func (c MemberConfig) awaitKnown(ctx context.Context, id uint64, members []*etcdserverpb.Member) {
	ctx, cancel := context.WithTimeout(ctx, applyWait)
	defer cancel()
	parallel.Each(len(members), members, func(_ int, m *etcdserverpb.Member) {
		for retry := new(backoff.Backoff); m.ID != id; {
			list, err := c.askPeer(ctx, etcd.HostPort(m.PeerURLs[0]))
			if slices.ContainsFunc(list, func(p peer) bool { return p.ID == id }) || errors.Is(err, syscall.ECONNREFUSED) || retry.Wait(ctx) != nil {
				return
			}
		}
	})
}

func (c MemberConfig) isSelf(m *etcdserverpb.Member) bool {
	return slices.Contains(m.PeerURLs, c.peerURL())
}

// mayBeAmong keeps a member that has been removed from coming back by itself.
func (c MemberConfig) mayBeAmong(members []*etcdserverpb.Member) error {
	if i := slices.IndexFunc(members, func(m *etcdserverpb.Member) bool { return m.Name == c.Name && !c.isSelf(m) }); i >= 0 {
		return errs.New(errs.Precondition, "the cluster has a master named %s at %s: give this one another name, or first run tern remove-master %[1]s",
			c.Name, etcd.HostPort(members[i].PeerURLs[0]))
	}
	if slices.ContainsFunc(members, c.isSelf) || !c.hasData() && (c.Join || c.hasAside()) {
		return nil
	}
	return errs.New(errs.Precondition, "%s has been removed from the cluster's masters, or never was one: "+
		"to add it, start it with an empty folder and --join", c.Name)
}

// stalled reports whether a new member has been sent the data and is still not
// ready. If its announcement of itself crosses the leader's snapshot, it never
// hears the answer, and etcd tries again only after 6 s. A restart is quicker.
func (m *Member) stalled(ctx context.Context, how startPlan) bool {
	const empty = 1 // The revision of a store with no history.
	server := m.etcd.Server
	sent := func() bool { return server.KV().Rev() > empty }
	if how.addedTo == "" {
		if how.missedFrom == 0 {
			return false
		}
		// It is far behind, or has missed a change of members: a leader that has joined since has only a snapshot to send.
		// etcd does not note the applied index of a snapshot.
		sent = func() bool { return server.CommittedIndex() >= how.missedFrom }
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, applyWait)
		defer cancel()
	}
	for caughtUp := false; ; caughtUp = sent() {
		select {
		case <-m.etcd.Server.ReadyNotify():
			return false
		case <-m.Stopped():
			return false
		case <-ctx.Done():
			return false
		case <-time.After(announceWait):
			if caughtUp {
				return true
			}
		}
	}
}

// promote makes the member a voter, if it is not one, once it has caught up.
func (m *Member) promote(ctx context.Context) error {
	server := m.etcd.Server
	return backoff.Until(ctx, func() error {
		if !server.IsLearner() {
			return nil
		}
		_, err := server.PromoteMember(ctx, uint64(server.MemberID()))
		return err
	})
}

// ErrAnotherCluster is in the error of MemberConfig.Rejoining if the other members are not of this one's cluster.
var ErrAnotherCluster = errors.New("another cluster")

// peer is a member as the others describe it.
type peer = offline.Member
