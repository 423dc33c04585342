// Package registry has the typed records that the cluster keeps in etcd: docs/formats/registry.md lists them.
// Nothing here grows with the number of tablets or of sorted files.
//
// Package continuity finds out if the records have gone back, and package snapshot saves and restores them.
package registry

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Registry is safe for concurrent use. An error without a kind from a method
// that writes leaves the outcome unknown.
type Registry struct {
	Continuity

	kv         kv.Store
	generation uint64 // That of the timelines that the node follows.
}

// New returns the registry that is kept in store. It believes whatever the store says.
func New(store kv.Store) *Registry { return NewGuarded(store, unguarded{}, 0) }

// NewGuarded returns the registry of a node that follows the timelines of one generation. See continuity.Follower.
func NewGuarded(store kv.Store, c Continuity, generation uint64) *Registry {
	return &Registry{Continuity: c, kv: store, generation: generation}
}

type cluster struct {
	ID     string
	Format Version // The cluster's. Programs of version 1 know it by this name, and refuse any other.
}

// ClusterID returns the cluster's identity. It fails with errs.NotServing until the cluster has been founded.
func (r *Registry) ClusterID(ctx context.Context) (string, error) {
	e, err := r.kv.Get(ctx, keyspace.ClusterKey)
	if err != nil {
		return "", err
	}
	c, err := decodeCluster(e)
	return c.ID, err
}

var errUnfounded = errs.New(errs.NotServing, "the masters have no cluster: found one with 'tern init', or give them back their folders")

func decodeCluster(e kv.Entry) (cluster, error) {
	if e.Revision == 0 {
		return cluster{}, errUnfounded
	}
	c, err := decode[cluster](e)
	if err == nil && (c.Format < FirstVersion || c.Format > Latest) {
		err = errs.New(errs.Precondition,
			"the cluster has version %d, and this program knows only those up to %d: upgrade this node", c.Format, Latest)
	}
	return c, err
}

// generationShift leaves each generation a million million revisions.
const generationShift = 40

// nextID returns a number above all that it has returned before, and above 1. A recovery may
// have taken the revision back, so the generation comes first in the number.
func (r *Registry) nextID(ctx context.Context) (uint64, error) {
	revision, err := r.kv.Txn(ctx, nil, put(keyspace.SequenceKey, struct{}{}))
	return r.idAt(revision), err
}

func (r *Registry) idAt(revision kv.Revision) uint64 { return IDAt(r.generation, revision) }

// IDAt returns the ID that a revision issues, if it issues one.
func IDAt(generation uint64, revision kv.Revision) uint64 {
	return generation<<generationShift + uint64(revision)
}

func put(key string, v any) kv.Op { return keyspace.Put(key, v) }

func decode[T any](e kv.Entry) (T, error) { return keyspace.Decode[T](e) }

// get returns a zero revision if the key is absent.
func get[T any](ctx context.Context, r *Registry, key string) (T, kv.Revision, error) {
	return keyspace.Get[T](ctx, r.kv, key)
}

func list[T any](ctx context.Context, r *Registry, prefix string) ([]T, error) {
	return keyspace.List[T](ctx, r.kv, prefix)
}

// GenerationOf returns the generation in which an ID was issued.
func GenerationOf(id uint64) uint64 { return id >> generationShift }

// FromEarlierGeneration reports whether an ID was issued before the latest recovery. The records may never have heard of it.
func (r *Registry) FromEarlierGeneration(id uint64) bool { return GenerationOf(id) < r.generation }
