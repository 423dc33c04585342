package registry

import (
	"context"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/kv"
)

// Revision returns the number of the latest change to any record.
func (r *Registry) Revision(ctx context.Context) (kv.Revision, error) {
	_, revision, err := r.kv.List(ctx, clusterKey)
	return revision, err
}

// FollowRevision calls saw with the revision of each record that is put, until
// ctx ends. It hears of every record, so it is not for all the nodes of a large
// cluster.
func (r *Registry) FollowRevision(ctx context.Context, saw func(kv.Revision)) {
	for retry := new(backoff.Backoff); retry.Wait(ctx) == nil; {
		revision, err := r.Revision(ctx)
		if err != nil {
			continue
		}
		saw(revision)
		for changes := range r.kv.Watch(ctx, root, revision) {
			for _, e := range changes {
				if e.Revision != 0 {
					saw(e.Revision)
				}
			}
		}
	}
}
