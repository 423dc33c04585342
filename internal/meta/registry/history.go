package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// These two begin with clusterKey, so that one List reads all three at one revision.
	historyKey = clusterKey + "/history"
	// A key here names the current timeline, while that is confirmed. Calls to etcd require it.
	confirmedPrefix = clusterKey + "/confirmed/"

	votesPrefix = root + "votes/"
	// Followed by the name of a storage node that has objected too late. The value is what it had seen.
	passedOverPrefix = root + "passed-over/"
	// This key says why the records may lack files that are needed, until a person has confirmed them.
	deletesHeldKey = root + "deletes-held"
)

func confirmedKey(id timeline.ID) string { return fmt.Sprintf("%s%016x", confirmedPrefix, uint64(id)) }

func newTimelineID() timeline.ID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It cannot fail.
	return timeline.ID(binary.LittleEndian.Uint64(random[:]) | 1)
}

// Identity is which cluster the masters' records are of, and how far they go, as of one revision.
type Identity struct {
	Cluster string
	Version Version
	timeline.History
	Revision kv.Revision
	Tick     kv.Revision // As in timeline.Position. It was read just before the rest.
	Stamp    kv.Revision // As in timeline.Position.
	Quiet    timeline.Quiet

	unchanged kv.Unchanged // The condition that History is still as it was read.

	lost timeline.Position // Zero, or one whose stamp identityFor has found the records to lack.
}

func (i Identity) hasLost(seen timeline.Position) bool { return seen.Mark != 0 && seen == i.lost }

// Holds reports whether the records hold all that a node has seen.
func (i Identity) Holds(seen timeline.Position) bool {
	if i.hasLost(seen) || seen.Timeline == i.Current && (seen.Stamp > int64(i.Stamp) || i.Quiet.Excludes(seen)) {
		return false
	}
	return i.History.Holds(seen, int64(i.Revision), int64(i.Tick))
}

func (r *Registry) tick(ctx context.Context) (kv.Revision, error) {
	e, err := r.kv.Get(ctx, horizonKey)
	return e.Revision, err
}

// Identity reads it. It fails with errs.NotServing until the cluster has been founded.
func (r *Registry) Identity(ctx context.Context) (Identity, error) {
	ctx = kv.Unchecked(ctx)
	tick, err := r.tick(ctx)
	if err != nil {
		return Identity{}, err
	}
	entries, revision, err := r.kv.List(ctx, clusterKey)
	if err != nil {
		return Identity{}, err
	}
	byKey := map[string]kv.Entry{}
	for _, e := range entries {
		byKey[e.Key] = e
	}
	record := byKey[historyKey]
	i := Identity{Revision: revision, Tick: tick, Stamp: byKey[stampKey].Revision, unchanged: kv.Unchanged{Key: historyKey, Revision: record.Revision}}
	i.Quiet = quietOf(byKey[stampKey])
	c, err := decodeCluster(byKey[clusterKey])
	if i.Cluster, i.Version = c.ID, c.Format; err != nil {
		return i, err
	}
	if record.Revision == 0 {
		i.History = timeline.Implied(i.Cluster)
		return i, nil
	}
	history, err := decode[timeline.History](record)
	i.History = history.StoredAt(int64(record.Revision))
	return i, err
}

// replaceHistory fails with errs.Busy if the history has changed since old was read.
func (r *Registry) replaceHistory(ctx context.Context, old Identity, next timeline.History, more ...kv.Op) error {
	ops := append([]kv.Op{put(historyKey, next), {Key: votesPrefix, Prefix: true}, {Key: offersPrefix, Prefix: true}}, more...)
	if next.State == timeline.Confirmed {
		ops = append(ops, put(confirmedKey(next.Current), struct{}{}))
	} else {
		ops = append(ops, kv.Op{Key: confirmedPrefix, Prefix: true})
	}
	conditions := []kv.Unchanged{old.unchanged}
	if old.State == timeline.Confirmed && next.Current != old.Current { // The timeline that ends has noted its tick and stamp.
		conditions = append(conditions, kv.Unchanged{Key: horizonKey, Revision: old.Tick}, kv.Unchanged{Key: stampKey, Revision: old.Stamp})
	}
	revision, err := r.kv.Txn(kv.Unchecked(ctx), conditions, ops...)
	if err == nil && revision == 0 {
		err = errs.New(errs.Busy, "another node has just changed the cluster's history")
	}
	return err
}

