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
// asked for the table of MQTT sessions, and has no say in its definition.
func (t *Manager) asAllowed(ctx context.Context, request *wire.CreateTableRequest) (*wire.CreateTableRequest, error) {
	name, forSessions := strings.CutSuffix(request.Name, access.SessionsSuffix)
	if !forSessions || access.CallerOf(ctx).May(access.Admin, request.Name) {
		return request, nil
	}
	of, err := t.Registry.Table(ctx, name)
	if errs.Is(err, errs.NotFound) {
		return nil, err
	} else if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	fixed := wire.SessionsTable(name, of.MaxBytes)
	fixed.Carrier = request.Carrier
	return fixed, nil
}

// limitSessions gives the table of MQTT sessions, if there is one, the size limit that a request has set for its table.
func (t *Manager) limitSessions(ctx context.Context, request *wire.AlterTableRequest) error {
	if request.MaxBytes == nil {
		return nil
	}
	sessions, err := t.Registry.Table(ctx, request.Name+access.SessionsSuffix)
	if err == nil {
		_, err = t.AlterTable(ctx, &wire.AlterTableRequest{Name: sessions.Name, ID: sessions.ID, Version: sessions.Version, MaxBytes: request.MaxBytes})
	}
	if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Invalid) { // Its name would be too long.
		return nil
	}
	return lead.Halfway(err)
}
