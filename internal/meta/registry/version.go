package registry

import (
	"context"
	"fmt"

	"github.com/terntables/tern/internal/meta/kv"
)

// Version numbers the sets of stored formats and messages. Each node reports the latest that it reads. The cluster has
// one too, which only rises, and no node writes a format that is later than the cluster's. A node refuses to join a
// cluster whose version is later than its own. A node that reports zero has version 1.
//
// To add a format, add a constant, raise Latest, and write the format only once the cluster has that version.
type Version int

const (
	// FirstVersion is that of the programs that reported none. Their stored data opens, as does that of every later version.
	FirstVersion Version = 1
	// PackedRows adds packed catalog rows, dropped ranges, SSTables without Bloom filters, tiering by age, and the watermark's leaps.
	PackedRows Version = 2
	// Oldest is the earliest version whose nodes can run beside this program. A master raises the cluster to it before it serves.
	Oldest Version = 3
	// Latest is this program's.
	Latest = Oldest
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

// atLeastOldest returns the value of clusterKey with a version that earlier programs refuse. A damaged one stays as it is.
func atLeastOldest(value string) string {
	c, err := decode[cluster](kv.Entry{Value: []byte(value)})
	if err != nil || c.Format >= Oldest {
		return value
	}
	c.Format = Oldest
	return string(put(clusterKey, c).Value)
}
