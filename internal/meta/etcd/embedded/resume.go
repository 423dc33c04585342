package embedded

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/rpc/certs"
)

// A member that rejoins has no vote until it has caught up, and if another fails meanwhile, the cluster stops. So it
// keeps its data and its identity when that is safe even if its disk is an old copy:
//
//   - The others have just committed a write without it. So a majority of them have every entry that it may have forgotten.
//   - It takes their leader's term, and votes for that leader. So it casts no second vote in a term.
//   - Its log has all that this leader counts on it for, and no more than the leader's.
//   - Its last request that Raft would keep is in the leader's log too. Raft compares only terms, and old members may have used a term again.
//     That is not needed if it is so far behind that every leader will replace its log with a snapshot.
//   - A majority refuses its earlier runs (runs.go). The original of a copy may only hang, and would wake with the same identity.

// A member's peer port serves these.
const (
	statusPath = peerPrefix + "/raft-status" // Its raftStatus.
	entryPath  = peerPrefix + "/raft-entry/" // Followed by an index: the entrySum there, if the log still has it.
)

// snapshotOnlyAfter is more entries than any member keeps in memory, even just after its start.
const snapshotOnlyAfter = 2 * etcdserver.DefaultSnapshotCount

// entrySum tells an entry that has data from any other, since each request has a unique ID.
func entrySum(e *raftpb.Entry) string {
	return fmt.Sprintf("%d %x", e.GetTerm(), sha256.Sum256(e.GetData()))
}

// readingLog lets callers make the process read one log at a time.
var readingLog = make(chan struct{}, 1)

func serveEntry(w http.ResponseWriter, r *http.Request, dir string) {
	select {
	case readingLog <- struct{}{}:
		defer func() { <-readingLog }()
	case <-r.Context().Done():
		return
	}
	index, _ := strconv.ParseUint(strings.TrimPrefix(r.URL.Path, entryPath), 10, 64)
	entries, err := offline.ReadLogAfter(datadir.ToWALDir(dir), max(index, 1)-1) // Also from before its last snapshot.
	if err != nil || len(entries) == 0 || entries[0].GetIndex() != index {
		http.NotFound(w, r)
		return
	}
	_, _ = io.WriteString(w, entrySum(entries[0]))
}

// sharesHistory reports whether a member's log has the last of some entries that has data. It passes over a few entries
// after the index committed if the other log has another term there, as when a leader has died: Raft replaces those.
func (c MemberConfig) sharesHistory(ctx context.Context, other *etcdserverpb.Member, entries []*raftpb.Entry, committed uint64) bool {
	const maxReplaced = 8 // The other member reads its log for each.
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	replaced := 0
	for _, e := range slices.Backward(entries) {
		if len(e.GetData()) == 0 {
			continue
		}
		response, err := certs.Get(ctx, c.Certs.Node(), etcd.HostPort(other.PeerURLs[0]), fmt.Sprint(entryPath, e.GetIndex()))
		if err != nil {
			return false
		}
		theirs, _ := io.ReadAll(io.LimitReader(response.Body, maxMembersBytes))
		_ = response.Body.Close()
		otherTerm := response.StatusCode == http.StatusOK && !strings.HasPrefix(string(theirs), fmt.Sprint(e.GetTerm(), " "))
		if replaced++; !otherTerm || e.GetIndex() <= committed || replaced > maxReplaced {
			return string(theirs) == entrySum(e)
		}
	}
	return false
}

// committedIndex returns the last entry that the member's data takes to be committed.
func (c MemberConfig) committedIndex() (uint64, error) {
	applied, err := offline.InspectDatabase(datadir.ToBackendFileName(c.Dir))
	if err != nil {
		return 0, err
	}
	log, _, err := offline.OpenLog(datadir.ToWALDir(c.Dir))
	if err != nil {
		return 0, err
	}
	defer func() { _ = log.Close() }()
	_, state, _, err := log.ReadAll()
	return max(applied, state.GetCommit()), err
}

// raftStatus is a part of raft.Status, in that type's JSON. IDs are in hex.
type raftStatus struct {
	ID       string `json:"id"`
	Term     uint64 `json:"term"`
	Commit   uint64 `json:"commit"`
	Progress map[string]struct {
		Match uint64 `json:"match"`
	} `json:"progress"` // Only a leader has any.
}

func hexID(id uint64) string { return strconv.FormatUint(id, 16) }

var errNoLeader = errors.New("no other master says that it leads")

// askLeader returns the leader and its status, or nil. It asks all at once, since one may be frozen.
func (c MemberConfig) askLeader(ctx context.Context, members []*etcdserverpb.Member) (leader *etcdserverpb.Member, its raftStatus) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var found sync.Once
	parallel.Each(len(members), members, func(_ int, m *etcdserverpb.Member) {
		if c.isSelf(m) {
			return
		}
		response, err := certs.Get(ctx, c.Certs.Node(), etcd.HostPort(m.PeerURLs[0]), statusPath)
		if err != nil {
			return
		}
		var status raftStatus
		err = json.NewDecoder(io.LimitReader(response.Body, maxMembersBytes)).Decode(&status)
		_ = response.Body.Close()
		if err == nil && status.ID == hexID(m.ID) && len(status.Progress) > 0 {
			found.Do(func() { leader, its = m, status; cancel() })
		}
	})
	return leader, its
}

