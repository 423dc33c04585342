package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Each call of a reduction keeps one of its server's cores busy. A count may do so for long, and gets fewer.
const (
	quickCallsEach = 4
	countCallsEach = 2
	// minPrefixesPerCall take a server about as long as a call costs.
	minPrefixesPerCall = 32
)

func piecesOf(ranges []keys.Range) []piece {
	pieces := make([]piece, len(ranges))
	for i, r := range ranges {
		pieces[i] = piece{Range: r, of: i}
	}
	return pieces
}

func (q *Query) checkReducible() error {
	if q.Limit != 0 || q.Reverse {
		return errs.New(errs.Invalid, "a count, a series and a search for the latest rows take no limit and no direction")
	}
	return nil
}

// Count returns how many rows Read would give.
func (t *Table) Count(ctx context.Context, q Query) (rows int64, err error) {
	if err := q.checkReducible(); err != nil {
		return 0, err
	}
	s := scatter{table: t, request: wire.ReduceRequest{Reduction: wire.CountRows, Filter: q.Filter}, callsEach: countCallsEach, minPieces: 1}
	s.take = func(_ []piece, reply *wire.ReduceReply) error {
		rows += reply.Rows
		return nil
	}
	if err := s.run(ctx, piecesOf(q.Ranges)); err != nil {
		return 0, err
	}
	return rows, nil
}

// Series reduces the cells that Read would give. Its results are those of reduce.Buckets.Finish.
func (t *Table) Series(ctx context.Context, q Query, series reduce.Series) (_ []reduce.Bucket, notNumbers int64, _ error) {
	if err := q.checkReducible(); err != nil {
		return nil, 0, err
	}
	if err := series.Check(); err != nil {
		return nil, 0, err
	}
	sum := reduce.NewBuckets(charge.Of(ctx))
	request := wire.ReduceRequest{Reduction: wire.BucketSeries, Filter: q.Filter, Series: &series, Once: q.Once}
	s := scatter{table: t, request: request, callsEach: quickCallsEach, minPieces: 1}
	s.take = func(_ []piece, reply *wire.ReduceReply) error { return sum.Merge(reply.Buckets, reply.Rests) }
	if err := s.run(ctx, piecesOf(q.Ranges)); err != nil {
		return nil, 0, err
	}
	buckets, notNumbers := sum.Finish()
	return buckets, notNumbers, nil
}

// Latest returns for each prefix the cells of the last row that Read would give under it, loaded. The span
// is the zero one if there is no such row. The query's Ranges are not used.
func (t *Table) Latest(ctx context.Context, prefixes [][]byte, q Query) ([]block.Span, error) {
	if err := q.checkReducible(); err != nil {
		return nil, err
	}
	pieces := make([]piece, len(prefixes))
	for i, prefix := range prefixes {
		if len(prefix) > cell.MaxRowKeyBytes {
			return nil, errs.New(errs.Invalid, "a prefix has %d bytes, and no row key has over %d", len(prefix), cell.MaxRowKeyBytes)
		}
		pieces[i] = piece{Range: keys.Prefix(prefix), of: i}
	}
	slices.SortFunc(pieces, func(a, b piece) int { return bytes.Compare(a.Start, b.Start) })
	rows := make([]block.Span, len(prefixes))
	request := wire.ReduceRequest{Reduction: wire.LastRows, Filter: q.Filter, Once: q.Once}
	s := scatter{table: t, request: request, callsEach: quickCallsEach, minPieces: minPrefixesPerCall}
	s.take = func(pieces []piece, reply *wire.ReduceReply) error {
		cells, err := keepBlock(charge.Of(ctx), reply.Cells)
		for i := 0; i < len(reply.Outcomes) && err == nil; i++ {
			switch o, p := reply.Outcomes[i], pieces[i]; {
			case o.NotServing:
			case o.Large:
				rows[p.of], err = t.With(Options{TableID: s.tablets.Table()}).lastByScan(ctx, p.Range, q.Filter)
			case o.From < 0 || o.From > o.To || o.To > cells.Len():
				err = errs.New(errs.Corrupt, "an answer names cells %d to %d of a block of %d", o.From, o.To, cells.Len())
			case o.From < o.To:
				rows[p.of] = block.Span{Block: cells, From: o.From, To: o.To}
			}
		}
		return err
	}
	if err := s.run(ctx, pieces); err != nil {
		return nil, err
	}
	return rows, nil
}

// keepBlock decodes a block, which may be absent, for the rest of a call.
func keepBlock(account *charge.Account, encoded []byte) (*block.Block, error) {
	b := new(block.Block)
	if len(encoded) == 0 {
		return b, nil
	}
	if err := b.Open(encoded); err != nil {
		return nil, err
	}
	if err := account.Add(int64(len(encoded) + b.Size())); err != nil {
		return nil, err
	}
	return b, b.Load()
}

func (t *Table) lastByScan(ctx context.Context, rows keys.Range, where *filter.Tree) (block.Span, error) {
	row := &keptRow{account: charge.Of(ctx)}
	if _, err := t.Read(ctx, Query{Ranges: keys.Set{rows}, Reverse: true, Limit: 1, Filter: where}, row); err != nil || row.cells.Len() == 0 {
		return block.Span{}, err
	}
	return block.Span{Block: &row.cells, To: row.cells.Len()}, nil
}

// keptRow is the Sink of a scan for one row.
type keptRow struct {
	cells   block.Block
	account *charge.Account
}

// Cells implements Sink.
func (k *keptRow) Cells(s block.Span) error {
	size := 0
	for i := s.From; i < s.To; i++ {
		size += s.Block.CellSize(i)
	}
	if int64(k.cells.Size())+int64(size) > block.MaxHeldBytes {
		return errs.New(errs.Precondition, "row %s has over 4 GiB, too much to hold whole: filter it", keys.Quote(s.Block.Row(s.From)))
	}
	if err := k.account.Add(2 * int64(size)); err != nil { // Twice, while it grows.
		return err
	}
	k.cells.AddSpan(s)
	return nil
}

// Whole implements Sink.
func (*keptRow) Whole(*keys.Range) error { return nil }

// Restart implements Sink.
func (k *keptRow) Restart() error {
	k.account.Drop(2 * int64(k.cells.Size()))
	k.cells = block.Block{}
	return nil
}
