package registry

import (
	"cmp"
	"context"
	"slices"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	// KeptEnds is how many ends of sealed logs TrimEnds leaves, or twice the number of incarnations, whose logs may all be sealed at once.
	KeptEnds = 2048
)

// TrimEnds deletes all but the ends that were recorded last.
func (r *Registry) TrimEnds(ctx context.Context) error {
	entries, _, err := r.kv.List(ctx, keyspace.EndsPrefix)
	if err != nil || len(entries) <= KeptEnds {
		return err
	}
	incarnations, _, err := r.kv.List(ctx, keyspace.IncarnationsPrefix)
	kept := max(KeptEnds, 2*len(incarnations))
	if err != nil || len(entries) <= kept {
		return err
	}
	slices.SortFunc(entries, func(a, b kv.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	for some := range slices.Chunk(entries[:len(entries)-kept], kv.MaxOps) {
		ops := make([]kv.Op, len(some))
		for i, e := range some {
			ops[i].Key = e.Key
		}
		if _, err := r.kv.Txn(ctx, nil, ops...); err != nil {
			return err
		}
	}
	return nil
}
