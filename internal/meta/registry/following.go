package registry

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// timelineWait is how long a call to etcd waits for a timeline. It is as long as etcd's own calls may take.
	timelineWait = 3 * time.Second
	// callerWait is how long a call from an unknown timeline waits for the node to ask the masters about it.
	callerWait = time.Second
	// laggardGrace is how long other nodes may call from the timeline before a new one. They hear of it within two seconds.
	laggardGrace = 3 * time.Second
)

// Timeline returns the one that the node follows. It is zero if the node's last check did not find it confirmed,
// as when the node is cut off from the masters, or if the registry has no Follower.
func (r *Registry) Timeline() timeline.ID {
	if r.follower == nil {
		return 0
	}
	if s := r.follower.last.Load(); s.err == nil {
		return s.followed.Current
	}
	return 0
}

// Unheard returns the node's timeline, and the failure domains that had no part in confirming it.
func (r *Registry) Unheard() (timeline.ID, []string) {
	if r.follower == nil {
		return 0, nil
	}
	followed := r.follower.last.Load().followed
	return followed.Current, followed.Unheard
}

// Seen returns how far the node knows its Timeline to have gone. It is zero if that is.
func (r *Registry) Seen() wire.Seen {
	if r.follower == nil {
		return wire.Seen{}
	}
	return r.follower.last.Load().forClients()
}

func (s *standing) forClients() wire.Seen {
	if s.err != nil {
		return wire.Seen{}
	}
	return wire.Seen{Cluster: s.cluster, Timeline: uint64(s.seen.Timeline), Revision: s.seen.Revision}
}

// CheckHistory answers wire.CheckHistory. While clients ask, it has even a node without a disk check the masters every second.
func (r *Registry) CheckHistory(ctx context.Context, caller *wire.HistoryRequest) (*wire.HistoryReply, error) {
	f := r.follower
	if f == nil {
		return &wire.HistoryReply{Continues: true}, nil
	}
	s := f.last.Load()
	if time.Since(s.began) > checkEvery {
		ctx, cancel := context.WithTimeout(ctx, callerWait)
		defer cancel()
		s, _ = f.checkNow(ctx)
	}
	if s.err != nil || caller.Cluster != s.cluster {
		return nil, errs.New(errs.NotServing, "%s does not follow the masters of the caller's cluster just now", f.Name)
	}
	id := timeline.ID(caller.Timeline)
	reply := &wire.HistoryReply{Seen: s.forClients(), Continues: s.followed.Continues(id, caller.Revision), Forgotten: !s.followed.Includes(id)}
	// A process that ran in the caller's timeline is not of a copy.
	if _, survived := f.entries.Load(id); !survived && s.followed.EndedInThisGeneration(id) {
		if err := r.checkWrites(ctx, caller.Writes, s.entered, reply); err != nil {
			return nil, errs.New(errs.NotServing, "%s cannot read where the logs end: %w", f.Name, err)
		}
	}
	return reply, nil
}

// CheckCaller fails with errs.NotServing unless the node may answer a caller that is in a timeline.
//
// One that has ended here may go on in the cluster that this one was copied from. So its callers are told nothing
// but the current timeline, which they can compare with what the other nodes that they know say.
func (r *Registry) CheckCaller(ctx context.Context, caller uint64, method string) error {
	f, id := r.follower, timeline.ID(caller)
	admits := func(s *standing) bool {
		return id == s.followed.Current || (method == string(wire.GetDirectory) || method == string(wire.EtcdMembers)) && s.followed.Includes(id) ||
			s.followed.JustBefore(id) && time.Since(s.entered) < laggardGrace && strings.Contains(method, ".")
	}
	if f == nil || method == string(wire.CheckHistory) {
		return nil
	}
	if f.last.Load().copied { // It may have forgotten a fence.
		return f.errCopied()
	}
	if admits(f.last.Load()) {
		return nil
	}
	s := f.last.Load()
	if !s.followed.Includes(id) { // The caller may be the first to have heard of a new timeline.
		ctx, cancel := context.WithTimeout(ctx, callerWait)
		defer cancel()
		s, _ = f.checkNow(ctx)
	}
	switch {
	case admits(s):
		return nil
	case s.followed.Includes(id):
		return errs.New(errs.NotServing, "%s has begun a later timeline than the caller's: the masters have restarted, or it is of a copy of the cluster", f.Name)
	}
	return errs.New(errs.NotServing, "%s is of cluster %s, and the caller is of another, or of a history that this node does not share: "+
		"check the addresses, or connect again if the cluster has been replaced", f.Name, s.cluster)
}

