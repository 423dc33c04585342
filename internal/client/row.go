package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// CheckAndMutate applies then if the predicate lets any cell of the row through,
// and otherwise the other list, atomically. It reports which.
func (t *Table) CheckAndMutate(
	ctx context.Context, row []byte, predicate *filter.Tree, then, otherwise []cell.Cell,
) (bool, error) {
	if t.client.options.Guard != nil {
		return true, t.mutateWithConsent(ctx, row, then)
	}
	reply, err := toOwner(ctx, t, row, wire.CheckAndMutate, func(id ids.Table) *wire.CheckAndMutateRequest {
		return &wire.CheckAndMutateRequest{Table: id, Row: row, Predicate: predicate, Then: then, Else: otherwise, Milliseconds: t.inMilliseconds()}
	})
	if err != nil {
		return false, err
	}
	t.client.directory.Wrote(reply.Logged)
	return reply.Matched, nil
}

// Modify appends to or increments columns of a row, and returns their new cells.
func (t *Table) Modify(ctx context.Context, row []byte, steps []wire.Step) ([]cell.Cell, error) {
	reply, err := toOwner(ctx, t, row, wire.Modify, func(id ids.Table) *wire.ModifyRequest {
		return &wire.ModifyRequest{Table: id, Row: row, Steps: steps}
	})
	if err != nil {
		return nil, err
	}
	t.client.directory.Wrote(reply.Logged)
	return reply.Cells, nil
}

// PutIfAbsent applies each put whose column has no version with its timestamp.
func (t *Table) PutIfAbsent(ctx context.Context, row []byte, puts []cell.Cell) error {
	logged, err := toOwner(ctx, t, row, wire.PutIfAbsent, func(id ids.Table) *wire.PutIfAbsentRequest {
		return &wire.PutIfAbsentRequest{Table: id, Row: row, Puts: puts}
	})
	if err == nil {
		t.client.directory.Wrote(*logged)
	}
	return err
}

// toOwner sends a change to the owner of a row, at most once with effect.
func toOwner[Request, Reply any](
	ctx context.Context, t *Table, row []byte, method rpc.Method[Request, Reply], request func(ids.Table) *Request,
) (reply *Reply, err error) {
	if err := schema.CheckRowKey(row); err != nil {
		return nil, err
	}
	c, at := t.client, locate.Place{Key: row}
	row = append([]byte(nil), row...) // The watch may outlast the call.
	change, began := new(late.Change), time.Now()
	err = c.retrying(ctx, func() error {
		leave, err := c.updates.enter(callerOf(ctx), namedRow{t.name, string(row)})
		if err != nil {
			return err
		}
		defer leave()
		m, tablet, err := t.find(ctx, at)
		if err != nil {
			return err
		}
		if err := t.cancelDrops(ctx, m, 1, func(int) []byte { return row }); err != nil {
			return err
		}
		server := tablet.Server
		pass, err := enter(ctx, c.gate(ctx, m, server, true), server, began, false)
		if err != nil {
			return err
		}
		if err := callerOf(ctx).checkBriefly(); err != nil {
			return pass.leave(ctx, err)
		}
		reply, err = sendOwnChange(ctx, c, change, server.Addr, method, *request(m.Table()), c.judgeWrite(m, server, row))
		if err != nil && ctx.Err() == nil {
			blame(m, server, at, err)
		}
		return pass.leave(ctx, err)
	})
	return reply, err
}
