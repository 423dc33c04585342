package registry

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Identity is which cluster the masters' records are of, and how far they go, as of one revision.
type Identity struct {
	Cluster string
	Version Version
	timeline.History
	Revision kv.Revision
	Tick     kv.Revision // As in timeline.Position. It was read just before the rest.
	Run      int64       // The run count that was published at Tick, in microseconds.
	Stamp    kv.Revision // As in timeline.Position.
	Quiet    timeline.Quiet

	Unchanged kv.Unchanged // The condition that History is still as it was read.

	Lost timeline.Position // Zero, or one whose stamp package continuity has found the records to lack.
}

// HasLost reports whether the records are known to lack the stamp that a node has seen.
func (i Identity) HasLost(seen timeline.Position) bool { return seen.Mark != 0 && seen == i.Lost }

// Holds reports whether the records hold all that a node has seen.
func (i Identity) Holds(seen timeline.Position) bool {
	if i.HasLost(seen) || seen.Timeline == i.Current && (seen.Stamp > int64(i.Stamp) || i.Quiet.Excludes(seen)) {
		return false
	}
	return i.History.Holds(seen, int64(i.Revision), int64(i.Tick))
}

// Tick reads Identity.Tick and Identity.Run alone. A run count that is missing or damaged reads as zero.
func (r *Registry) Tick(ctx context.Context) (_ kv.Revision, run int64, _ error) {
	e, err := r.kv.Get(ctx, keyspace.HorizonKey)
	published, _ := decodeWatermarkPart(e) // Those who need the time report the damage.
	return e.Revision, published.Micros, err
}

// Identity reads it. It fails with errs.NotServing until the cluster has been founded.
func (r *Registry) Identity(ctx context.Context) (Identity, error) {
	ctx = kv.Unchecked(ctx)
	tick, run, err := r.Tick(ctx)
	if err != nil {
		return Identity{}, err
	}
	entries, revision, err := r.kv.List(ctx, keyspace.ClusterKey)
	if err != nil {
		return Identity{}, err
	}
	byKey := map[string]kv.Entry{}
	for _, e := range entries {
		byKey[e.Key] = e
	}
	record := byKey[keyspace.HistoryKey]
	i := Identity{Revision: revision, Tick: tick, Run: run, Stamp: byKey[keyspace.StampKey].Revision,
		Unchanged: kv.Unchanged{Key: keyspace.HistoryKey, Revision: record.Revision}}
	i.Quiet = QuietOf(byKey[keyspace.StampKey])
	c, err := decodeCluster(byKey[keyspace.ClusterKey])
	if i.Cluster, i.Version = c.ID, c.Format; err != nil {
		return i, err
	}
	if record.Revision == 0 {
		i.History = timeline.Implied(i.Cluster)
		return i, nil
	}
	history, err := decode[timeline.History](record)
	i.History = history.StoredAt(int64(record.Revision))
	if settled, damage := decode[timeline.ID](byKey[keyspace.SettledKey]); damage == nil { // Without it, nodes only stay out.
		i.History = i.WithSettled(settled)
	}
	return i, err
}

