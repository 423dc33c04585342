package registry

import (
	"context"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Unsteady is what such a server says of itself.
type Unsteady struct {
	Incarnation ids.Incarnation
	Stalling    bool // It has done so often enough to lose its tablets.
	Settling    bool `json:",omitzero"` // It was Stalling a short while ago. It keeps its tablets, but gets none if it has none.
	Calm        bool `json:",omitzero"` // It is Settling, and would otherwise count as steady.
}

// DeclareUnsteady records that a server is. It fails if the server has lost its lease.
func (r *Registry) DeclareUnsteady(ctx context.Context, s Server, u Unsteady) error {
	u.Incarnation = s.Incarnation
	op := put(keyspace.Numbered(keyspace.UnsteadyPrefix, s.Incarnation), u)
	op.Lease = s.Lease
	_, err := r.kv.Txn(ctx, nil, op)
	return err
}

// DeclareSteady takes that back.
func (r *Registry) DeclareSteady(ctx context.Context, s Server) error {
	_, err := r.kv.Txn(ctx, nil, kv.Op{Key: keyspace.Numbered(keyspace.UnsteadyPrefix, s.Incarnation)})
	return err
}

// MirrorUnsteady follows the unsteady servers, in order of incarnation.
func (r *Registry) MirrorUnsteady(ctx context.Context) (*Mirror[Unsteady], error) {
	return mirror[Unsteady](ctx, r, keyspace.UnsteadyPrefix)
}
