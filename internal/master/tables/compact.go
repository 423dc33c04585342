package tables

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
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

// compactions has one for each table.
type compactions struct {
	mu      sync.Mutex
	byTable map[ids.Table]Compaction
}

func (all *compactions) add(c Compaction) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byTable == nil {
		all.byTable = map[ids.Table]Compaction{}
	}
	all.byTable[c.Table.ID] = all.byTable[c.Table.ID].With(c)
}

func (all *compactions) take() map[ids.Table]Compaction {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := all.byTable
	all.byTable = nil
	return taken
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
	t.compacted.add(Compaction{Table: table.Table, Rows: rows, cuts: rows, Records: []registry.Erasure{record}})
	t.catalogDue.Raise()
	return nil, nil
}

// Compacted yields each Compaction once the catalog has been rid of its keys. The receiver is to see to the logs and the shared files.
func (t *Manager) Compacted() <-chan Compaction { return t.cleaned }

// resumeErasures takes up those of earlier leaders.
func (t *Manager) resumeErasures() error {
	records, err := t.Registry.Erasures(t.Ctx)
	if err != nil || len(records) == 0 {
		return err
	}
	tables, err := t.Registry.TablesAt(t.Ctx, registry.Ready)
	if err != nil {
		return err
	}
	for _, record := range records {
		c := Compaction{Table: schema.Table{ID: record.Table}, Rows: keys.Set{{}}, Records: []registry.Erasure{record}}
		if i := slices.IndexFunc(tables, func(table schema.Table) bool { return table.ID == record.Table }); i >= 0 {
			if c.Table = tables[i]; !record.Partial { // Otherwise its rows are not known, and other cuts may be wanted.
				c.cuts = c.Rows
			}
		}
		t.compacted.add(c)
	}
	t.catalogDue.Raise()
	return nil
}

// catalogTimeout is for each step of compactCatalog.
const catalogTimeout = time.Minute

// compactCatalog rids the catalog of the old rows of the tables that were compacted, which have the keys at the ends of old slices.
// No caller waits for that, since the catalog's tablets serve all tables. It begins after a pause, so a series of calls shares one.
func (t *Manager) compactCatalog() {
	const pause = 5 * time.Second
	_ = backoff.Until(t.Ctx, t.resumeErasures) // It fails only once the term has ended.
	for {
		select {
		case <-t.Ctx.Done():
			return
		case <-t.catalogDue:
		}
		if backoff.Sleep(t.Ctx, pause) != nil {
			return
		}
		began := time.Now()
		for id, c := range t.compacted.take() {
			switch err := t.eraseFromCatalog(c); {
			case t.Ctx.Err() != nil:
				return
			case err == nil || t.dropped(c.Table):
			case errs.KindOf(err).Final(): // Its records stay for the next leader.
				t.Log.Warn("the catalog may keep deleted keys: run tern compact again", "table", id, "error", err)
				c.Records = nil
			default:
				t.Log.Warn("the catalog may keep deleted keys, and will be tried again", "table", id, "error", err)
				t.compacted.add(c)
				time.AfterFunc(catalogTimeout-time.Since(began), t.catalogDue.Raise)
				continue
			}
			select {
			case t.cleaned <- c:
			case <-t.Ctx.Done():
			}
		}
	}
}

// eraseFromCatalog takes the steps of a compaction that concern the catalog.
func (t *Manager) eraseFromCatalog(c Compaction) error {
	if c.Table.Name == "" {
		return nil
	}
	moving := t.moveCutsOffDeletedRows(c.Table, c.cuts)
	return errors.Join(moving, t.CompactCatalog(t.Ctx, c.Table.ID))
}

// CompactCatalog rids the catalog's tablets of a table's old rows.
func (t *Manager) CompactCatalog(ctx context.Context, table ids.Table) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	_, err := t.serverMgr.OrderAll(ctx, ids.Catalog, keys.Prefix(wire.CatalogKey(table, nil)), control.Order{Verb: control.Compact})
	return err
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
