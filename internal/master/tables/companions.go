package tables

import (
	"context"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/master/lead"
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
