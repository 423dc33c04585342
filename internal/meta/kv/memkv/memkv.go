// Package memkv is a kv.Store in memory, for tests that run whole clusters in
// one process.
package memkv

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
)

// Store is a kv.Store.
type Store struct {
	mu        sync.Mutex
	entries   map[string]leasedEntry
	history   [][]kv.Entry  // history[r-1] is what revision r changed.
	changed   chan struct{} // Closed and replaced at each revision.
	leases    map[kv.Lease]*lease
	lastLease kv.Lease
}

type leasedEntry struct {
	kv.Entry
	lease kv.Lease
}

type lease struct {
	ttl   time.Duration
	timer *time.Timer
}

// New returns an empty store, which like etcd begins at revision 1.
func New() *Store {
	return &Store{
		entries: map[string]leasedEntry{},
		history: [][]kv.Entry{nil},
		changed: make(chan struct{}),
		leases:  map[kv.Lease]*lease{},
	}
}

// Clone returns a store with the same history, as a copy of etcd's folder would. Its leases start afresh.
func (s *Store) Clone() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	clone := New()
	clone.entries, clone.history, clone.lastLease = maps.Clone(s.entries), slices.Clone(s.history), s.lastLease
	for id, l := range s.leases {
		clone.leases[id] = &lease{l.ttl, time.AfterFunc(l.ttl, func() { clone.revoke(id) })}
	}
	return clone
}

// Freeze stops the leases' clocks for good. It is for a Clone that is only kept, to be cloned again.
func (s *Store) Freeze() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.leases {
		l.timer.Stop()
	}
}

// Get implements kv.Store.
func (s *Store) Get(ctx context.Context, key string) (kv.Entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.entries[key].Entry
	e.Key = key
	return e, ctx.Err()
}

// List implements kv.Store.
func (s *Store) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list(prefix), kv.Revision(len(s.history)), ctx.Err()
}

func (s *Store) list(prefix string) []kv.Entry {
	var found []kv.Entry
	for key, e := range s.entries {
		if strings.HasPrefix(key, prefix) {
			found = append(found, e.Entry)
		}
	}
	slices.SortFunc(found, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
	return found
}

// Txn implements kv.Store.
func (s *Store) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	if err := kv.CheckSize(conditions, ops); err != nil {
		return 0, err
	}
	if len(conditions) > kv.MaxOps || len(ops) > kv.MaxOps {
		return 0, errs.New(errs.Unknown, "too many operations in one transaction")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, cond := range conditions {
		if s.entries[cond.Key].Revision != cond.Revision {
			return 0, nil
		}
	}
	for _, op := range ops {
		if op.Lease != 0 && s.leases[op.Lease] == nil {
			return 0, errs.New(errs.Unknown, "no such lease")
		}
	}
	return s.apply(ops), nil
}

func (s *Store) apply(ops []kv.Op) kv.Revision {
	revision := kv.Revision(len(s.history) + 1)
	var changes []kv.Entry
	for _, op := range ops {
		if op.Value != nil {
			e := kv.Entry{Key: op.Key, Value: slices.Clone(op.Value), Revision: revision}
			s.entries[op.Key] = leasedEntry{e, op.Lease}
			changes = append(changes, e)
			continue
		}
		for _, e := range s.list(op.Key) {
			if op.Prefix || e.Key == op.Key {
				delete(s.entries, e.Key)
				changes = append(changes, kv.Entry{Key: e.Key})
			}
		}
	}
	s.history = append(s.history, changes)
	close(s.changed)
	s.changed = make(chan struct{})
	return revision
}

// Watch implements kv.Store.
func (s *Store) Watch(ctx context.Context, prefix string, after kv.Revision) iter.Seq[[]kv.Entry] {
	elsewhere := func(e kv.Entry) bool { return !strings.HasPrefix(e.Key, prefix) }
	return func(yield func([]kv.Entry) bool) {
		for {
			s.mu.Lock()
			// Like etcd, it waits for a revision that is yet to come.
			unseen, changed := s.history[min(int(after), len(s.history)):], s.changed
			s.mu.Unlock()
			after += kv.Revision(len(unseen))
			if changes := slices.DeleteFunc(slices.Concat(unseen...), elsewhere); len(changes) > 0 && !yield(changes) {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}
}

// Grant implements kv.Store.
func (s *Store) Grant(ctx context.Context, ttl time.Duration) (kv.Lease, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastLease++
	id := s.lastLease
	s.leases[id] = &lease{ttl, time.AfterFunc(ttl, func() { s.revoke(id) })}
	return id, ctx.Err()
}

// Renew implements kv.Store.
func (s *Store) Renew(ctx context.Context, id kv.Lease) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.leases[id]
	if l == nil || !l.timer.Reset(l.ttl) {
		return errs.New(errs.NotFound, "the lease has expired or was revoked")
	}
	return ctx.Err()
}

// Revoke implements kv.Store.
func (s *Store) Revoke(ctx context.Context, id kv.Lease) error {
	s.revoke(id)
	return ctx.Err()
}

func (s *Store) revoke(id kv.Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leases[id] == nil {
		return
	}
	s.leases[id].timer.Stop()
	delete(s.leases, id)
	var deletes []kv.Op
	for key, e := range s.entries {
		if e.lease == id {
			deletes = append(deletes, kv.Op{Key: key})
		}
	}
	s.apply(deletes)
}
