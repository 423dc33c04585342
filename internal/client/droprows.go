package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// DropRows deletes every row in some ranges. If one of them is bad, it deletes none.
func (c *Client) DropRows(ctx context.Context, name string, ranges ...keys.Range) error {
	for _, r := range ranges {
		if err := wire.CheckBounds(r); err != nil {
			return err
		}
	}
	table, err := c.target(ctx, name)
	for first := true; err == nil && len(ranges) > 0; first = false {
		n := oneDrop(ranges)
		err, ranges = c.dropWholly(ctx, table, ranges[:n], first), ranges[n:]
	}
	return err
}

// oneDrop returns how many of the first ranges go into one request.
func oneDrop(ranges []keys.Range) int {
	bytes := 0
	for n, r := range ranges {
		if bytes += len(r.Start) + len(r.End) + wire.DropRangeBytes; bytes > wire.MaxDropBytes {
			return n
		}
	}
	return len(ranges)
}

// dropWholly makes one drop. Where another overtakes it, or its time is up, it asks again with a new ticket. A request
// that arrives after this has returned has nobody to do that for it. first says that the call has dropped nothing yet.
func (c *Client) dropWholly(ctx context.Context, table *schema.Table, todo []keys.Range, first bool) error {
	_, bounded := ctx.Deadline()
	slow, progressed := 0, time.Now()
	for record := ids.Ticket(0); len(todo) > 0; first = false {
		reply, err := c.dropWithConsent(ctx, table, wire.DropRowsRequest{Rows: todo, Record: record}, dropLimit<<min(max(slow-1, 0), maxDoublings))
		if err != nil && (first || errs.Is(err, errs.NotFound)) { // If the table is gone, no partial drop can be seen.
			return err
		}
		if err != nil {
			return errs.New(errs.Unknown, "the drop may be incomplete: %w", err)
		}
		if reply.Slow {
			slow++
		} else if slow > 0 {
			slow--
		}
		if !reply.Stalled {
			progressed = time.Now()
		} else if !bounded && time.Since(progressed) >= timeout {
			return errs.New(errs.Unknown,
				"the drop may be incomplete: gave up after %v without progress (tern status says what is not served) in %v", timeout, todo[0])
		}
		todo, record = reply.Overtaken, reply.Record
	}
	return nil
}

// dropWithConsent is dropOnce for the table's present definition, if the client has a Guard.
func (c *Client) dropWithConsent(ctx context.Context, table *schema.Table, r wire.DropRowsRequest, length time.Duration) (*wire.DropRowsReply, error) {
	if c.options.Guard == nil {
		return c.dropOnce(ctx, table, r, length)
	}
	return onLatest(ctx, table.Name, c.target, func(now *schema.Table) (*wire.DropRowsReply, error) {
		if now.ID != table.ID {
			return nil, errs.New(errs.NotFound, "table %q was dropped meanwhile", table.Name)
		}
		return c.dropOnce(ctx, now, r, length)
	})
}

// dropOnce takes a ticket and sends one drop with it. Once it has returned, that can take no later write.
func (c *Client) dropOnce(ctx context.Context, table *schema.Table, r wire.DropRowsRequest, length time.Duration) (*wire.DropRowsReply, error) {
	version, err := c.consent(table)
	if err != nil {
		return nil, err
	}
	ticket, err := toLeader(ctx, c, wire.DropTicket, &wire.TableName{Name: table.Name}, repeatable)
	if err != nil {
		return nil, err
	}
	r.Name, r.ID, r.Ticket, r.Version, r.Follower = table.Name, table.ID, *ticket, version, c.options.Follower
	limit := &late.Limit{Length: length}
	reply, err := toLeaderWithin(ctx, c, wire.DropRows, &r, atMostOnce, limit)
	if err != nil {
		if !errs.KindOf(err).Refused() {
			c.unresolvedDrops.add(table.ID, *ticket, r.Rows...)
			c.outlastDrop(&r, limit.Ends)
		}
		return nil, err
	}
	if len(reply.Overtaken) == 0 {
		c.unresolvedDrops.settle(table.ID, *ticket, r.Rows...)
	}
	return reply, nil
}

// outlastDrop returns once a drop has been cancelled, or its orders have run out.
func (c *Client) outlastDrop(request *wire.DropRowsRequest, ends time.Time) {
	if !time.Now().Before(ends) {
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), ends) // The caller's has often ended.
	defer cancel()
	if _, err := toLeader(ctx, c.plain, wire.CancelDrops, request, repeatable); err == nil || errs.Is(err, errs.NotFound) {
		c.unresolvedDrops.settle(request.ID, request.Ticket, request.Rows...)
		return
	}
	<-ctx.Done()
}

// ListDrops returns the record of drops.
func (c *Client) ListDrops(ctx context.Context, request *wire.ListDropsRequest) (*wire.ListDropsReply, error) {
	return toLeader(ctx, c, wire.ListDrops, request, repeatable)
}