// keepVote prepares the member's own data for a start among members that have just committed a write. After an error it must rejoin.
func (c MemberConfig) keepVote(ctx context.Context, members []*etcdserverpb.Member) (plan startPlan, _ error) {
	if c.mustRejoin || c.NeverLeads || !c.hasData() || c.hasAside() {
		return plan, fmt.Errorf("the last start from %s did not succeed", c.Dir)
	}
	if err := c.damage(); err != nil {
		return plan, err
	}
	id, changed, err := c.voterAmong(members)
	if err != nil {
		return plan, err
	}
	if _, err := c.askPeer(ctx, c.Peers[c.Name]); err == nil {
		return plan, fmt.Errorf("another process answers at %s", c.Peers[c.Name])
	}
	var current []peer
	for _, m := range members {
		current = append(current, peer{ID: m.ID, PeerURLs: m.PeerURLs, IsLearner: m.IsLearner})
	}
	plan.run = c.nextRun(ctx, current)
	if _, majority := c.tellOthers(ctx, peerTimeout, current, plan.run); !majority {
		return plan, errors.New("most members have not heard that this run replaces the earlier ones")
	}
	first, entries, err := offline.ReadLog(datadir.ToWALDir(c.Dir))
	if err != nil {
		return plan, err
	}
	last := first + uint64(len(entries))
	leader, status := c.askLeader(ctx, members)
	if leader == nil {
		return plan, errNoLeader
	}
	if changed && !c.allHaveCommitted(ctx, members, status) {
		return plan, fmt.Errorf("the members have changed since %s was last used, and another may have missed that too", c.Dir)
	}
	progress, known := status.Progress[hexID(id)]
	if !known || last < progress.Match || last > status.Commit {
		return plan, fmt.Errorf("the log in %s is not known to be as the leader left it", c.Dir)
	}
	if progress.Match > first && entries[progress.Match-first-1].GetTerm() != status.Term { // The leader would have it commit that entry unseen.
		return plan, fmt.Errorf("the log in %s has entries that the leader had replaced", c.Dir)
	}
	committed, err := c.committedIndex()
	if err != nil {
		return plan, err
	}
	shares := func(m *etcdserverpb.Member) bool { // A leader that has joined lately lacks the entry. Any log that matches its own will do.
		return m != leader && status.Progress[hexID(m.ID)].Match >= last && !c.isSelf(m) && c.sharesHistory(ctx, m, entries, committed)
	}
	farBehind := last+snapshotOnlyAfter < status.Commit
	if !farBehind && !c.sharesHistory(ctx, leader, entries, committed) && !slices.ContainsFunc(members, shares) {
		return plan, fmt.Errorf("the last entry of the log in %s is not in the leader's", c.Dir)
	}
	var ahead error
	err = offline.EditState(datadir.ToWALDir(c.Dir), func(state *raftpb.HardState, _ []*raftpb.Entry) {
		if state.GetTerm() > status.Term {
			ahead = fmt.Errorf("%s has a later term than the leader", c.Dir)
			return
		}
		state.Term, state.Vote = new(status.Term), new(leader.ID)
	})
	if err := errors.Join(err, ahead); err != nil {
		return plan, err
	}
	plan.keepsVote = true
	if changed || last+etcdserver.DefaultSnapshotCatchUpEntries < status.Commit {
		plan.gone, plan.missedFrom = c.goneFrom(members), last+1
	}
	return plan, offline.Discard(c.checkpointDir()) // The others' records are confirmed, so nothing may go back to it.
}

// voterAmong returns the ID of the member's data, if that is a voter's among the members.
//
// The data may list other members, and until it has caught up the member counts a majority of those. That is safe
// if none of them will help it: it is cut off from those that are gone, and all the rest must have the latest write (allHaveCommitted).
// And it must need their help, so the data must list another voter.
func (c MemberConfig) voterAmong(members []*etcdserverpb.Member) (id uint64, changed bool, _ error) {
	id, err := offline.MemberID(c.Dir)
	if err != nil {
		return 0, false, err
	}
	stored, err := offline.Members(c.Dir)
	if err != nil {
		return 0, false, err
	}
	unknown := slices.ContainsFunc(members, func(m *etcdserverpb.Member) bool {
		return !slices.ContainsFunc(stored, func(p peer) bool { return p.ID == m.ID })
	})
	votes := slices.ContainsFunc(members, func(m *etcdserverpb.Member) bool { return m.ID == id && c.isSelf(m) && !m.IsLearner })
	changed = unknown || len(stored) != len(members)
	alone := !slices.ContainsFunc(stored, func(p peer) bool { return p.ID != id && !p.IsLearner })
	if !votes || alone {
		return 0, false, fmt.Errorf("the members have changed since %s was last used", c.Dir)
	}
	return id, changed, nil
}

// allHaveCommitted reports whether every other voter has all that the leader had committed when it gave a status.
func (c MemberConfig) allHaveCommitted(ctx context.Context, members []*etcdserverpb.Member, status raftStatus) bool {
	const (
		mostThatNeedAll = 4           // With so many voters or fewer, all the others have what they committed without this one.
		timeout         = time.Second // Many times what a member that runs is behind.
	)
	voters := slices.DeleteFunc(slices.Clone(members), func(m *etcdserverpb.Member) bool { return m.IsLearner })
	if len(voters) <= mostThatNeedAll {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	latest := status
	behind := func(m *etcdserverpb.Member) bool {
		return !c.isSelf(m) && latest.Progress[hexID(m.ID)].Match < status.Commit
	}
	for retry := new(backoff.Backoff); slices.ContainsFunc(voters, behind); _, latest = c.askLeader(ctx, members) {
		if retry.Wait(ctx) != nil {
			return false
		}
	}
	return true
}

// goneFrom returns the IDs that the member's data lists, and that have been removed since.
func (c MemberConfig) goneFrom(members []*etcdserverpb.Member) (gone []uint64) {
	stored, _ := offline.Members(c.Dir) // keepVote has read them.
	for _, p := range stored {
		if !slices.ContainsFunc(members, func(m *etcdserverpb.Member) bool { return m.ID == p.ID }) {
			gone = append(gone, p.ID)
		}
	}
	return gone
}
