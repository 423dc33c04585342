package registry

import (
	"context"
	"encoding/hex"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Root is the row of one of the catalog's own tablets.
type Root struct {
	Location wire.Location // A copy of what Stored says.
	Stored   []byte

	revision kv.Revision // At which it was read; zero for a new one.
}

// Key returns the key that the row would have, were it in the catalog.
func (r *Root) Key() []byte { return wire.CatalogKey(ids.Catalog, r.Location.Range.Start) }

// Roots returns the rows in key order, as of one moment.
func (r *Registry) Roots(ctx context.Context) ([]Root, error) {
	entries, _, err := r.kv.List(ctx, keyspace.RootsPrefix)
	if err != nil {
		return nil, err
	}
	roots := make([]Root, len(entries))
	for i, e := range entries {
		if roots[i], err = decode[Root](e); err != nil {
			return nil, err
		}
		roots[i].revision = e.Revision
	}
	return roots, nil
}

// Root returns the row of the tablet that starts at a key. It has nothing Stored if there is none.
func (r *Registry) Root(ctx context.Context, start []byte) (Root, error) {
	row, revision, err := get[Root](ctx, r, rootKey(start))
	row.revision = revision
	return row, err
}

func rootKey(start []byte) string { return keyspace.RootsPrefix + hex.EncodeToString(start) }

// MirrorRoots follows Roots.
func (r *Registry) MirrorRoots(ctx context.Context) (*Mirror[Root], error) {
	return mirror[Root](ctx, r, keyspace.RootsPrefix)
}

// PutRoots writes all the rows, if each is new or unchanged since it was read.
// It deletes those that have nothing Stored.
func (r *Registry) PutRoots(ctx context.Context, roots []Root) (written bool, _ error) {
	var conditions []kv.Unchanged
	var ops []kv.Op
	for _, row := range roots {
		key := rootKey(row.Location.Range.Start)
		conditions = append(conditions, kv.Unchanged{Key: key, Revision: row.revision})
		if row.Stored == nil {
			ops = append(ops, kv.Op{Key: key})
		} else {
			ops = append(ops, put(key, row))
		}
	}
	revision, err := r.kv.Txn(ctx, conditions, ops...)
	return revision != 0, err
}