// ReplaceHistory fails with errs.Busy if the history has changed since old was read.
func (r *Registry) ReplaceHistory(ctx context.Context, old Identity, next timeline.History, more ...kv.Op) error {
	ops := append([]kv.Op{put(keyspace.HistoryKey, next), {Key: keyspace.VotesPrefix, Prefix: true}, {Key: keyspace.OffersPrefix, Prefix: true}}, more...)
	if next.State == timeline.Confirmed {
		ops = append(ops, put(keyspace.ConfirmedKey(next.Current), struct{}{}))
	} else {
		ops = append(ops, kv.Op{Key: keyspace.ConfirmedPrefix, Prefix: true})
	}
	conditions := []kv.Unchanged{old.Unchanged}
	if old.State == timeline.Confirmed && next.Current != old.Current { // The timeline that ends has noted its tick and stamp.
		conditions = append(conditions, kv.Unchanged{Key: keyspace.HorizonKey, Revision: old.Tick}, kv.Unchanged{Key: keyspace.StampKey, Revision: old.Stamp})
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
	// Instances are the cluster's first.
	Instances wire.Instances
	// Restoring, unless it is nil, gives the cluster the tables of a point in an off-site copy.
	Restoring *Restoring
}

// FoundAs is Found with options. Repeated with other ones, it replaces a founding that is only proposed, and otherwise fails with errs.Precondition.
func (r *Registry) FoundAs(ctx context.Context, id string, o Founding) error {
	old, err := r.Identity(ctx)
	switch {
	case errors.Is(err, errUnfounded):
	case err != nil:
		return err
	case old.Cluster == id:
		if replace, err := r.supersedes(ctx, o, old); !replace {
			return err
		}
	case !old.FoundingRefused():
		return errs.New(errs.Exists, "the masters already have cluster %s", old.Cluster)
	}
	if old.Cluster != "" {
		if err := r.forgetRestoring(ctx, old); err != nil {
			return err
		}
	}
	first := timeline.Found(timeline.NewID())
	first.NeedsStores = o.NeedsStores
	records := append(o.Restoring.records(), put(keyspace.ClusterKey, cluster{ID: id, Format: Latest}), put(keyspace.InstancesKey, o.Instances))
	return r.ReplaceHistory(ctx, old, first, records...)
}

// supersedes reports whether a founding is to replace an earlier one of the same cluster.
func (r *Registry) supersedes(ctx context.Context, o Founding, old Identity) (bool, error) {
	ctx = kv.Unchecked(ctx)
	instances, err := r.Instances(ctx)
	if err != nil {
		return false, err
	}
	had, err := r.Source(ctx, ids.FirstOffsite)
	if err != nil && !errs.Is(err, errs.NotFound) {
		return false, err
	}
	wanted := cmp.Or(o.Restoring, new(Restoring)).Source
	proposed := old.State == timeline.Proposed && old.Cause == timeline.Founding
	switch {
	case had.URL == wanted.URL && had.Original == wanted.Original && instances.Any == o.Instances.Any && slices.Equal(instances.Names, o.Instances.Names):
		return proposed && old.NeedsStores && !o.NeedsStores, nil
	case had.URL != "" && wanted.URL == "":
		return false, errs.New(errs.Precondition, "an earlier attempt has begun to restore %s: give that with --from, or use empty folders", had.URL)
	case !proposed && !old.FoundingRefused():
		return false, errs.New(errs.Precondition, "an earlier attempt has founded the cluster, from another point or with other instances: use empty folders")
	}
	return true, nil
}

// Propose ends the current timeline and proposes another. A recovery also holds back all deletes.
// A cluster of an earlier version is raised to Latest.
// It fails with errs.NotServing until the cluster has been founded.
func (r *Registry) Propose(ctx context.Context, cause timeline.Cause) error {
	old, err := r.Identity(ctx)
	if err != nil {
		return err
	}
	if old.FoundingRefused() {
		return errUnfounded
	}
	return r.ProposeAfter(ctx, old, cause)
}

// ProposeAfter is Propose. It fails with errs.Busy if the history has changed since old was read.
func (r *Registry) ProposeAfter(ctx context.Context, old Identity, cause timeline.Cause) error {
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
		also = append(also, put(keyspace.DeletesHeldKey, "the masters were recovered from one folder"))
	}
	if old.Version < Latest { // In the same write: one of its own could make old records seem to reach a revision that they have lost.
		also = append(also, put(keyspace.ClusterKey, cluster{ID: old.Cluster, Format: Latest}), barEarlierMasters())
	}
	return r.ReplaceHistory(ctx, old, old.Propose(timeline.NewID(), cause, int64(old.Tick)).Stamped(int64(old.Stamp), old.Quiet), also...)
}

// lapsedDomains returns the failure domains in which no storage node holds a lease. If none does anywhere, it returns none: the
// nodes were stopped before the masters, or etcd is an outside one that ran on, and no domain was away for longer than the others.
func (r *Registry) lapsedDomains(ctx context.Context) (lapsed []string, _ error) {
	ctx = kv.Unchecked(ctx)
	running, err := list[Store](ctx, r, keyspace.RunningPrefix)
	if err != nil || len(running) == 0 {
		return nil, err
	}
	stores, err := list[Store](ctx, r, keyspace.StoresPrefix)
	for _, s := range stores {
		if !slices.Contains(lapsed, s.Domain) && !slices.ContainsFunc(running, func(other Store) bool { return other.Domain == s.Domain }) {
			lapsed = append(lapsed, s.Domain)
		}
	}
	return lapsed, err
}

