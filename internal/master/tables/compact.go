package tables

import (
	"context"
	"errors"
	"slices"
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

// erasure is what is left to do after Compact has answered. The next leader does it again, unless it has ended.
type erasure struct {
	table       schema.Table
	record      registry.Erasure
	compactions int64 // What Compactions returned from then on.
	resumed     bool  // An earlier leader may have moved a cut, and the logs have not been expired since.
}

// Compact has each tablet of a table merge its files into one.
func (t *Manager) Compact(ctx context.Context, request *wire.TableName) (*rpc.None, error) {
	_, err := t.orderTable(ctx, request.Name, request.ID, keys.Range{}, control.Order{Verb: control.Compact})
	if err != nil {
		return nil, err
	}
	e := &erasure{compactions: t.compactions.Add(1)}
	table, err := t.meant(ctx, request.Name, request.ID)
	if err == nil {
		e.record, err = t.AsLeader.BeginErasure(ctx, table.ID)
	}
	if err == nil {
		e.table = table.Table
		t.compacted.Store(table.ID, e)
		t.catalogDue.Raise()
	} else if !errs.Is(err, errs.NotFound) {
		return nil, lead.Halfway(err)
	}
	return nil, lead.Halfway(t.expireLogs(ctx))
}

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
	compactions := t.compactions.Add(1)
	for _, record := range records {
		e := &erasure{record: record, compactions: compactions, resumed: true}
		if i := slices.IndexFunc(tables, func(table schema.Table) bool { return table.ID == record.Table }); i >= 0 {
			e.table = tables[i]
			t.compacted.LoadOrStore(record.Table, e)
		} else {
			t.purging.Store(record.Table, e)
		}
	}
	t.catalogDue.Raise()
	return nil
}

// Purged is told that no shared file holds what so many Compactions have removed.
func (t *Manager) Purged(ctx context.Context, compactions int64) error {
	for id, value := range t.purging.Range {
		if e := value.(*erasure); e.compactions <= compactions {
			if err := t.AsLeader.EndErasure(ctx, e.record); err != nil {
				return err
			}
			t.purging.CompareAndDelete(id, e)
		}
	}
	return nil
}

// Compactions counts the calls of Compact that have merged their tables' files.
func (t *Manager) Compactions() int64 { return t.compactions.Load() }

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
		var unfinished []*erasure
		for id := range t.compacted.Range {
			value, _ := t.compacted.LoadAndDelete(id)
			e := value.(*erasure)
			switch err := t.eraseFromCatalog(e); {
			case t.Ctx.Err() != nil:
				return
			case err == nil || t.dropped(e.table):
				t.purging.Store(id, e)
			case errs.KindOf(err).Final(): // Its record stays for the next leader.
				t.Log.Warn("the catalog may keep deleted keys: run tern compact again", "table", id, "error", err)
			default:
				t.Log.Warn("the catalog may keep deleted keys, and will be tried again", "table", id, "error", err)
				unfinished = append(unfinished, e)
			}
		}
		for _, e := range unfinished {
			t.compacted.LoadOrStore(e.table.ID, e)
		}
		if len(unfinished) > 0 {
			time.AfterFunc(catalogTimeout-time.Since(began), t.catalogDue.Raise)
		}
	}
}

// eraseFromCatalog takes the steps of an erasure that concern the catalog.
func (t *Manager) eraseFromCatalog(e *erasure) error {
	moving := t.moveCutsOffDeletedRows(e.table)
	ctx, cancel := context.WithTimeout(t.Ctx, catalogTimeout)
	defer cancel()
	_, err := t.serverMgr.OrderAll(ctx, ids.Catalog, keys.Prefix(wire.CatalogKey(e.table.ID, nil)), control.Order{Verb: control.Compact})
	if err == nil && e.resumed {
		err = t.expireLogs(ctx)
		e.resumed = err != nil
	}
	return errors.Join(moving, err)
}

// dropped reports whether a table is known to be gone.
func (t *Manager) dropped(table schema.Table) bool {
	_, err := t.meant(t.Ctx, table.Name, table.ID)
	return errs.Is(err, errs.NotFound)
}

// expireLogs asks every server, since a deleted cell is in the log of whichever had its tablet when it was written.
// The log of one that does not answer goes with its recovery, or else by age.
func (t *Manager) expireLogs(ctx context.Context) error {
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
