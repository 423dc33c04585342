package registry

import (
	"context"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/observe/event"
)

// MaxEventChanges is the most events that one call may add, and the most that it may drop.
const MaxEventChanges = kv.MaxOps / 2

// Events returns all that are stored.
func (r *Registry) Events(ctx context.Context) ([]event.Event, error) {
	return list[event.Event](ctx, r, keyspace.EventsPrefix)
}

// ChangeEvents is safe to repeat.
func (t *Term) ChangeEvents(ctx context.Context, add, drop []event.Event) error {
	key := func(e event.Event) string {
		return keyspace.Numbered(keyspace.EventsPrefix+e.Kind+"/", uint64(e.Time)) + "/" + e.Node
	}
	var ops []kv.Op
	for _, e := range add {
		ops = append(ops, put(key(e), e))
	}
	for _, e := range drop {
		ops = append(ops, kv.Op{Key: key(e)})
	}
	return t.commit(ctx, nil, ops...)
}
