package registry

import (
	"context"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/kv"
)

const (
	// A key here describes a storage node, running or not.
	storesPrefix = root + "stores/"
	// A key here, held by a storage node's lease, says that it is running.
	runningPrefix = root + "running/"
	volumesPrefix = root + "volumes/"
)

// Copies is how many storage nodes hold each file, and Quorum how many of them
// make it durable. Any two quorums share a node.
const (
	Copies = 3
	Quorum = 2
)

// Run is one life of a storage node's process. Later runs have higher numbers.
type Run uint64

// Store is the record of a storage node as of its latest start.
type Store struct {
	Name   string
	Domain string // Nodes that may fail together share one. It never changes.
	Addr   string
	Disk   string // The identity of its folder, which a wipe changes.
	Run    Run
}

// Volume is the record of a volume.
type Volume struct {
	ID     ids.Volume
	Stores [Copies]string // Names, of nodes in different domains.
}

// NewRun returns a Run above all earlier ones.
func (r *Registry) NewRun(ctx context.Context) (Run, error) {
	id, err := r.nextID(ctx)
	return Run(id), err
}

// Store returns the record of a storage node, or a zero one if it never ran.
func (r *Registry) Store(ctx context.Context, name string) (Store, error) {
	s, _, err := get[Store](ctx, r, storesPrefix+name)
	return s, err
}

// PutStore records a storage node, and that it runs for as long as the lease
// holds. It fails with errs.Precondition if a later run has been recorded.
func (r *Registry) PutStore(ctx context.Context, lease *Lease, s Store) error {
	key := storesPrefix + s.Name
	old, revision, err := get[Store](ctx, r, key)
	if err != nil {
		return err
	}
	if old.Run > s.Run {
		return errs.New(errs.Precondition,
			"another storage node named %q has started at %s: give each node a name of its own", s.Name, old.Addr)
	}
	done, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, put(key, s), lease.put(runningPrefix+s.Name, s))
	if err == nil && done == 0 {
		err = errs.New(errs.Unknown, "the record of storage node %q changed meanwhile", s.Name)
	}
	return err
}

// MirrorStores follows the records of all storage nodes, in order of name.
func (r *Registry) MirrorStores(ctx context.Context) (*Mirror[Store], error) {
	return mirror[Store](ctx, r, storesPrefix)
}

// MirrorRunningStores is MirrorStores for the nodes whose leases hold.
func (r *Registry) MirrorRunningStores(ctx context.Context) (*Mirror[Store], error) {
	return mirror[Store](ctx, r, runningPrefix)
}

// MirrorVolumes follows the volumes, in order of ID.
func (r *Registry) MirrorVolumes(ctx context.Context) (*Mirror[Volume], error) {
	return mirror[Volume](ctx, r, volumesPrefix)
}

// MirrorIncarnations follows Incarnations.
func (r *Registry) MirrorIncarnations(ctx context.Context) (*Mirror[Incarnation], error) {
	return mirror[Incarnation](ctx, r, incarnationsPrefix)
}

// AddVolumes records fewer than kv.MaxOps volumes, all with unused IDs.
func (t *Term) AddVolumes(ctx context.Context, volumes []Volume) error {
	var unused []kv.Unchanged
	var ops []kv.Op
	for _, v := range volumes {
		key := numbered(volumesPrefix, v.ID)
		unused, ops = append(unused, kv.Unchanged{Key: key}), append(ops, put(key, v))
	}
	return t.commit(ctx, unused, ops...)
}
