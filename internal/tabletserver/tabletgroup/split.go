package tabletgroup

import (
	"context"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// Split cuts a tablet at keys that are in order and strictly inside it, and
// reports whether it was here.
//
// The tablet serves throughout. Its children have the same owner and share its
// slices, its buffers and its place in the log, and log records are routed by
// key. So it makes no difference on which side of the commit a write falls.
func (l *Lane) Split(ctx context.Context, at wire.Location, cuts [][]byte) (bool, error) {
	if at.Table == ids.Catalog {
		tx := l.NewTxn(ids.Catalog)
		defer tx.Close()
		if err := holdCatalogRows(ctx, tx, cuts); err != nil {
			return false, err
		}
	}
	batch, _ := l.lockAll([]wire.Location{at})
	defer unlock(batch)
	if len(batch) == 0 {
		return false, nil
	}
	parent := batch[0].Revise()
	ranges, err := cutRange(at.Range, cuts, catalog.LongestKey(at.Table))
	if err != nil {
		return false, err
	}
	rows := make([]*catalog.Row, len(ranges))
	contents := make([]tablet.Contents, len(ranges))
	for i, r := range ranges {
		if contents[i], err = l.Env.MeasurePart(l.ctx, parent.Next.Contents, parent.Next.Contents.Restrict(r)); err != nil {
			return false, fmt.Errorf("measuring the pieces: %w", err)
		}
		row := parent.Next
		row.Range, row.Epoch, row.Contents = r, row.Epoch+1, contents[i]
		rows[i] = &row
	}
	if applied, err := l.reshape(batch, rows); !applied {
		return false, err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	children := make([]*held, len(rows))
	for i, data := range parent.Data.Split(ranges, contents) {
		children[i] = newHeld(rows[i], data)
		children[i].Clock.Resume(parent.Clock.Last())
		children[i].openGate()
		children[i].Inherit(parent.Tablet, i, len(rows))
	}
	l.rearrange(batch, children)
	return true, nil
}

// holdCatalogRows sees that the catalog is cut only at rows that exist. It holds them
// so that no merge can delete one before the cut is there to forbid it.
func holdCatalogRows(ctx context.Context, tx *Txn, cuts [][]byte) error {
	if err := tx.Lock(ctx, cuts...); err != nil {
		return err
	}
	for _, cut := range cuts {
		if stored, err := tx.OnlyValue(ctx, cut); err != nil {
			return err
		} else if stored == nil {
			return errs.New(errs.Precondition, "the catalog has no row %s to be cut at", keys.Quote(cut))
		}
	}
	return tx.lane.settle(ctx, tx.seen, false)
}

func cutRange(r keys.Range, cuts [][]byte, longest int) (pieces []keys.Range, _ error) {
	for _, cut := range cuts {
		piece := keys.Range{Start: r.Start, End: cut}
		if len(cut) == 0 || len(cut) > longest || piece.Empty() || !r.Contains(cut) {
			return nil, errs.New(errs.Invalid, "cannot cut %v at %s: the key must lie strictly inside", r, keys.Quote(cut))
		}
		pieces, r.Start = append(pieces, piece), cut
	}
	return append(pieces, r), nil
}

// Merge joins two adjacent tablets, and reports whether both were here.
func (l *Lane) Merge(left, right wire.Location) (bool, error) {
	if left.Table != right.Table || len(left.Range.End) == 0 || !slices.Equal(left.Range.End, right.Range.Start) {
		return false, errs.New(errs.Invalid, "tablets %v and %v are not neighbours", left.Range, right.Range)
	}
	for _, at := range []wire.Location{left, right} {
		// Only contents of a single era and one horizon can be joined.
		if h := l.find(&at); h != nil && h.Data.Contents().Reach(l.timeRecord()).Ahead {
			if err := l.rewind(h); err != nil {
				return false, err
			}
		}
		if h := l.find(&at); h != nil && len(h.Data.Contents().Retired) > 0 {
			if _, err := l.Compact(l.ctx, []wire.Location{at}); err != nil {
				return false, err
			}
		}
	}
	batch, _ := l.lockAll([]wire.Location{left, right})
	defer unlock(batch)
	if len(batch) < 2 {
		return false, nil
	}
	var merged bool
	err := l.whilePaused(batch, pausing{flushFirst: true, commit: func(revisions []maintenance.Revision, _ *attempt) (err error) {
		if len(revisions) == len(batch) {
			merged, err = l.join(batch, revisions[0].Next, revisions[1].Next)
		}
		return err
	}})
	return merged, err
}

// join replaces two paused tablets by one. It takes rows that have all of their cells. They serve reads until then.
func (l *Lane) join(batch []*held, row, other catalog.Row) (bool, error) {
	now := l.timeRecord()
	contents, ok := tablet.Join(row.Contents.Reach(now), other.Contents.Reach(now))
	if !ok || row.Schema != other.Schema {
		return false, errs.New(errs.Busy, "the table's families are being changed")
	}
	row.Range.End, row.Contents = other.Range.End, contents
	row.Epoch, row.Clock = max(row.Epoch, other.Epoch)+1, max(row.Clock, other.Clock)
	row.Ticket = max(row.Ticket, other.Ticket)
	row.Replay.After = l.Log.Last()
	if applied, err := l.reshape(batch, []*catalog.Row{&row}); !applied {
		return false, err
	}
	l.replace(batch, []*held{l.serve(&row)})
	return true, nil
}
