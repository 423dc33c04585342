package registry

import (
	"context"
	"errors"
	"fmt"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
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
	// Journals adds each storage node's journal, and blocks of block.Version2. A cluster rolls to it from Oldest, one node at a time.
	Journals Version = 4
	// Vouching adds clock.Record.VouchedFrom, from which a record gives other cutoffs. A cluster rolls to it from Oldest or Journals.
	Vouching Version = 5
	// Safeguards adds the records and calls that came after release 0.1.0. A cluster rolls to it from Oldest or any later version.
	Safeguards Version = 6
	// Latest is this program's.
	Latest = Safeguards
)

// ClusterVersion returns the cluster's version.
func (r *Registry) ClusterVersion(ctx context.Context) (Version, error) {
	c, _, err := get[cluster](ctx, r, keyspace.ClusterKey)
	return c.Format, err
}

// RaiseVersion sets the cluster's version, unless it has that or a later one.
func (t *Term) RaiseVersion(ctx context.Context, to Version) error {
	c, revision, err := get[cluster](ctx, t.Registry, keyspace.ClusterKey)
	if err != nil || c.Format >= to {
		return err
	}
	if revision == 0 {
		return fmt.Errorf("raising the cluster's version: %w", errUnfounded)
	}
	ops := []kv.Op{put(keyspace.ClusterKey, cluster{ID: c.ID, Format: to})}
	if c.Format < Oldest {
		ops = append(ops, barEarlierMasters())
	}
	if to >= Safeguards { // A master of Oldest may be paused, unseen, and looks at the version only in a new timeline.
		ops = append(ops, put(keyspace.BarKey, Leader{Name: "a master of a later version", Version: to}))
	}
	return t.commit(ctx, []kv.Unchanged{{Key: keyspace.ClusterKey, Revision: revision}}, ops...)
}

// WithVersion returns the value of keyspace.ClusterKey with at least a version. A damaged one stays as it is.
func WithVersion(value string, least Version) string {
	c, err := decode[cluster](kv.Entry{Value: []byte(value)})
	if err != nil || c.Format >= least {
		return value
	}
	c.Format = least
	return string(put(keyspace.ClusterKey, c).Value)
}

// barEarlierMasters takes their post for good. That ends the term of one that leads, and one that was frozen never begins
// another. An outside etcd cannot tell them from other callers, and version 1 reads the cluster's version only when it starts.
func barEarlierMasters() kv.Op {
	return put(keyspace.EarlierLeaderKey, Leader{Name: "a master of a later version", Version: Oldest})
}

// Shuns reports whether a server is of a version before Oldest, and has joined during this term. Nobody can have given it a tablet.
// An outside etcd lets one of version 1 register again when it wakes.
func (t *Term) Shuns(s Server) bool {
	return s.Version < Oldest && uint64(s.Incarnation) > t.idAt(t.lasts.Revision)
}

// ErrEarlierVersion says why a node does not join a cluster whose version is before Oldest.
var ErrEarlierVersion = errors.New("this upgrade cannot be done one node at a time: stop every master, storage node and server of the cluster, " +
	"and then start them all with the new program")

// Joinable fails with ErrEarlierVersion until a master of this program has raised the cluster's version.
func (i Identity) Joinable() error {
	if i.Version >= Oldest {
		return nil
	}
	return fmt.Errorf("the masters run an earlier version of Tern (the cluster has version %d), and %w", i.Version, ErrEarlierVersion)
}

// RunningPrefixes begin the keys that running nodes hold by their leases. Each value is a RunningNode.
var RunningPrefixes = []string{keyspace.MastersPrefix, keyspace.RunningPrefix, keyspace.ServersPrefix}

// RunningNode is what the records of all three roles have in common, in every version.
type RunningNode struct{ Name, Addr string }

// RunningNodes returns the masters, storage nodes and servers whose leases hold.
func (r *Registry) RunningNodes(ctx context.Context) (all []RunningNode, _ error) {
	for _, prefix := range RunningPrefixes {
		nodes, err := list[RunningNode](kv.Unchecked(ctx), r, prefix)
		if err != nil {
			return nil, err
		}
		all = append(all, nodes...)
	}
	return all, nil
}
