package registry

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Server is a running table server.
type Server struct {
	Incarnation ids.Incarnation
	Name        string
	Addr        string
	Lease       kv.Lease
	Version     Version       `json:",omitzero"`
	Use         Use           `json:",omitzero"`
	TTL         time.Duration `json:",omitzero"` // Of the lease.
}

// Use says whether an incarnation may have had tablets. It only ever advances, and as a rule stays empty, which means that it may.
type Use string

const (
	// Unused is an incarnation that has never claimed a tablet, and will not before it is Used. It may be cut off.
	Unused Use = "unused"
	// Used is one that may have, and can no longer become Unused.
	Used Use = "used"
)

// Fate is a stage in the life of an incarnation. It only ever advances.
type Fate string

const (
	// Alive lets the incarnation register log segments and write files.
	Alive Fate = "alive"
	// Dead forbids both. Storage nodes may not have heard yet.
	Dead Fate = "dead"
	// Sealed adds that its logs are fenced, and that their ends are recorded.
	// Only now may its tablets have new owners.
	Sealed Fate = "sealed"
	// Forgotten is the fate of an incarnation with no record: nothing needs its logs.
	Forgotten Fate = ""
)

// Incarnation is the record of one life of a table server.
type Incarnation struct {
	ID   ids.Incarnation
	Name string
	Fate Fate
	// Drained says that it is Sealed, and that the change streams have all that its log has for them.
	Drained bool `json:",omitzero"`
}

// Join registers a new incarnation of a table server under a lease.
func (r *Registry) Join(ctx context.Context, lease *Lease, name, addr string) (Server, error) {
	id, err := r.nextID(ctx)
	if err != nil {
		return Server{}, err
	}
	s := Server{Incarnation: ids.Incarnation(id), Name: name, Addr: addr, Lease: lease.id, TTL: lease.ttl, Version: Latest}
	key := keyspace.Numbered(keyspace.IncarnationsPrefix, id)
	_, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: key}},
		put(key, Incarnation{ID: s.Incarnation, Name: name, Fate: Alive}),
		lease.put(keyspace.Numbered(keyspace.ServersPrefix, id), s))
	return s, err
}

// DeclareUnused makes a server Unused, unless it is Used or has lost its lease.
func (r *Registry) DeclareUnused(ctx context.Context, s Server) error {
	key := keyspace.Numbered(keyspace.ServersPrefix, s.Incarnation)
	record, revision, err := get[Server](ctx, r, key)
	if err != nil || revision == 0 || record.Use != "" {
		return err
	}
	_, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, putServer(s, Unused))
	return err
}

// DeclareUsed makes a server Used. It fails if the server has lost its lease.
func (r *Registry) DeclareUsed(ctx context.Context, s Server) error {
	_, err := r.kv.Txn(ctx, nil, putServer(s, Used))
	return err
}

func putServer(s Server, use Use) kv.Op {
	s.Use = use
	op := put(keyspace.Numbered(keyspace.ServersPrefix, s.Incarnation), s)
	op.Lease = s.Lease
	return op
}

// Servers returns the servers whose leases hold.
func (r *Registry) Servers(ctx context.Context) ([]Server, error) {
	return list[Server](ctx, r, keyspace.ServersPrefix)
}

// MirrorServers follows Servers.
func (r *Registry) MirrorServers(ctx context.Context) (*Mirror[Server], error) {
	return mirror[Server](ctx, r, keyspace.ServersPrefix)
}

// Evict ends a server's lease early.
func (r *Registry) Evict(ctx context.Context, s Server) error { return r.kv.Revoke(ctx, s.Lease) }

// Incarnations returns all that are not Forgotten.
func (r *Registry) Incarnations(ctx context.Context) ([]Incarnation, error) {
	return list[Incarnation](ctx, r, keyspace.IncarnationsPrefix)
}

// Fate returns what has become of an incarnation.
func (r *Registry) Fate(ctx context.Context, id ids.Incarnation) (Fate, error) {
	record, _, err := get[Incarnation](ctx, r, keyspace.Numbered(keyspace.IncarnationsPrefix, id))
	return record.Fate, err
}

// ErrAlive refuses what is only for a Dead incarnation.
var ErrAlive = errors.New("has not been declared dead")

// StillAlive returns ErrAlive for an incarnation.
func StillAlive(id ids.Incarnation) error {
	return errs.New(errs.Precondition, "incarnation %d %w", id, ErrAlive)
}

// Advance changes an incarnation's fate from one stage to the next. If the fate
// is no longer from, somebody else has done so, and it succeeds.
func (r *Registry) Advance(ctx context.Context, id ids.Incarnation, from, to Fate) error {
	key := keyspace.Numbered(keyspace.IncarnationsPrefix, id)
	record, revision, err := get[Incarnation](ctx, r, key)
	if err == nil && record.Fate == Alive && from == Dead {
		return StillAlive(id)
	}
	if err != nil || record.Fate != from {
		return err
	}
	record.Fate = to
	op := put(key, record)
	if to == Forgotten {
		op = kv.Op{Key: key}
	}
	if made, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, op); err != nil || made != 0 {
		return err
	}
	return r.Advance(ctx, id, from, to) // It has changed, and with etcd's data it may have gone back.
}

// whileAlive returns the condition that an incarnation is still Alive.
func (r *Registry) whileAlive(ctx context.Context, id ids.Incarnation) (kv.Unchanged, error) {
	key := keyspace.Numbered(keyspace.IncarnationsPrefix, id)
	record, revision, err := get[Incarnation](ctx, r, key)
	if err == nil && record.Fate != Alive {
		err = errs.New(errs.Fenced, "incarnation %d has been declared dead", id)
	}
	return kv.Unchanged{Key: key, Revision: revision}, err
}
