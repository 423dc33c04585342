package tabletserver

import (
	"cmp"
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// meteredWrite is write, within the limits of the caller's token. Rows that are refused cost nothing, since they may come again.
func (s *server) meteredWrite(ctx context.Context, request *wire.WriteRequest) (*wire.WriteReply, error) {
	account := s.quotas.Account(ctx)
	if !account.Limited() {
		return s.write(ctx, request)
	}
	var cells block.Block
	if err := cells.OpenWrite(request.Cells); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	rows := len(request.Entries)
	if rows == 0 {
		rows = cells.Len()
	}
	paid, err := account.AdmitPart(request.Batch, rows, cells.Size())
	if err != nil {
		return nil, err
	}
	reply, err := s.write(ctx, request)
	if errs.KindOf(err).Refused() {
		paid.Settle(0, 0)
	} else if err == nil && len(reply.Failures) > 0 && cells.Load() == nil {
		paid.Settle(notRefused(&cells, request.Entries, reply.Failures))
	}
	return reply, err
}

// notRefused measures the entries of a well-formed write that were, or may have been, applied.
func notRefused(cells *block.Block, sizes []int, failures []wire.Failure) (rows, bytes int) {
	refused := make([]bool, cmp.Or(len(sizes), cells.Len()))
	for _, f := range failures {
		for _, i := range f.Entries {
			refused[i] = f.Error.Kind.Refused()
		}
	}
	for i, size := range quota.EntryBytes(cells, sizes) {
		if !refused[i] {
			rows, bytes = rows+1, bytes+size
		}
	}
	return rows, bytes
}

// meteredRow counts the bytes that an update goes through.
type meteredRow struct {
	tabletgroup.Row
	bytes *int64
}

func (r meteredRow) Cells(ctx context.Context, wanted *cell.Bounds) block.Cursor {
	return countingCursor{r.Row.Cells(ctx, wanted), r.bytes}
}

func (r meteredRow) Sparse(ctx context.Context, wanted []cell.Bounds) block.Cursor {
	return countingCursor{r.Row.Sparse(ctx, wanted), r.bytes}
}

type countingCursor struct {
	block.Cursor
	bytes *int64
}

// Next takes each cell for an average one of its block, as a read does. The block may not be loaded.
func (c countingCursor) Next() (block.Span, error) {
	span, err := c.Cursor.Next()
	if err == nil {
		*c.bytes += int64(span.Block.Size()) * int64(span.To-span.From) / int64(max(span.Block.Len(), 1))
	}
	return span, err
}

// meteredCursor is a scanreply.Bounded for a token that has limits.
type meteredCursor struct {
	block.Cursor
	account  quota.Account
	snapshot *tabletgroup.Snapshot
	stats    wire.ReadStats // Of the answer, if it came to its end.
}

func (c *meteredCursor) Enough() bool { return c.account.Enough(c.snapshot.Scanned()) }

// spend counts what the answer took from the cursor. If it was broken off, each cell counts as a row.
func (c *meteredCursor) spend() {
	rows, bytes := c.snapshot.Scanned()
	if c.stats.CellsSeen > 0 {
		rows, bytes = c.stats.RowsSeen, c.snapshot.BytesOf(c.stats.CellsSeen)
	}
	c.account.Spend(max(rows, 1), bytes)
}

func sizeOf(cells []cell.Cell) (bytes int64) {
	for i := range cells {
		bytes += int64(cells[i].Size())
	}
	return bytes
}

// closedFamilies returns tabletgroup.Config.Closed.
func (s *server) closedFamilies(in *incarnation) func(ids.Table) func(*schema.Family) error {
	return func(table ids.Table) func(*schema.Family) error {
		if full := s.quotas.CheckRoom(table); full != nil {
			return func(*schema.Family) error { return full }
		}
		return in.closed.of(table)
	}
}
