package tables

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Compaction is what is left to do after Compact has answered. The next leader does it again, unless its Records have been ended.
type Compaction struct {
	Table schema.Table // If it has been dropped, only its ID may be known.
	// Rows are those that may have left dead bytes behind. Tablets that begin within cuts are to begin at live rows.
	Rows, cuts keys.Set
	Records    []registry.Erasure
}

// maxCompactedRanges bounds what a series of calls can add up to. More count as all rows.
const maxCompactedRanges = 1 << 17

// With returns what is left to do for two of one table.
func (c Compaction) With(later Compaction) Compaction {
	later.Rows, later.cuts = keys.NewSet(slices.Concat(c.Rows, later.Rows)...), keys.NewSet(slices.Concat(c.cuts, later.cuts)...)
	if len(later.Rows) > maxCompactedRanges {
		later.Rows = keys.Set{{}}
	}
	for _, record := range c.Records {
		if !slices.ContainsFunc(later.Records, record.ReplacedBy) {
			later.Records = append(slices.DeleteFunc(slices.Clone(later.Records), func(r registry.Erasure) bool { return r.ReplacedBy(record) }), record)
		}
	}
	return later
}

// Compact has each tablet of a table merge its files into one, or else those that have some rows.
func (t *Manager) Compact(ctx context.Context, request *wire.CompactRequest) (*rpc.None, error) {
	rows := keys.NewSet(request.Rows...)
	if len(request.Rows) == 0 {
		rows = keys.Set{{}}
	} else if len(rows) == 0 {
		return nil, errs.New(errs.Invalid, "the range %v is empty or inverted: its start must come before its end", request.Rows[0])
	}
	table, err := t.meant(ctx, request.Name, 0)
	if err != nil {
		return nil, err
	}
	if _, err := t.order(ctx, table, rows, control.Order{Verb: control.Compact}); err != nil {
		return nil, err
	}
	record, err := t.AsLeader.BeginErasure(ctx, registry.Erasure{Table: table.ID, Partial: !rows[0].Equal(keys.Range{})})
	if err != nil {
		return nil, lead.Halfway(err)
	}
	t.cleanUpAfter(Compaction{Table: table.Table, Rows: rows, cuts: rows, Records: []registry.Erasure{record}})
	return nil, nil
}

// CompactCatalog rids the catalog's tablets of a table's old rows.
func (t *Manager) CompactCatalog(ctx context.Context, table ids.Table) error {
	return inTurn(ctx, t.cleanups.compacting, func(ctx context.Context) error {
		_, err := t.serverMgr.OrderAll(ctx, ids.Catalog, keys.Prefix(wire.CatalogKey(table, nil)), control.Order{Verb: control.Compact})
		return err
	})
}

// dropped reports whether a table is known to be gone.
func (t *Manager) dropped(table schema.Table) bool {
	_, err := t.meant(t.Ctx, table.Name, table.ID)
	return errs.Is(err, errs.NotFound)
}

// ExpireLogs asks every server, since a deleted cell is in the log of whichever had its tablet when it was written.
// The log of one that does not answer goes with its recovery, or else by age.
func (t *Manager) ExpireLogs(ctx context.Context) error {
	const timeout = 2 * time.Second
	servers, err := t.Registry.Servers(ctx)
	if err != nil {
		return err
	}
	return parallel.Try(ctx, lead.CallsAtOnce, servers, func(ctx context.Context, s registry.Server) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, _ = servermgr.Ask(ctx, t.serverMgr, s.Incarnation, control.ExpireLog, rpc.None{})
		return nil
	})
}