// Found gives empty records a cluster, whose first timeline is proposed. It may be repeated with
// the same ID, and it replaces a founding that was refused. Otherwise it fails with errs.Exists.
func (r *Registry) Found(ctx context.Context, id string) error {
	return r.FoundAs(ctx, id, Founding{})
}

// Founding modifies Found.
type Founding struct {
	// NeedsStores has the timeline confirmed only when three storage nodes with empty folders have agreed.
	NeedsStores bool
	// Instances are the cluster's first. A repeated founding leaves them as they are.
	Instances wire.Instances
}

// FoundAs is Found with options.
func (r *Registry) FoundAs(ctx context.Context, id string, o Founding) error {
	old, err := r.Identity(ctx)
	switch {
	case errors.Is(err, errUnfounded):
	case err == nil && old.Cluster == id && old.State == timeline.Proposed && old.NeedsStores && !o.NeedsStores:
	case err != nil || old.Cluster == id:
		return err
	case !old.FoundingRefused():
		return errs.New(errs.Exists, "the masters already have cluster %s", old.Cluster)
	}
	first := timeline.Found(newTimelineID())
	first.NeedsStores = o.NeedsStores
	return r.replaceHistory(ctx, old, first, put(clusterKey, cluster{ID: id, Format: Latest}), put(instancesKey, o.Instances))
}

// Propose ends the current timeline and proposes another. A recovery also holds back all deletes.
// A cluster of an earlier version is raised to Oldest.
// It fails with errs.NotServing until the cluster has been founded.
func (r *Registry) Propose(ctx context.Context, cause timeline.Cause) error {
	old, err := r.Identity(ctx)
	if err != nil {
		return err
	}
	if old.FoundingRefused() {
		return errUnfounded
	}
	return r.propose(ctx, old, cause)
}

func (r *Registry) propose(ctx context.Context, old Identity, cause timeline.Cause) error {
	if cause == timeline.AcceptedLoss {
		old.Ordered = time.Now().Unix()
	}
	if cause == timeline.Restart {
		cause = old.CauseOfRestart(time.Now())
	}
	if old.State == timeline.Confirmed {
		var err error
		if old.Lapsed, err = r.lapsedDomains(ctx); err != nil {
			return err
		}
	}
	var also []kv.Op
	if cause != timeline.Restart {
		also = append(also, put(deletesHeldKey, "the masters were recovered from one folder"))
	}
	if old.Version < Oldest { // In the same write: one of its own could make old records seem to reach a revision that they have lost.
		also = append(also, put(clusterKey, cluster{ID: old.Cluster, Format: Oldest}), barEarlierMasters())
	}
	return r.replaceHistory(ctx, old, old.Propose(newTimelineID(), cause, int64(old.Tick)).Stamped(int64(old.Stamp), old.Quiet), also...)
}

// lapsedDomains returns the failure domains in which no storage node holds a lease. If none does anywhere, it returns none: the
// nodes were stopped before the masters, or etcd is an outside one that ran on, and no domain was away for longer than the others.
func (r *Registry) lapsedDomains(ctx context.Context) (lapsed []string, _ error) {
	ctx = kv.Unchecked(ctx)
	running, err := list[Store](ctx, r, runningPrefix)
	if err != nil || len(running) == 0 {
		return nil, err
	}
	stores, err := list[Store](ctx, r, storesPrefix)
	for _, s := range stores {
		if !slices.Contains(lapsed, s.Domain) && !slices.ContainsFunc(running, func(other Store) bool { return other.Domain == s.Domain }) {
			lapsed = append(lapsed, s.Domain)
		}
	}
	return lapsed, err
}

// passOver records that a confirmed timeline has gone on without what a storage node has seen.
func (r *Registry) passOver(ctx context.Context, in Identity, node string, seen timeline.Position) error {
	if passed, err := r.passedOver(ctx, node, seen); passed || err != nil {
		return err
	}
	_, err := r.kv.Txn(kv.Unchecked(ctx), []kv.Unchanged{in.unchanged}, put(passedOverPrefix+node, seen))
	return err
}

