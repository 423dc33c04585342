package tables

import (
	"cmp"
	"context"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/tablet"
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

// Each change of rules adds a rule version to the catalog row of every tablet that has files, until those have been merged.
// A read passes through them all. So the rows are looked at every checkRulesEvery changes, and no more are made while one is at a limit.
const (
	checkRulesEvery                      = 16
	maxRuleVersions, maxRuleVersionBytes = 256, 1 << 20
)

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
	if err := t.countRuleChange(ctx, record.Table, &altered); err != nil {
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

// countRuleChange refuses a change that would add to a tablet's rule versions when it has too many.
func (t *Manager) countRuleChange(ctx context.Context, before schema.Table, after *registry.Table) error {
	if !(tablet.Contents{Families: before.Families}).NeedsRuleVersion(after.Families) {
		return nil
	}
	if after.RuleChanges++; after.RuleChanges < checkRulesEvery {
		return nil
	}
	after.RuleChanges = 0
	return parallel.Try(ctx, lead.CallsAtOnce, t.Catalog.Parts(before.ID, keys.Range{}), func(ctx context.Context, part keys.Range) error {
		defer lead.Progress(ctx)
		for row, err := range t.Catalog.Scan(ctx, before.ID, part, catalog.Skip{}) {
			if err != nil {
				return errs.New(errs.Busy, "the table's tablets cannot be looked at just now: %w", err)
			}
			if retired := row.Contents.Retired; len(retired) >= maxRuleVersions || len(codec.Marshal(retired)) >= maxRuleVersionBytes {
				return errs.New(errs.Precondition, "the rules of table %s have been changed %d times since a tablet's files were last merged: "+
					"run 'tern compact %[1]s' first", before.Name, len(retired))
			}
		}
		return nil
	})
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
	return cmp.Or(err, t.placeCompanions(ctx, records))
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