// Vouch fails with errs.NotServing unless the node follows a timeline, and the masters that it asked last were in that one too.
// A node on a copy of its folder may have forgotten that it left the timeline, so it vouches for none until it has caught up.
func (r *Registry) Vouch(id uint64) error {
	if r.follower == nil {
		return nil
	}
	switch s := r.follower.last.Load(); {
	case s.barred || s.followed.Current != timeline.ID(id):
		return errs.New(errs.NotServing, "%s has heard of another timeline than the caller's", r.follower.Name)
	case s.copied:
		return r.follower.errCopied()
	}
	return nil
}

// FromEarlierGeneration reports whether an ID was issued before the latest recovery. The records may never have heard of it.
func (r *Registry) FromEarlierGeneration(id uint64) bool { return id>>generationShift < r.generation }

// FromBeforeALoss reports whether an ID was issued before a recovery with an accepted loss. Its records may be out of date.
func (r *Registry) FromBeforeALoss(id uint64) bool {
	return r.follower != nil && id>>generationShift < r.follower.last.Load().followed.Overruled.Generation
}

// CheckMasters fails unless the masters' records, read after the call, hold all that the node has seen.
func (r *Registry) CheckMasters(ctx context.Context) error {
	if r.follower == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timelineWait)
	defer cancel()
	s, err := r.follower.checkNow(ctx)
	if err = errors.Join(err, s.err); err != nil {
		return errs.New(errs.Busy, "cannot tell that the masters' records are up to date: %w", err)
	}
	return nil
}

// followingStore is a kv.Store that makes calls only while its node follows a confirmed timeline.
type followingStore struct{ *Follower }

// inTimeline makes a call, and makes it again if the member that it reached was not in the node's timeline.
// Its own errors have no kind, like those of an etcd that does not answer.
func (f followingStore) inTimeline(ctx context.Context, call func(kv.Store) error) error {
	s := f.last.Load()
	for deadline := time.Now().Add(timelineWait); ; {
		if !s.barred {
			if err := call(f.raw.kv); !errors.Is(err, kv.ErrRequirement) {
				return err
			}
		}
		waiting, cancel := context.WithDeadline(ctx, deadline)
		var err error
		s, err = f.checkNow(waiting)
		cancel()
		if err != nil {
			return fmt.Errorf("waiting for the masters (%v): %w", s.err, err) //nolint:errorlint // The reason's kind must not pass on.
		}
	}
}

func (f followingStore) Get(ctx context.Context, key string) (e kv.Entry, err error) {
	err = f.inTimeline(ctx, func(store kv.Store) error {
		e, err = store.Get(ctx, key)
		return err
	})
	return e, err
}

func (f followingStore) List(ctx context.Context, prefix string) (entries []kv.Entry, revision kv.Revision, err error) {
	err = f.inTimeline(ctx, func(store kv.Store) error {
		entries, revision, err = store.List(ctx, prefix)
		return err
	})
	return entries, revision, err
}

func (f followingStore) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (revision kv.Revision, err error) {
	err = f.inTimeline(ctx, func(store kv.Store) error {
		in := f.last.Load().seen.Timeline
		revision, err = store.Txn(ctx, conditions, ops...)
		if err == nil && f.Tallies {
			// Records that have gone back would otherwise take this master's next writes, and those would hide the gap.
			// The node's Position does not move: the write may have landed just after its timeline ended.
			f.required.raise(in, revision)
		}
		return err
	})
	return revision, err
}

// Watch needs no waiting: a member refuses it until it meets the node's requirement.
func (f followingStore) Watch(ctx context.Context, prefix string, after kv.Revision) iter.Seq[[]kv.Entry] {
	return f.raw.kv.Watch(ctx, prefix, after)
}

func (f followingStore) Grant(ctx context.Context, ttl time.Duration) (lease kv.Lease, err error) {
	err = f.inTimeline(ctx, func(store kv.Store) error {
		lease, err = store.Grant(ctx, ttl)
		return err
	})
	return lease, err
}

func (f followingStore) Renew(ctx context.Context, lease kv.Lease) error {
	return f.inTimeline(ctx, func(store kv.Store) error { return store.Renew(ctx, lease) })
}

func (f followingStore) Revoke(ctx context.Context, lease kv.Lease) error {
	return f.inTimeline(ctx, func(store kv.Store) error { return store.Revoke(ctx, lease) })
}