// VotersOf returns who should vote on a timeline: the storage nodes that are in some volume.
func VotersOf(stores []Store, volumes []Volume) (voters []timeline.Voter) {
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
	why, _, err := get[string](ctx, r, keyspace.DeletesHeldKey)
	return why, err
}

// ReleaseDeletes ends that.
func (t *Term) ReleaseDeletes(ctx context.Context) error {
	return t.commit(ctx, nil, kv.Op{Key: keyspace.DeletesHeldKey}, kv.Op{Key: keyspace.AttemptKey})
}

// StampRecord lists the stamps before its own, whose revision the writer cannot know.
type StampRecord struct {
	timeline.Quiet
	Mark timeline.Mark `json:",omitzero"`
}

// QuietOf returns what the stamp's entry says of all stamps, its own too. It is zero if there is none.
func QuietOf(stamp kv.Entry) timeline.Quiet {
	record, err := decode[StampRecord](stamp)
	if err != nil {
		return timeline.Quiet{}
	}
	return record.With(int64(stamp.Revision), record.Mark)
}

// ProposeWithoutRecords is Propose with timeline.AcceptedLoss for a master that may have lost all its records. The
// timeline is then confirmed only with a storage node's copy. It corrects the cluster's ID in an earlier such proposal.
func (r *Registry) ProposeWithoutRecords(ctx context.Context, id string) error {
	old, err := r.Identity(ctx)
	switch {
	case err != nil && !errors.Is(err, errUnfounded):
		return err
	case err == nil && (old.State == timeline.Confirmed || len(old.Past) > 0) && old.Cluster != id:
		return errs.New(errs.Precondition, "the folder has the records of cluster %s, and not of %s: name another folder", old.Cluster, id)
	case err == nil && (old.State == timeline.Confirmed || len(old.Past) > 0):
		return r.ProposeAfter(ctx, old, timeline.AcceptedLoss)
	}
	next := timeline.History{Ordered: time.Now().Unix()}.Propose(timeline.NewID(), timeline.AcceptedLoss, 0)
	return r.ReplaceHistory(ctx, old, next, put(keyspace.ClusterKey, cluster{ID: id, Format: Latest}), put(keyspace.DeletesHeldKey, "the masters have no records"))
}

// PutVote fails with errs.Busy if the history has changed since on was read.
// If a person has confirmed the folder in the node's earlier vote, that holds for this one.
func (r *Registry) PutVote(ctx context.Context, on Identity, v timeline.Vote) error {
	key := keyspace.VotesPrefix + cmp.Or(v.Node, "+"+string(v.Remark))
	if v.Node == "" {
		return r.putVote(ctx, key, v, on.Unchanged)
	}
	if err := r.putVote(ctx, key, v, on.Unchanged, kv.Unchanged{Key: key}); !errs.Is(err, errs.Busy) {
		return err
	}
	earlier, _, err := keyspace.Get[timeline.Vote](kv.Unchecked(ctx), r.kv, key)
	if err != nil {
		return err
	}
	if earlier.Meant && earlier.Disk == v.Disk {
		v.ConfirmFolder()
	}
	return r.putVote(ctx, key, v, on.Unchanged)
}

func (r *Registry) putVote(ctx context.Context, key string, v timeline.Vote, conditions ...kv.Unchanged) error {
	// Calls go to the masters in turn. With one attempt in each check, the vote could reach the same stray master every time.
	const attempts = 3
	for range attempts {
		revision, err := r.kv.Txn(kv.Unchecked(ctx), conditions, keyspace.Put(key, v))
		if err != nil || revision != 0 {
			return err
		}
	}
	return errs.New(errs.Busy, "the vote has ended, or has reached a master of another cluster")
}