// passedOver reports whether the records come from a timeline that has served in spite of this very objection.
func (r *Registry) passedOver(ctx context.Context, node string, seen timeline.Position) (bool, error) {
	recorded, revision, err := get[timeline.Position](kv.Unchecked(ctx), r, passedOverPrefix+node)
	return revision != 0 && recorded.Timeline == seen.Timeline && recorded.Generation == seen.Generation, err
}

// holdDeletes holds back all deletes in a history, unless they are held already.
func (r *Registry) holdDeletes(ctx context.Context, in Identity, why string) error {
	_, err := r.kv.Txn(kv.Unchecked(ctx), []kv.Unchanged{in.unchanged, {Key: deletesHeldKey}}, put(deletesHeldKey, why))
	return err
}

func (r *Registry) vote(ctx context.Context, on Identity, v timeline.Vote) error {
	// Calls go to the masters in turn. With one attempt in each check, the vote could reach the same stray master every time.
	const attempts = 3
	for range attempts {
		revision, err := r.kv.Txn(kv.Unchecked(ctx), []kv.Unchanged{on.unchanged}, put(votesPrefix+cmp.Or(v.Node, "+"+string(v.Remark)), v))
		if err != nil || revision != 0 {
			return err
		}
	}
	return errs.New(errs.Busy, "the vote has ended, or has reached a master of another cluster")
}

// votes returns the votes so far, and who should vote: the storage nodes that are in some volume.
func (r *Registry) votes(ctx context.Context) (voters []timeline.Voter, votes []timeline.Vote, err error) {
	ctx = kv.Unchecked(ctx)
	stores, err := list[Store](ctx, r, storesPrefix)
	if err != nil {
		return nil, nil, err
	}
	volumes, err := list[Volume](ctx, r, volumesPrefix)
	if err != nil {
		return nil, nil, err
	}
	votes, err = list[timeline.Vote](ctx, r, votesPrefix)
	return votersOf(stores, volumes), votes, err
}

// everyDomainRuns reports whether each failure domain that a vote would wait for has a storage node whose lease holds. One that
// knows of later records renews none. One that is Behind does not count, since it would not know. It reports false if it cannot tell.
func (r *Registry) everyDomainRuns(ctx context.Context) bool {
	voters, _, err := r.votes(ctx)
	if err != nil {
		return false
	}
	running, err := list[Store](ctx, r, runningPrefix)
	if err != nil {
		return false
	}
	stores, err := list[Store](ctx, r, storesPrefix)
	if err != nil {
		return false
	}
	heard := map[string]bool{}
	for _, v := range voters {
		behind := slices.ContainsFunc(stores, func(s Store) bool { return s.Name == v.Name && s.Behind })
		if !behind && slices.ContainsFunc(running, func(s Store) bool { return s.Name == v.Name }) {
			heard[v.Domain] = true
		}
	}
	return len(running) > 0 && !slices.ContainsFunc(voters, func(v timeline.Voter) bool { return v.Awaited(true) && !heard[v.Domain] })
}

func votersOf(stores []Store, volumes []Volume) (voters []timeline.Voter) {
	for _, s := range stores {
		holdsFiles := slices.ContainsFunc(volumes, func(v Volume) bool { return slices.Contains(v.Stores[:], s.Name) })
		if holdsFiles {
			voters = append(voters, timeline.Voter{
				Name: s.Name, Domain: s.Domain, Lost: s.Lost, Overdue: s.Overdue, Disk: s.Disk, Unconfirmed: s.Unconfirmed(), Outlasted: s.Outlasted,
			})
		}
	}
	return voters
}

// DeletesHeld returns why the masters must delete nothing until a person has confirmed their records, or "".
func (r *Registry) DeletesHeld(ctx context.Context) (why string, _ error) {
	why, _, err := get[string](ctx, r, deletesHeldKey)
	return why, err
}

// ReleaseDeletes ends that.
func (t *Term) ReleaseDeletes(ctx context.Context) error {
	return t.commit(ctx, nil, kv.Op{Key: deletesHeldKey}, kv.Op{Key: attemptKey})
}
