// Package discovery answers the first questions of a client, which may be put to
// any master or server.
package discovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// ordersAtOnce bounds the servers that one description calls at a time.
const ordersAtOnce = 32

// Timeline tells whether the records that a node reads are still the cluster's.
type Timeline struct {
	// Check fails unless they were so after it was called.
	Check func(context.Context) error
	// Successor, if not nil, fails unless the cluster has gone from the node's timeline straight to another.
	Successor func(ctx context.Context, next uint64) error
	// Anchor is files.Client.AnchorTable.
	Anchor func(context.Context, schema.Table) error
	// InDoubt, if not nil, reports without waiting that they may not be.
	InDoubt func() bool
	// Stale, if not nil, reports that the node has not heard from etcd for a while. It then answers nothing from memory.
	Stale func() bool
}

// Tables is a node's copy of the tables' records.
type Tables = registry.Mirror[registry.Table]

// Register has s answer wire.GetDirectory, wire.CheckHistory, wire.Describe, wire.Departed and wire.Reassigned until ctx ends.
func Register(
	ctx context.Context, s *rpc.Server, reg *registry.Registry, cat *catalog.Client, pool *rpc.Pool, servers *registry.Mirror[registry.Server], timeline Timeline,
) (*Tables, error) {
	leaders, err := reg.MirrorLeader(ctx)
	if err != nil {
		return nil, err
	}
	tables, err := reg.MirrorTables(ctx)
	if err != nil {
		return nil, err
	}
	handleDeparted(ctx, s, pool, &departures{servers: servers, leaders: leaders})
	inDoubt := func() bool { return timeline.InDoubt != nil && timeline.InDoubt() }
	stale := func() bool { return timeline.Stale != nil && timeline.Stale() }
	wire.GetDirectory.Handle(s, func(ctx context.Context, _ *rpc.None) (*wire.Directory, error) {
		if stale() {
			return nil, errs.New(errs.Busy, "this server cannot reach the masters")
		}
		seen := reg.Seen()
		directory := &wire.Directory{
			Catalog: veil(cat.Roots(), access.CallerOf(ctx).Sees), Timeline: seen.Timeline, Cluster: seen.Cluster, Revision: seen.Revision,
		}
		if inDoubt() { // The client must be free to follow another node's timeline. It needs the leader for `tern status`.
			directory = &wire.Directory{}
		}
		for _, leader := range leaders.All() {
			directory.Leader = leader.Addr
		}
		return directory, nil
	})
	wire.CheckHistory.Handle(s, func(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
		if request.Offered == 0 {
			return reg.CheckHistory(ctx, request)
		}
		overtaken := timeline.Successor != nil && request.Timeline == pool.Timeline() && timeline.Successor(ctx, request.Offered) == nil
		return &wire.HistoryReply{Overtaken: overtaken}, nil
	})
	describe := func(ctx context.Context, request *wire.TableName) (*schema.Table, error) {
		known := tables.All()
		i, found := slices.BinarySearchFunc(known, request.Name, func(t registry.Table, name string) int { return strings.Compare(t.Name, name) })
		if request.Lately && found && known[i].Stage == registry.Ready && !inDoubt() && !stale() {
			return &known[i].Table, nil
		}
		if err := schema.CheckServedName(request.Name); err != nil { // Clients send an empty name to see that the node runs.
			return nil, err
		}
		read := reg.ReadyTable
		if request.Unfinished {
			read = reg.ReadyOrDropping
		}
		table, err := read(ctx, request.Name)
		if err := timeline.Check(ctx); err != nil { // After the read, which may have waited through a restore of etcd.
			return nil, err
		}
		if err == nil && table.Altering && !request.Lately && !request.Unfinished {
			if err := timeline.Anchor(ctx, table.Table); err != nil {
				return nil, registry.StillAltering(table.Name, err)
			}
			if err := enforce(ctx, cat, pool, table.Table); err != nil {
				return nil, registry.StillAltering(table.Name, err)
			}
		}
		return &table.Table, err
	}
	wire.DescribeFully.Handle(s, func(ctx context.Context, request *wire.TableName) (*wire.Description, error) {
		table, err := describe(ctx, request)
		if err != nil {
			return nil, err
		} else if !request.Cutoffs {
			return &wire.Description{Table: *table}, nil
		}
		watermark, err := reg.Watermark(ctx)
		return &wire.Description{Table: *table, Cutoffs: table.Families.Cutoffs(watermark.Cutoff)}, err
	})
	return tables, nil
}

// enforce makes one attempt to have every tablet of a table follow a definition that etcd has, or a later one. So a change
// whose master has died does not keep the table from being described. Any node may do this: a tablet never takes an earlier definition.
func enforce(ctx context.Context, cat *catalog.Client, pool *rpc.Pool, table schema.Table) error {
	// Also the tablets whose rows have the definition: a server puts it in force only after the commit.
	rows, err := cat.Rows(ctx, table.ID, keys.Range{}, catalog.Skip{Bodies: true})
	if err != nil {
		return err
	}
	byOwner := map[wire.Owner][]wire.Location{}
	for _, row := range rows {
		if row.Owner.Incarnation == 0 {
			return errs.New(errs.NotServing, "a tablet has no server")
		}
		byOwner[row.Owner] = append(byOwner[row.Owner], row.Location)
	}
	return parallel.Try(ctx, ordersAtOnce, slices.Collect(maps.Keys(byOwner)), func(ctx context.Context, owner wire.Owner) error {
		order := control.Order{Verb: control.Alter, Table: table, Tablets: byOwner[owner]}
		reply, err := control.Do.Call(ctx, pool, owner.Addr, &control.For[control.Order]{Incarnation: owner.Incarnation, Request: order})
		if err == nil && len(reply.Done) < len(order.Tablets) {
			err = errs.New(errs.NotServing, "%s has not changed all of its tablets", owner.Name)
		}
		return err
	})
}

// NewGuard returns the node's guard against late changes, which follows the servers' leases.
// By the same leases, it has s tunnel clients to the servers that they cannot reach. It tunnels only nodes to storage nodes.
func NewGuard(s *rpc.Server, servers *registry.Mirror[registry.Server], pool *rpc.Pool, isStore func(addr string) bool) *late.Guard {
	s.HandleTunnel(pool, func(ctx context.Context, addr string) bool {
		return slices.ContainsFunc(servers.All(), func(s registry.Server) bool { return s.Addr == addr }) ||
			access.CallerOf(ctx).May(access.Node, access.All) && isStore(addr)
	})
	return late.NewGuard(s, func(id ids.Incarnation) bool {
		_, found := slices.BinarySearchFunc(servers.All(), id, func(s registry.Server, id ids.Incarnation) int { return cmp.Compare(s.Incarnation, id) })
		return found
	})
}

// veil hides where the catalog is cut within tables that a caller may not see, for
// those places are their row keys. Each such cut moves to the start of its table,
// which changes the way to no other table's rows.
func veil(roots []wire.Location, sees func(ids.Table) bool) (veiled []wire.Location) {
	hide := func(cut []byte) []byte {
		if table, row := wire.SplitCatalogKey(cut); len(row) > 0 && !sees(table) {
			return wire.CatalogKey(table, nil)
		}
		return cut
	}
	for _, root := range roots {
		if root.Range.Start, root.Range.End = hide(root.Range.Start), hide(root.Range.End); !root.Range.Empty() {
			veiled = append(veiled, root)
		}
	}
	return veiled
}
