package registry

import (
	"context"
	"crypto/rand"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Bucket returns the URL under which the cluster keeps sorted files, or "".
func (r *Registry) Bucket(ctx context.Context) (string, error) {
	url, _, err := get[string](ctx, r, keyspace.BucketKey)
	return url, err
}

// MirrorBucket follows Bucket: there is one or none.
func (r *Registry) MirrorBucket(ctx context.Context) (*Mirror[string], error) {
	return mirror[string](ctx, r, keyspace.BucketKey)
}

// ProposeBucket records a bucket, unless one has been. That one is for good.
func (r *Registry) ProposeBucket(ctx context.Context, url string) error {
	_, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: keyspace.BucketKey}}, put(keyspace.BucketKey, url))
	return err
}

// Mark is what a cluster leaves in its bucket, again and again, to show that it is there.
type Mark struct {
	Count uint64
	Token string // Random.
}

// NextMark records and returns a new mark, given the one that was found in the bucket
// before this call. It fails with errs.Precondition if this cluster cannot have left that.
//
// A mark is recorded before it is left, so the cluster never finds one of its own that is
// ahead of its record. Of two that began as one, the first to fall behind stays behind.
func (r *Registry) NextMark(ctx context.Context, found Mark) (Mark, error) {
	last, revision, err := r.lastMark(ctx, found)
	if err != nil {
		return Mark{}, err
	}
	next := Mark{last.Count + 1, rand.Text()}
	if revision, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: keyspace.MarkKey, Revision: revision}}, put(keyspace.MarkKey, next)); err == nil && revision == 0 {
		err = errs.New(errs.Busy, "another master is marking the bucket")
	}
	return next, err
}

// CheckMark is NextMark without the new mark.
func (r *Registry) CheckMark(ctx context.Context, found Mark) error {
	_, _, err := r.lastMark(ctx, found)
	return err
}

func (r *Registry) lastMark(ctx context.Context, found Mark) (Mark, kv.Revision, error) {
	last, revision, err := get[Mark](ctx, r, keyspace.MarkKey)
	if err == nil && found.Count >= last.Count && found != last {
		err = errs.New(errs.Precondition, "it has mark %d of another cluster, and this one's last was %d", found.Count, last.Count)
	}
	return last, revision, err
}
