package registry

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Erasure says that a table was compacted on request, and that what this removed may still be in the catalog or in shared files.
type Erasure struct {
	Table ids.Table
	// Partial says that only some rows were.
	Partial bool `json:",omitzero"`
	// CutsMoved says that the cuts have been moved off deleted rows. Those that there are now may be later ones, and stay.
	CutsMoved bool `json:",omitzero"`
	revision  kv.Revision
}

func (e Erasure) key() string {
	if e.Partial {
		return keyspace.Numbered(keyspace.ErasuresPrefix, e.Table) + "/partial"
	}
	return keyspace.Numbered(keyspace.ErasuresPrefix, e.Table)
}

// ReplacedBy reports whether another has taken e's place, or is the same.
func (e Erasure) ReplacedBy(other Erasure) bool {
	return e.key() == other.key() && e.revision <= other.revision
}

// BeginErasure records one, in the place of any earlier one like it.
func (t *Term) BeginErasure(ctx context.Context, e Erasure) (_ Erasure, err error) {
	e.revision, err = t.commitAt(ctx, nil, put(e.key(), e))
	return e, err
}

// NoteCutsMoved sets CutsMoved, unless a later erasure has taken the place of this one. It may be repeated.
func (t *Term) NoteCutsMoved(ctx context.Context, e Erasure) (Erasure, error) {
	moved := e
	moved.CutsMoved = true
	if _, err := t.kv.Txn(ctx, []kv.Unchanged{t.lasts, {Key: e.key(), Revision: e.revision}}, put(e.key(), moved)); err != nil {
		return e, err
	}
	stored, revision, err := get[Erasure](ctx, t.Registry, e.key())
	stored.revision = revision
	switch {
	case err == nil && revision == e.revision:
		return e, errs.New(errs.NotServing, "this master no longer leads")
	case err == nil && stored.CutsMoved:
		return stored, nil
	}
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
