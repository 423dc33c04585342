package tables

import (
	"cmp"
	"context"
	"errors"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// DropTicket returns the ticket for one drop of rows. It is good for any table: the name decides only who may ask.
func (t *Manager) DropTicket(ctx context.Context, _ *wire.TableName) (*ids.Ticket, error) {
	ticket, err := t.tickets.issue(ctx, t.Registry.NewTicket)
	if err != nil {
		return nil, errs.New(errs.Busy, "taking a ticket for the drop: %w", err)
	}
	return &ticket, nil
}

// checkedRows returns the union of the ranges of a request.
func checkedRows(ranges []keys.Range) (keys.Set, error) {
	if len(ranges) == 0 {
		return nil, errs.New(errs.Invalid, "malformed request: it names no rows")
	}
	for _, r := range ranges {
		if r.Empty() {
			return nil, errs.New(errs.Invalid, "the range %v is empty or inverted: its start must come before its end", r)
		}
		if err := wire.CheckBounds(r); err != nil {
			return nil, err
		}
	}
	return keys.NewSet(ranges...), wire.CheckPackable(ranges)
}

// DropRows deletes ranges of rows, except in tablets that a drop with a higher ticket has reached.
func (t *Manager) DropRows(ctx context.Context, request *wire.DropRowsRequest) (*wire.DropRowsReply, error) {
	rows, err := checkedRows(request.Rows)
	if err != nil {
		return nil, err
	}
	ticket, err := t.ticketOf(ctx, request)
	if err != nil {
		return nil, err
	}
	table, err := t.Aimed(ctx, request.Name, request.ID, request.Version)
	if err = cmp.Or(err, table.Access().CheckWrite(request.Follower)); err != nil {
		return nil, err
	}
	// The version keeps the drop from a tablet that is closed to its caller meanwhile.
	order := control.Order{Verb: control.DropRows, Ticket: ticket, Series: t.tickets.series(), Version: table.Version}
	var overtaken keys.Set
	record, refusal := t.drops.Record(ctx, &table.Table, rows, ticket, request.Record, func() bool {
		overtaken, err = t.order(ctx, table, rows, order)
		return err == nil && len(overtaken) == 0
	})
	if refusal != nil {
		return nil, refusal
	}
	if stopped, ok := errors.AsType[*servermgr.Stopped](err); ok {
		return &wire.DropRowsReply{Overtaken: stopped.Left, Stalled: !stopped.Progressed, Slow: stopped.Working, Record: record}, nil
	}
	if err != nil {
		return nil, err
	}
	if len(overtaken) > 0 && request.Ticket == 0 { // A caller that took no ticket would take the reply for success.
		return nil, lead.Halfway(errs.New(errs.Busy, "another drop of rows overtook this one: repeat it"))
	}
	return &wire.DropRowsReply{Overtaken: overtaken, Record: record}, nil
}

// CancelDrops returns once no drop with the request's ticket, or a lower one, can land in its rows.
// The tablets get the next ticket, which keeps out no later drop.
func (t *Manager) CancelDrops(ctx context.Context, request *wire.DropRowsRequest) (*rpc.None, error) {
	rows := keys.NewSet(request.Rows...)
	if len(rows) == 0 || request.Ticket == 0 {
		return nil, errs.New(errs.Invalid, "malformed request to cancel drops: it needs a range and a ticket")
	}
	ticket, err := t.ticketOf(ctx, request)
	if err != nil {
		return nil, err
	}
	table, err := t.meant(ctx, request.Name, request.ID)
	if err != nil {
		return nil, err
	}
	_, err = t.serverMgr.OrderSet(ctx, table.ID, rows, control.Order{Verb: control.Cancel, Ticket: ticket + 1})
	if err != nil { // If the table is being dropped, the next attempt hears of it.
		return nil, errs.New(errs.Busy, "cancelling a drop of rows that ended as unknown: %w", err)
	}
	return nil, nil
}

// maxLostRevisions is far more than the masters can lose within a generation, and little enough to make up for.
const maxLostRevisions = 1 << 20

// ticketOf refuses a ticket that was never issued. Once in a tablet's row, it would keep out all later drops.
// One that is little ahead may have been issued in revisions that the masters have lost, so the tickets catch up with it.
func (t *Manager) ticketOf(ctx context.Context, request *wire.DropRowsRequest) (ids.Ticket, error) {
	if request.Ticket == 0 {
		ticket, err := t.DropTicket(ctx, nil)
		if err != nil {
			return 0, err
		}
		return *ticket, nil
	}
	limit, err := t.Registry.TicketLimit(ctx)
	if err != nil {
		return 0, errs.New(errs.Busy, "checking the ticket of the drop: %w", err)
	}
	if request.Ticket > limit+maxLostRevisions {
		return 0, errs.New(errs.Invalid, "ticket %d has not been issued: get one from %s", request.Ticket, wire.DropTicket)
	}
	for limit < request.Ticket {
		if limit, err = t.Registry.NewTicket(ctx); err != nil {
			return 0, errs.New(errs.Busy, "catching up with the ticket of the drop: %w", err)
		}
	}
	t.tickets.note(request.Ticket)
	return request.Ticket, nil
}
