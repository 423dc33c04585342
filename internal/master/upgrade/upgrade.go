// Package upgrade raises the cluster's version once every node has been upgraded, as etcd and
// CockroachDB do. Until then, no node writes a format that the old ones could not read: see registry.Version.
package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	checkEvery = time.Second
	// checksInARow gives an old node that is restarting time to register again. A master that
	// catches up from the others is for a moment no member of their etcd.
	checksInARow = 10
)

// Monitor lasts for one term. It is safe for concurrent use.
type Monitor struct {
	*lead.Term
	members  kv.Members // Nil with an outside etcd.
	servers  *registry.Mirror[registry.Server]
	heedless *Heedless

	passed int                      // How many checks in a row have found no old node.
	old    atomic.Pointer[[]string] // The nodes that the last check found to be old.
}

// Heedless has the names of the masters of version 3 that this process has seen, and has not seen upgraded. Such a master does not look at the
// cluster's version when it takes the lead, and an outside etcd has no record of one that is paused. The zero value is empty.
type Heedless struct{ names []string }

// Note is given the masters that run.
func (h *Heedless) Note(masters []registry.Leader) {
	for _, m := range masters {
		if h.names = slices.DeleteFunc(h.names, func(name string) bool { return name == m.Name }); m.Version == registry.Oldest {
			h.names = append(h.names, m.Name)
		}
	}
}

// Start returns once it has set the term's Version, and keeps that up to date.
func Start(term *lead.Term, members kv.Members, heedless *Heedless, servers *registry.Mirror[registry.Server]) (*Monitor, error) {
	m := &Monitor{Term: term, members: members, heedless: heedless, servers: servers}
	m.old.Store(new([]string))
	version, err := m.Registry.ClusterVersion(m.Ctx)
	if err != nil {
		return nil, err
	}
	if version < registry.Oldest { // Its timeline was proposed by a master of an earlier version.
		if err := m.AsLeader.RaiseVersion(m.Ctx, registry.Oldest); err != nil {
			return nil, err
		}
		version = registry.Oldest
	}
	m.SetVersion(version)
	if version < registry.Latest {
		m.Repeat("raising the cluster's version", checkEvery, m.check)
	}
	return m, nil
}

func (m *Monitor) check(ctx context.Context) error {
	if m.Version() == registry.Latest {
		return nil
	}
	masters, err := m.Registry.Masters(ctx)
	if err != nil {
		return err
	}
	stores, err := m.Registry.Stores(ctx)
	if err != nil {
		return err
	}
	m.heedless.Note(masters)
	known := nodes{members: m.heedless.names, masters: masters, stores: stores, servers: m.servers.All()}
	if m.members != nil {
		known.members = m.members.Names()
	}
	old := known.behind(registry.Latest)
	m.old.Store(&old)
	if len(old) > 0 || len(known.servers) == 0 { // Servers leave no record, and may be the last to boot.
		m.passed = 0
		return nil
	}
	m.passed++
	if m.passed < checksInARow {
		return nil
	}
	if err := m.AsLeader.RaiseVersion(ctx, registry.Latest); err != nil {
		return err
	}
	m.SetVersion(registry.Latest)
	m.Log.Info("raised the cluster's version", "event", "master", "to", int(registry.Latest), "why", "every node has been upgraded")
	return nil
}

// nodes is all that the cluster knows of.
type nodes struct {
	members []string          // Of the masters' etcd, running or not.
	masters []registry.Leader // Those that run.
	servers []registry.Server // Likewise.
	stores  []registry.Store  // Running or not.
}

// behind names the nodes that are not known to have a version. A master that is down may return and lead, so it is one.
func (n nodes) behind(version registry.Version) (names []string) {
	for _, member := range n.members {
		if !slices.ContainsFunc(n.masters, func(m registry.Leader) bool { return m.Name == member }) {
			names = append(names, member)
		}
	}
	for _, master := range n.masters {
		if master.Version < version {
			names = append(names, master.Name)
		}
	}
	for _, server := range n.servers {
		if server.Version < version {
			names = append(names, server.Name)
		}
	}
	for _, store := range n.stores {
		if store.Version < version && !store.Lost {
			names = append(names, store.Name)
		}
	}
	return names
}

// AddTo adds a note while an upgrade is under way.
func (m *Monitor) AddTo(status *wire.Status) {
	version := m.Version()
	old := *m.old.Load()
	switch {
	case version < registry.Latest && len(old) > 0:
		status.Tell(fmt.Sprintf("the cluster stays at version %d until these nodes run with version %d: %.200s", version, registry.Latest, strings.Join(old, ", ")))
	case version < registry.Latest:
		status.Tell(fmt.Sprintf("the cluster is about to go from version %d to %d", version, registry.Latest))
	}
}
