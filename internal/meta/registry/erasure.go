package registry

import (
	"context"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Erasure says that a table was compacted on request, and that what this removed may still be in the catalog or in shared files.
type Erasure struct {
	Table    ids.Table
	revision kv.Revision
}

func (e Erasure) key() string { return keyspace.Numbered(keyspace.ErasuresPrefix, e.Table) }

// BeginErasure records one, in the place of any earlier one of the table.
func (t *Term) BeginErasure(ctx context.Context, table ids.Table) (e Erasure, err error) {
	e.Table = table
	e.revision, err = t.commitAt(ctx, nil, put(e.key(), e))
	return e, err
}

// EndErasure deletes one, unless a later one has taken its place.
func (t *Term) EndErasure(ctx context.Context, e Erasure) error {
	_, err := t.kv.Txn(ctx, []kv.Unchanged{t.lasts, {Key: e.key(), Revision: e.revision}}, kv.Op{Key: e.key()})
	return err
}

// Erasures returns those that have not ended.
func (r *Registry) Erasures(ctx context.Context) ([]Erasure, error) {
	entries, _, err := r.kv.List(ctx, keyspace.ErasuresPrefix)
	erasures := make([]Erasure, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		erasures[i], err = decode[Erasure](entries[i])
		erasures[i].revision = entries[i].Revision
	}
	return erasures, err
}
