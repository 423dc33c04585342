package registry

import (
	"context"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// MoveReserved atomically replaces the high-water mark of the timestamps that are reserved for imports, which is zero at first.
// It may call move again, and the last call counts.
func (r *Registry) MoveReserved(ctx context.Context, move func(mark int64) int64) error {
	for {
		mark, revision, err := get[int64](ctx, r, keyspace.ReservedKey)
		if err != nil {
			return err
		}
		revision, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: keyspace.ReservedKey, Revision: revision}}, put(keyspace.ReservedKey, move(mark)))
		if err != nil || revision != 0 {
			return err
		}
	}
}
