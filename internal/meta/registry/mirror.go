package registry

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/kv"
)

// Mirror is a local copy of some records, which a watch keeps up to date. It
// may lag by any amount, so no promise may rest on it.
type Mirror[T any] struct {
	current atomic.Pointer[reflection[T]]
	only    string // Unless it is empty, the one key that counts.

	mu      sync.Mutex // Guards the fields below.
	keys    []string   // In order.
	values  []T        // Of those keys.
	resting bool       // A copy was published a moment ago.
	behind  bool       // The values have changed since.
}

// recordsPerRest is how many records earn a millisecond between two copies of them all. The changes that
// come meanwhile share the next copy. Otherwise a change to each of n records would take n copies.
const recordsPerRest = 64

type reflection[T any] struct {
	values []T
	stale  chan struct{}
}

// Get returns the records in key order, to be read only, and a channel that is
// closed when there are newer ones.
func (m *Mirror[T]) Get() ([]T, <-chan struct{}) {
	r := m.current.Load()
	return r.values, r.stale
}

// All is Get without the channel.
func (m *Mirror[T]) All() []T { return m.current.Load().values }

// publish shows the values to readers, at once or when the rest ends. It needs m.mu.
func (m *Mirror[T]) publish() {
	if m.behind = m.resting; m.behind {
		return
	}
	next := &reflection[T]{stale: make(chan struct{})}
	next.values = append(next.values, m.values...)
	if old := m.current.Swap(next); old != nil {
		close(old.stale)
	}
	if rest := time.Duration(len(m.keys)/recordsPerRest) * time.Millisecond; rest > 0 {
		m.resting = true
		time.AfterFunc(rest, m.endRest)
	}
}

func (m *Mirror[T]) endRest() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.resting = false
	if m.behind {
		m.publish()
	}
}

// apply makes all the changes or none. If afresh, they are all the records that there are.
func (m *Mirror[T]) apply(changes []kv.Entry, afresh bool, decode func(kv.Entry) (T, error)) (err error) {
	if m.only != "" {
		changes = slices.DeleteFunc(slices.Clone(changes), func(e kv.Entry) bool { return e.Key != m.only })
	}
	values := make([]T, len(changes))
	for i, e := range changes {
		if e.Revision == 0 {
			continue
		}
		if values[i], err = decode(e); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if afresh {
		m.keys, m.values = nil, nil
	}
	for i, e := range changes {
		switch at, found := slices.BinarySearch(m.keys, e.Key); {
		case found && e.Revision == 0:
			m.keys, m.values = slices.Delete(m.keys, at, at+1), slices.Delete(m.values, at, at+1)
		case found:
			m.values[at] = values[i]
		case e.Revision != 0:
			m.keys, m.values = slices.Insert(m.keys, at, e.Key), slices.Insert(m.values, at, values[i])
		}
	}
	m.publish()
	return nil
}

// mirror reads the records under a prefix, and then follows them until ctx ends.
func mirror[T any](ctx context.Context, r *Registry, prefix string) (*Mirror[T], error) {
	return mirrorWith(ctx, r, prefix, decode[T])
}

func mirrorWith[T any](ctx context.Context, r *Registry, prefix string, decode func(kv.Entry) (T, error)) (*Mirror[T], error) {
	return new(Mirror[T]).follow(ctx, r, prefix, decode)
}

// mirrorKey is mirror for one key, and none that begins with it.
func mirrorKey[T any](ctx context.Context, r *Registry, key string) (*Mirror[T], error) {
	return (&Mirror[T]{only: key}).follow(ctx, r, key, decode[T])
}

func (m *Mirror[T]) follow(ctx context.Context, r *Registry, prefix string, decode func(kv.Entry) (T, error)) (*Mirror[T], error) {
	var revision kv.Revision
	reload := func() error {
		entries, at, err := r.kv.List(ctx, prefix)
		if err != nil {
			return err
		}
		revision = at
		return m.apply(entries, true, decode)
	}
	if err := reload(); err != nil {
		return nil, err
	}
	go func() {
		var retry backoff.Backoff
		for {
			for changes := range r.kv.Watch(ctx, prefix, revision) {
				if m.apply(changes, false, decode) != nil {
					break
				}
			}
			if retry.Wait(ctx) != nil || backoff.Until(ctx, reload) != nil {
				return
			}
		}
	}()
	return m, nil
}
