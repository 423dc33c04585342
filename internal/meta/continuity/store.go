package continuity

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
)

// records is a registry and the store beneath it, which also has the keys of this package.
type records struct {
	*registry.Registry
	kv kv.Store
}

func recordsIn(store kv.Store) records { return records{registry.New(store), store} }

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
// It loses its place when a refusal ends, since its revision may be one of the refused records.
func (f followingStore) Watch(ctx context.Context, prefix string, after kv.Revision) iter.Seq[[]kv.Entry] {
	return func(yield func([]kv.Entry) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			_, _ = f.await(ctx, func(s *followerState) bool { return s.refused != nil })
			_, _ = f.await(ctx, func(s *followerState) bool { return s.err == nil })
		}()
		f.raw.kv.Watch(ctx, prefix, after)(yield)
	}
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
