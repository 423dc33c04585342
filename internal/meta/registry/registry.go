// Package registry is everything that the cluster keeps in etcd, and the only
// code that knows the keys: docs/formats/registry.md lists them. Nothing here
// grows with the number of tablets or of sorted files.
package registry

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	root        = "/tern/"
	clusterKey  = root + "cluster"
	sequenceKey = root + "sequence"
)

// Registry is safe for concurrent use. An error without a kind from a method
// that writes leaves the outcome unknown.
type Registry struct {
	kv kv.Store

	follower   *Follower // Nil unless the registry comes from Follower.Await.
	generation uint64    // That of the timelines that it follows.

	ends endsCache
}

// New returns the registry that is kept in store.
func New(store kv.Store) *Registry { return &Registry{kv: store} }

type cluster struct {
	ID     string
	Format Version // The cluster's. Programs of version 1 know it by this name, and refuse any other.
}

// ClusterID returns the cluster's identity. It fails with errs.NotServing until the cluster has been founded.
func (r *Registry) ClusterID(ctx context.Context) (string, error) {
	e, err := r.kv.Get(ctx, clusterKey)
	if err != nil {
		return "", err
	}
	c, err := decodeCluster(e)
	return c.ID, err
}

// HasCluster reports whether a store has records of the node's own cluster. It reports false until the node has one.
func (f *Follower) HasCluster(ctx context.Context, store kv.Store) bool {
	id, err := New(store).ClusterID(ctx)
	return err == nil && id == f.last.Load().cluster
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
	revision, err := r.kv.Txn(ctx, nil, put(sequenceKey, struct{}{}))
	return r.idAt(revision), err
}

func (r *Registry) idAt(revision kv.Revision) uint64 {
	return r.generation<<generationShift + uint64(revision)
}

// numbered returns a key that sorts by n.
func numbered[N ~uint32 | ~uint64](prefix string, n N) string {
	return fmt.Sprintf("%s%020d", prefix, n)
}

func put(key string, v any) kv.Op {
	value, err := json.Marshal(v)
	if err != nil {
		panic(err) // Only a type that JSON cannot hold.
	}
	return kv.Op{Key: key, Value: value}
}

func decode[T any](e kv.Entry) (v T, err error) {
	if err := json.Unmarshal(e.Value, &v); err != nil {
		return v, errs.New(errs.Corrupt, "etcd key %s: %w", e.Key, err)
	}
	return v, nil
}

// get returns a zero revision if the key is absent.
func get[T any](ctx context.Context, r *Registry, key string) (v T, _ kv.Revision, _ error) {
	e, err := r.kv.Get(ctx, key)
	if err != nil || e.Revision == 0 {
		return v, 0, err
	}
	v, err = decode[T](e)
	return v, e.Revision, err
}

func list[T any](ctx context.Context, r *Registry, prefix string) ([]T, error) {
	entries, _, err := r.kv.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	values := make([]T, len(entries))
	for i, e := range entries {
		if values[i], err = decode[T](e); err != nil {
			return nil, err
		}
	}
	return values, nil
}
