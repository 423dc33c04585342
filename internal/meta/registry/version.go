package registry

import (
	"context"
	"fmt"

	"github.com/terntables/tern/internal/meta/kv"
)

// Version numbers the sets of stored formats. Each node reports the latest that it reads. The cluster has one too,
// which only rises, and no node writes a format that is later than the cluster's. A node refuses to join a
// cluster whose version is later than its own. A node that reports zero has version 1.
//
// To add a format, add a constant, raise Latest, and write the format only once the cluster has that version.
type Version int

const (
	// FirstVersion is that of the programs that reported none.
	FirstVersion Version = 1
	// PackedRows adds packed catalog rows, dropped ranges, SSTables without Bloom filters, tiering by age, and the watermark's leaps.
	PackedRows Version = 2
	// Latest is this program's.
	Latest = PackedRows
)

// ClusterVersion returns the cluster's version.
func (r *Registry) ClusterVersion(ctx context.Context) (Version, error) {
	c, _, err := get[cluster](ctx, r, clusterKey)
	return c.Format, err
}

// RaiseVersion sets the cluster's version, unless it has that or a later one.
func (t *Term) RaiseVersion(ctx context.Context, to Version) error {
	c, revision, err := get[cluster](ctx, t.Registry, clusterKey)
	if err != nil || c.Format >= to {
		return err
	}
	if revision == 0 {
		return fmt.Errorf("raising the cluster's version: %w", errUnfounded)
	}
	c.Format = to
	return t.commit(ctx, []kv.Unchanged{{Key: clusterKey, Revision: revision}}, put(clusterKey, c))
}
