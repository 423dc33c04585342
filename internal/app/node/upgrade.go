package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/app/node/datadir"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
)

// No node of an earlier cluster version works beside this one: packages rpc, etcd and registry each refuse it. This file is for
// the person who upgrades one node at a time all the same. A master waits while it can reach a node of the earlier version, and
// a storage node until a master has raised the cluster's version. Neither changes its folder meanwhile, so the earlier
// program can have it back. A node that is frozen or cut off is not waited for, and meets the refusals when it returns.

const (
	// upgradeRest is how long a node that waits for the rest of an upgrade keeps its ports closed. The earlier
	// nodes and their clients must take it for one that is down, and go on.
	upgradeRest = 2 * time.Second
	// probeTimeout is how long a node has to show its version.
	probeTimeout = time.Second
	probesAtOnce = 256
)

// upgradeMaster readies the folder of a master that embeds etcd.
func (m *masterNode) upgradeMaster(ctx context.Context, f *datadir.Folder, member embedded.MemberConfig) error {
	if !f.Label().Earlier {
		return nil
	}
	var nodes []registry.RunningNode
	for _, value := range member.StoredValues(registry.RunningPrefixes...) {
		var n registry.RunningNode
		if json.Unmarshal(value, &n) == nil {
			nodes = append(nodes, n)
		}
	}
	earlier := member.EarlierPeers(ctx)
	maps.Copy(earlier, m.earlierAmong(ctx, nodes))
	return upgradeUnless(f, cmp.Or(ctx.Err(), stillRunning(earlier)))
}

// upgradeUnless upgrades a folder if there is no objection.
func upgradeUnless(f *datadir.Folder, objection error) error {
	if errors.Is(objection, registry.ErrEarlierVersion) {
		return fmt.Errorf("%w. Until then the folder %s stays as it is, and the earlier program can run on it", objection, f.Path)
	} else if objection != nil {
		return objection
	}
	return f.Upgrade()
}

// upgradeOutsideEtcd returns nil if the master may raise the version of the cluster there, or need not.
// That etcd has run on, so every lease in it is that of an earlier node which may still be acting.
func (m *masterNode) upgradeOutsideEtcd(ctx context.Context, store kv.Store) error {
	records := registry.New(store)
	if err := m.awaitJoinable(ctx, records); !errors.Is(err, registry.ErrEarlierVersion) {
		return err
	}
	var nodes []registry.RunningNode
	if err := backoff.Insist(ctx, func() (err error) { nodes, err = records.RunningNodes(ctx); return err }); err != nil {
		return err
	}
	earlier := map[string]string{}
	for _, n := range nodes {
		earlier[n.Name] = n.Addr
	}
	return stillRunning(earlier)
}

// upgradeStore readies the folder of a storage node.
func (n *node) upgradeStore(ctx context.Context, f *datadir.Folder) error {
	if !f.Label().Earlier {
		return nil
	}
	client, err := etcd.Dial(n.Etcd, n.certs.Node())
	if err != nil {
		return err
	}
	defer client.Close()
	return upgradeUnless(f, n.awaitJoinable(ctx, registry.New(client)))
}

// awaitJoinable waits for etcd to answer, and is then registry.Identity.Joinable. An etcd that has no cluster passes.
func (n *node) awaitJoinable(ctx context.Context, records *registry.Registry) error {
	const quietAtFirst, logEvery = time.Second, 5 * time.Second
	var masters registry.Identity
	next := time.Now().Add(quietAtFirst)
	err := backoff.While(ctx, func(err error) bool { return !errs.KindOf(err).Final() && !errs.Is(err, errs.NotServing) }, func() (err error) {
		if masters, err = records.Identity(ctx); err != nil && ctx.Err() == nil && time.Now().After(next) {
			n.Log.Warn("waiting for the masters", "why", fmt.Errorf("check that they run, and that --etcd has etcd's client addresses: %w", err))
			next = time.Now().Add(logEvery)
		}
		return err
	})
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errs.Is(err, errs.NotServing):
		return nil
	case err != nil:
		return err
	}
	return masters.Joinable()
}

// earlierAmong returns the addresses of the nodes that answer as an earlier version does, by name.
func (n *node) earlierAmong(ctx context.Context, nodes []registry.RunningNode) map[string]string {
	earlier := parallel.Map(probesAtOnce, nodes, func(other registry.RunningNode) bool {
		if other.Addr == n.addr {
			return false
		}
		ctx, cancel := context.WithTimeout(rpc.Rare(ctx), probeTimeout)
		defer cancel()
		_, err := rpc.Methods.Call(ctx, n.pool, other.Addr, &rpc.None{})
		return errors.Is(err, rpc.ErrEarlierVersion)
	})
	found := map[string]string{}
	for i, other := range nodes {
		if earlier[i] {
			found[other.Name] = other.Addr
		}
	}
	return found
}

// stillRunning fails with registry.ErrEarlierVersion unless there is no such node.
func stillRunning(earlier map[string]string) error {
	const mostNamed = 8
	var named []string
	for _, name := range slices.Sorted(maps.Keys(earlier)) {
		named = append(named, name+" at "+earlier[name])
	}
	if len(named) == 0 {
		return nil
	} else if len(named) > mostNamed {
		named = append(named[:mostNamed], fmt.Sprintf("%d more", len(named)-mostNamed))
	}
	return fmt.Errorf("nodes of an earlier version of Tern still run (%s), and %w", strings.Join(named, ", "), registry.ErrEarlierVersion)
}
