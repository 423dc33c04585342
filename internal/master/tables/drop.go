package tables

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// DropTable returns once no server has any of the table. It finishes a drop that was cut short.
func (t *Manager) DropTable(ctx context.Context, request *wire.TableName) (_ *rpc.None, err error) {
	if err := schema.CheckTableName(request.Name); err != nil {
		return nil, err
	}
	defer func() { // After the name is released.
		if errs.Is(err, errs.Unknown) {
			t.tidyDue.Raise()
		}
	}()
	if name, isOffsets := strings.CutSuffix(request.Name, access.OffsetsSuffix); isOffsets { // For forgetOffsets, and in AlterTable's order.
		if err := t.changing.Take(ctx, name); err != nil {
			return nil, err
		}
		defer t.changing.Release(name)
	}
	if err := t.changing.Take(ctx, request.Name); err != nil {
		return nil, err
	}
	defer t.changing.Release(request.Name)
	record, err := t.Registry.ReadyOrDropping(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	if request.ID != 0 && record.ID != request.ID {
		return nil, registry.NoTable(request.Name)
	}
	if record.Protected && record.Stage == registry.Ready {
		return nil, errs.New(errs.Precondition, "table %q is protected: lift its deletion protection first (tern table alter --protected=false)", request.Name)
	}
	if record.MaxBytes > 0 && record.Stage == registry.Ready { // Its own admin could make it again with no limit.
		if err := access.CallerOf(ctx).Check(access.Admin, access.All); err != nil {
			return nil, errs.New(errs.Denied, "table %q has a size limit, which dropping it would lift: %w", request.Name, err)
		}
	}
	if record.Stage == registry.Ready {
		dropping := record
		dropping.Stage = registry.Dropping
		if record, err = t.commitDrop(ctx, record, dropping, nil); err != nil {
			return nil, err
		}
	}
	return nil, lead.Halfway(t.erase(late.WithoutStop(ctx), record))
}

// erase removes a table. Its rows go first, so that no server can claim or commit
// anything more; then the servers forget it; and the collector finds its files.
//
// Servers obey a master that no longer leads. So it may order the rows dropped only
// under an ID that it has seen in etcd with the stage Dropping, which is for good.
func (t *Manager) erase(ctx context.Context, record registry.Table) (err error) {
	if record.Stage != registry.Dropping {
		record.Stage = registry.Dropping
		if record, err = t.AsLeader.PutTable(ctx, record); err != nil {
			return err
		}
	} else if err := t.forgetOffsets(ctx, record.Name); err != nil {
		return err
	}
	err = backoff.Steps(ctx,
		func() error { return t.eraseRows(ctx, record.ID) },
		func() error { return t.discard(ctx, record.ID) },
		func() error { return t.noteDeparture(ctx, &record) },
	)
	if err != nil {
		return err
	}
	if !record.IsHidden() {
		t.Log.Info("dropped a table", "event", "admin", "table", record.Name, "id", record.ID)
	}
	return t.AsLeader.DeleteTable(ctx, record)
}

// noteDeparture lets the record of drops name the off-site copy for as long as its points have a table that shares rows with others.
func (t *Manager) noteDeparture(ctx context.Context, record *registry.Table) error {
	origins := t.origins.Load()
	if record.IsHidden() || record.IsBackup() || record.Origin == "" && origins != nil && !(*origins)[record.Name] {
		return nil
	}
	copied, err := t.Registry.Offsite(ctx)
	if err != nil || copied.URL == "" {
		return err
	}
	return t.AsLeader.PutDeparture(ctx, registry.Departure{Origin: cmp.Or(record.Origin, record.Name), Latest: t.Time.Now().UnixMicro()})
}

// noteOrigins keeps t.origins.
func (t *Manager) noteOrigins(records []registry.Table) {
	origins := map[string]bool{}
	for i := range records {
		if r := &records[i]; r.Origin != "" && !r.IsBackup() {
			origins[r.Origin] = true
		}
	}
	t.origins.Store(&origins)
}

// eraseRows takes a table's rows out of the catalog.
func (t *Manager) eraseRows(ctx context.Context, table ids.Table) error {
	from, to, err := t.idsToErase(ctx, table)
	if err != nil {
		return err
	}
	rows := keys.Range{Start: wire.CatalogKey(from, nil), End: wire.CatalogKey(to, nil)}
	return t.erasing.run(ctx, rows, func(ctx context.Context, rows keys.Set) error {
		_, err := t.serverMgr.OrderSet(ctx, ids.Catalog, rows, control.Order{Verb: control.DropRows})
		return err
	})
}

// idsToErase returns the range of IDs whose rows go with a table's. If its rows are in a file that has no sound copy, that has
// the unused IDs on both sides too. The file leaves the catalog only once all its keys are dropped, and fails every compaction until then.
func (t *Manager) idsToErase(ctx context.Context, table ids.Table) (from, to ids.Table, _ error) {
	probing, cancel := context.WithTimeout(ctx, settleTimeout) // A drop needs none of the catalog's files.
	defer cancel()
	damaged := func(key []byte) bool {
		_, err := t.Catalog.Rows(probing, table, keys.Single(key), catalog.Skip{Bodies: true, Damage: true})
		return errs.Is(err, errs.Corrupt)
	}
	if !damaged(nil) && !damaged(bytes.Repeat([]byte{0xff}, 8)) {
		return table, table + 1, nil
	}
	if held, err := t.Registry.DeletesHeld(ctx); held != "" || err != nil { // The records may lack tables that have rows.
		return table, table + 1, err
	}
	if err := t.awaitBeginning(ctx); err != nil {
		return 0, 0, err
	}
	defer t.beginning.Release(1)
	to, err := t.AsLeader.NewTableID(ctx)
	if err != nil {
		return 0, 0, err
	}
	records, err := t.Registry.Tables(ctx)
	for _, record := range records {
		if record.ID < table {
			from = max(from, record.ID+1)
		} else if record.ID > table {
			to = min(to, record.ID)
		}
	}
	return from, to, err
}

// discard succeeds once every server has forgotten the table or has been fenced.
func (t *Manager) discard(ctx context.Context, table ids.Table) error {
	membership, err := t.serverMgr.ReadMembership(ctx)
	if err != nil {
		return err
	}
	servers, err := t.serverMgr.WithoutUnused(ctx, membership.Unsealed) // The rows are gone, so those can claim none now.
	if err != nil {
		return err
	}
	return parallel.Try(ctx, lead.CallsAtOnce, servers, func(ctx context.Context, id ids.Incarnation) error {
		_, err := servermgr.Ask(ctx, t.serverMgr, id, control.Discard, table)
		return err
	})
}

// tidyTables erases the tables that nobody is creating or dropping any longer, and
// the backups that have expired. No clock's leap can bring that about.
func (t *Manager) tidyTables(ctx context.Context) error {
	watermark, err := t.Registry.Watermark(ctx)
	if err != nil {
		return err
	}
	records, failure := t.Registry.Tables(ctx)
	if failure == nil {
		t.noteOrigins(records)
	}
	for _, record := range records {
		if record.Spent(&watermark.Record) && t.changing.Try(record.Name) {
			if record, err := t.Registry.Table(ctx, record.Name); err == nil && record.Spent(&watermark.Record) {
				failure = errors.Join(failure, t.erase(ctx, record))
			}
			t.changing.Release(record.Name)
		}
	}
	return failure
}
