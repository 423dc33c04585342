package tables

import (
	"cmp"
	"context"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// A table may be altered to have families of usualFamilyBytes, however many tablets it has split into.
const usualFamilyBytes = 16 << 10

// AlterTable returns once every tablet has the new families.
func (t *Manager) AlterTable(ctx context.Context, request *wire.AlterTableRequest) (*schema.Table, error) {
	if err := t.changing.Take(ctx, request.Name); err != nil {
		return nil, err
	}
	defer t.changing.Release(request.Name)
	record, err := t.meant(ctx, request.Name, request.ID)
	if err != nil {
		return nil, err
	}
	if err := stillAt(record, request.Version); err != nil {
		return nil, err
	}
	altered, err := t.altered(record, request)
	if err != nil { // That a family exists, say, is told only once it is so.
		return nil, cmp.Or(t.awaitInForce(ctx, record), err)
	}
	if err := t.checkGrowth(ctx, record.Table, altered.Table); err != nil {
		return nil, err
	}
	altered.Altering = true
	if dropped := droppedFamilies(record.Families, altered.Families); len(dropped) > 0 {
		altered, err = t.commitDrop(ctx, record, altered, dropped)
	} else {
		altered, err = t.AsLeader.PutTable(ctx, altered)
		err = lead.Halfway(err)
	}
	if err == nil {
		err = lead.Halfway(t.enforce(late.WithoutStop(ctx), altered))
	}
	if err != nil {
		t.settleDue.Raise()
		return nil, err
	}
	altered.Altering = false
	if _, err := t.AsLeader.PutTable(ctx, altered); err != nil { // The change is in force all the same.
		t.settleDue.Raise()
	}
	return &altered.Table, t.limitCompanions(ctx, request)
}

// checkGrowth holds a table whose families grow to the limit of a new one.
func (t *Manager) checkGrowth(ctx context.Context, before, after schema.Table) error {
	each := len(codec.Marshal(after.Families))
	if each <= max(usualFamilyBytes, len(codec.Marshal(before.Families))) {
		return nil
	}
	rows, err := t.Catalog.Rows(ctx, after.ID, keys.Range{}, catalog.Skip{Bodies: true})
	if err != nil {
		return errs.New(errs.Busy, "the table's tablets cannot be counted just now: %w", err)
	}
	if most := max(usualFamilyBytes, wire.MaxDefinitionBytes/max(len(rows)-1, 1)); each > most {
		return errs.New(errs.Invalid, "each of the %d tablets keeps the table's families, and these would take %d bytes: keep them to %d", len(rows), each, most)
	}
	return nil
}

// altered returns a record with a request's changes.
func (t *Manager) altered(record registry.Table, request *wire.AlterTableRequest) (_ registry.Table, err error) {
	if record.Replica != nil && (len(request.Changes) > 0 || request.ReadOnly != nil) {
		return record, errs.New(errs.Precondition, "table %s follows one of another cluster: alter the source, or fail over with 'tern promote'", record.Name)
	}
	if request.ReadOnly != nil {
		record.ReadOnly = *request.ReadOnly
	}
	if record.ReadOnly && len(request.Changes) > 0 {
		return record, errs.New(errs.Precondition, "the families of a read-only table cannot be changed: open table %s with --read-only=false", record.Name)
	}
	if request.Protected != nil {
		record.Protected = *request.Protected
	}
	if request.NoBloomFilters != nil {
		record.NoBloomFilters = *request.NoBloomFilters
	}
	if request.TierAfter != nil {
		record.TierAfter = *request.TierAfter
	}
	if request.MaxFuture != nil {
		record.MaxFuture = *request.MaxFuture
	}
	if request.MaxBytes != nil {
		if err := lead.CheckLimits(*request.MaxBytes); err != nil {
			return record, err
		}
		record.MaxBytes = *request.MaxBytes
	}
	before := record.Families
	record.Table, err = record.Alter(request.Changes)
	record.NoteFamilies(before)
	return record, err
}

// enforce returns once every tablet has a record's definition, or a later one.
func (t *Manager) enforce(ctx context.Context, record registry.Table) error {
	if err := t.Files.AnchorTable(ctx, record.Table); err != nil {
		return err
	}
	_, err := t.serverMgr.OrderAll(ctx, record.ID, keys.Range{}, control.Order{Verb: control.Alter, Table: record.Table})
	return err
}

// settleTables finishes the changes whose callers or masters have gone. Each is on its own, since one may wait long for a tablet.
func (t *Manager) settleTables(ctx context.Context) error {
	records, err := t.Registry.Tables(ctx)
	for _, record := range records {
		if record.Stage == registry.Ready && record.Altering && t.settling.Try(record.Name) {
			t.Go(func() {
				defer t.settling.Release(record.Name)
				t.Note("finishing a change to a table", t.settle(ctx, record))
			})
		}
	}
	return err
}

// settle does not hold the table's name while it waits for tablets, so that a table with one that cannot be served can still be dropped.
func (t *Manager) settle(ctx context.Context, record registry.Table) error {
	if err := t.enforce(ctx, record); t.Catalog.Dropped(ctx, record.Table, err) {
		return nil
	} else if err != nil {
		return err
	}
	if err := t.changing.Take(ctx, record.Name); err != nil {
		return err
	}
	defer t.changing.Release(record.Name)
	now, err := t.Registry.Table(ctx, record.Name)
	if errs.Is(err, errs.NotFound) {
		return nil
	}
	if err == nil && now.ID == record.ID && now.Version == record.Version && now.Stage == registry.Ready && now.Altering {
		now.Altering = false
		_, err = t.AsLeader.PutTable(ctx, now)
	}
	return err
}
