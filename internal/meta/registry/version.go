package registry

import (
	"context"
	"errors"
	"fmt"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Version numbers the sets of stored formats and messages. The cluster has one, which only rises. Only nodes of that
// version run in it: the first master of a later one raises it, as it proposes a timeline.
type Version int

const (
	// FirstVersion is the earliest. Its stored data opens, as does that of every later version.
	FirstVersion Version = 1
	// Latest is this program's.
	Latest Version = 8
)

// WithLatestVersion raises the version in a value of keyspace.ClusterKey. A damaged one stays as it is.
func WithLatestVersion(value string) string {
	c, err := decode[cluster](kv.Entry{Value: []byte(value)})
	if err != nil || c.Format >= Latest {
		return value
	}
	c.Format = Latest
	return string(put(keyspace.ClusterKey, c).Value)
}

// barEarlierMasters takes the post of the masters of versions 1 and 2 for good. That ends the term of one that leads, and one that was frozen never begins
// another. An outside etcd cannot tell them from other callers, and version 1 reads the cluster's version only when it starts.
func barEarlierMasters() kv.Op {
	return put(keyspace.EarlierLeaderKey, Leader{Name: "a master of a later version", Version: Latest})
}

// Shuns reports whether a server is of an earlier version, and has joined during this term. Nobody can have given it a tablet.
// An outside etcd lets one of version 1 register again when it wakes.
func (t *Term) Shuns(s Server) bool {
	return s.Version < Latest && uint64(s.Incarnation) > t.idAt(t.lasts.Revision)
}

// ErrEarlierVersion says why a node does not join a cluster of an earlier version.
var ErrEarlierVersion = errors.New("this upgrade cannot be done one node at a time: stop every master, storage node and server of the cluster, " +
	"and then start them all with the new program")

// Joinable fails with ErrEarlierVersion until a master of this program has raised the cluster's version.
func (i Identity) Joinable() error {
	if i.Version == Latest {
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
