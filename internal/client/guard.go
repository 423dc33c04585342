package client

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Guard judges, by a table's definition, whether a change that deletes data may be made. The change is then made only while
// the table has that very version. If it is altered first, the guard is asked again.
type Guard func(*schema.Table) error

// consent asks the client's guard, and returns the version for which its answer holds. With no guard that is zero: any.
func (c *Client) consent(table *schema.Table) (version uint64, _ error) {
	guard := c.options.Guard
	if guard == nil {
		return 0, nil
	}
	if err := guard(table); err != nil {
		return 0, errs.New(errs.Precondition, "%w", err)
	}
	return table.Version, nil
}

// mutateWithConsent changes a row if the client's guard lets it.
func (t *Table) mutateWithConsent(ctx context.Context, row []byte, cells []cell.Cell) error {
	reply, err := onLatest(ctx, t.name, t.client.target, func(table *schema.Table) (*wire.CheckAndMutateReply, error) {
		version, err := t.client.consent(table)
		if err != nil {
			return nil, err
		}
		return toOwner(ctx, t.With(Options{TableID: table.ID}), row, wire.CheckAndMutate, func(id ids.Table) *wire.CheckAndMutateRequest {
			return &wire.CheckAndMutateRequest{Table: id, Row: row, Then: cells, Else: cells, Version: version}
		})
	})
	if err == nil {
		t.client.directory.Wrote(reply.Logged)
	}
	return err
}
