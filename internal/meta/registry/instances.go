package registry

import (
	"context"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/wire"
)

// unlisted is what holds for a cluster that an earlier version founded, whose programs may give any name.
var unlisted = wire.Instances{Any: true}

// Instances returns the names under which the cluster takes Bigtable calls.
func (r *Registry) Instances(ctx context.Context) (wire.Instances, error) {
	instances, _, err := r.instances(ctx)
	return instances, err
}

func (r *Registry) instances(ctx context.Context) (wire.Instances, kv.Revision, error) {
	instances, revision, err := get[wire.Instances](ctx, r, keyspace.InstancesKey)
	if err == nil && revision == 0 {
		instances = unlisted
	}
	return instances, revision, err
}

// FollowInstances returns a function that gives Instances without waiting, and lags as a Mirror does.
func (r *Registry) FollowInstances(ctx context.Context) (func() wire.Instances, error) {
	m, err := mirror[wire.Instances](ctx, r, keyspace.InstancesKey)
	return func() wire.Instances {
		if found := m.All(); len(found) > 0 {
			return found[0]
		}
		return unlisted
	}, err
}

// ChangeInstances returns them as they are afterwards. If it lands late, it does not undo a change made since.
func (t *Term) ChangeInstances(ctx context.Context, change wire.InstancesChange) (wire.Instances, error) {
	instances, revision, err := t.instances(ctx)
	if err == nil {
		instances, err = instances.Changed(change)
	}
	if err != nil {
		return instances, err
	}
	return instances, t.commit(ctx, []kv.Unchanged{{Key: keyspace.InstancesKey, Revision: revision}}, put(keyspace.InstancesKey, instances))
}
