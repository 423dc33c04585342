package tables

import (
	"cmp"
	"context"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// asAllowed returns the table that a caller gets. One who is not its admin can only have
// asked for a companion, and has no say in its definition.
func (t *Manager) asAllowed(ctx context.Context, request *wire.CreateTableRequest) (*wire.CreateTableRequest, error) {
	name, isCompanion := access.CompanionOf(request.Name)
	if !isCompanion || access.CallerOf(ctx).May(access.Admin, request.Name) {
		return request, nil
	}
	of, err := t.Registry.Table(ctx, name)
	if errs.Is(err, errs.NotFound) {
		return nil, err
	} else if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	fixed := wire.SessionsTable(name, of.MaxBytes)
	if strings.HasSuffix(request.Name, access.OffsetsSuffix) {
		fixed = wire.OffsetsTable(name, of.MaxBytes)
	}
	fixed.Carrier = request.Carrier
	return fixed, nil
}

// limitCompanions gives a table's companions the size limit that a request has set for it.
func (t *Manager) limitCompanions(ctx context.Context, request *wire.AlterTableRequest) error {
	if request.MaxBytes == nil {
		return nil
	}
	for _, suffix := range []string{access.SessionsSuffix, access.OffsetsSuffix} {
		companion, err := t.Registry.Table(ctx, request.Name+suffix)
		if err == nil {
			_, err = t.AlterTable(ctx, &wire.AlterTableRequest{Name: companion.Name, ID: companion.ID, Version: companion.Version, MaxBytes: request.MaxBytes})
		}
		if err != nil && !errs.Is(err, errs.NotFound) && !errs.Is(err, errs.Invalid) { // The second means that its name would be too long.
			return lead.Halfway(err)
		}
	}
	return nil
}

// isOfTieredTable reports whether a new table is to be OnNodes. If it cannot tell, placeCompanions does so later.
func (t *Manager) isOfTieredTable(ctx context.Context, name string) bool {
	name, isCompanion := access.CompanionOf(name)
	if !isCompanion {
		return false
	}
	of, err := t.Registry.Table(ctx, name)
	return err == nil && of.TierAfter > 0
}

// placeCompanions takes all tables' records, and sets OnNodes in just those of the companions of tiered tables.
// A table may have been altered, dropped or restored since its companions were made, or those may be from an earlier version.
func (t *Manager) placeCompanions(ctx context.Context, records []registry.Table) (failure error) {
	tiered := map[string]bool{}
	for i := range records {
		if records[i].TierAfter > 0 {
			tiered[records[i].Name] = true
		}
	}
	for i := range records {
		record := &records[i]
		of, isCompanion := access.CompanionOf(record.Name)
		if onNodes := isCompanion && tiered[of]; record.Stage == registry.Ready && record.OnNodes != onNodes {
			failure = cmp.Or(failure, t.setOnNodes(ctx, record.Name, onNodes))
		}
	}
	return failure
}

// setOnNodes passes over a table that is being changed. It leaves the tablets to settleTables.
func (t *Manager) setOnNodes(ctx context.Context, name string, onNodes bool) error {
	if !t.changing.Try(name) {
		return nil
	}
	defer t.changing.Release(name)
	record, err := t.Registry.Table(ctx, name)
	if errs.Is(err, errs.NotFound) || err == nil && record.Stage != registry.Ready {
		return nil
	} else if err != nil {
		return err
	}
	record.Version++
	record.OnNodes, record.Altering = onNodes, true
	_, err = t.AsLeader.PutTable(ctx, record)
	return err
}
