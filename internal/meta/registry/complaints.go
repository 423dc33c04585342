package registry

import (
	"context"
	"fmt"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
)

// Complain has the status ask for a person, in these words, for as long as a lease lasts. Any node may.
func (r *Registry) Complain(ctx context.Context, lease *Lease, words string) error {
	_, err := r.kv.Txn(ctx, nil, lease.put(fmt.Sprint(keyspace.ComplaintsPrefix, lease.id), words))
	return err
}

// Complaints returns those that stand.
func (r *Registry) Complaints(ctx context.Context) ([]string, error) {
	return list[string](ctx, r, keyspace.ComplaintsPrefix)
}
