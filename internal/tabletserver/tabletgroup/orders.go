package tabletgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// Probe returns the indexes of the tablets that are being served. Like Flush,
// Alter, DropRows, HandOver and Release, it takes them in key order and passes over
// those that are not here with that range and epoch.
func (l *Lane) Probe(tablets []wire.Location) (served []int, _ error) {
	if err := l.available(); err != nil {
		return nil, err
	}
	for i := range tablets {
		if h := l.find(&tablets[i]); h != nil && h.gate.Load() != nil {
			served = append(served, i)
		}
	}
	return served, nil
}

// Rows returns the rows, as last committed, of the tablets whose catalog keys are in some ranges.
func (l *Lane) Rows(within []keys.Range) (rows []catalog.Row) {
	for h := range l.all() {
		row := h.Row()
		if slices.ContainsFunc(within, func(r keys.Range) bool { return r.Contains(row.Key()) }) {
			rows = append(rows, *row)
		}
	}
	return rows
}

// Unflushed answers wire.Unflushed.
func (l *Lane) Unflushed(table ids.Table) (tablets []wire.Location) {
	for _, h := range l.tablets(table) {
		if bytes := h.FlushedSize(); bytes > 0 {
			tablets = append(tablets, wire.Location{Table: table, Range: h.Keys, Bytes: bytes})
		}
	}
	return tablets
}

// Flush writes the tablets' buffers to files.
func (l *Lane) Flush(ctx context.Context, tablets []wire.Location) ([]int, error) {
	return l.each(ctx, tablets, func(batch []*held) error {
		return l.maintenance.FlushUnlessDeep(stored(batch))
	})
}

// flushTurn is well within the minute that a master waits for progress.
const flushTurn = 15 * time.Second

// FlushSome is Flush, but begins no file after flushTurn. The master orders the rest again, and so sees that a long flush is getting further.
func (l *Lane) FlushSome(ctx context.Context, tablets []wire.Location) ([]int, error) {
	turn, cancel := context.WithTimeout(ctx, flushTurn)
	defer cancel()
	done, err := l.Flush(turn, tablets)
	if len(done) > 0 && ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
		return done, nil
	}
	return done, err
}

// Alter makes the tablets follow a table's definition, unless they have a later one.
func (l *Lane) Alter(ctx context.Context, tablets []wire.Location, table schema.Table) ([]int, error) {
	return l.each(ctx, tablets, func(batch []*held) error {
		batch = slices.DeleteFunc(slices.Clone(batch), func(h *held) bool { return h.Row().Schema >= table.Version })
		edit := func(r *maintenance.Revision) { l.adopt(&r.Next, table) }
		if slices.ContainsFunc(batch, func(h *held) bool { return h.Data.Contents().NeedsEra(table.Families) }) {
			return l.endEra(batch, edit)
		}
		revisions := make([]maintenance.Revision, len(batch))
		for i, h := range batch {
			revisions[i] = h.Revise()
			edit(&revisions[i])
		}
		defer l.openGates(batch)
		return l.publish(revisions)
	})
}

// Discard forgets a table whose rows have left the catalog.
func (l *Lane) Discard(table ids.Table) error {
	l.mu.Lock()
	for claim := range l.claims {
		if claim.table == table {
			l.mu.Unlock()
			return errs.New(errs.Busy, "%s is still opening tablets of the table", l.Owner.Name)
		}
	}
	l.mu.Unlock()
	batch := l.heldOfAll(maintenance.LockCurrent(func() []*maintenance.Tablet { return stored(l.tablets(table)) }))
	defer unlock(batch)
	l.replace(batch, nil)
	return nil
}

// each calls f with the tablets that are here, locked, a flush's worth at a time.
// It returns the indexes of those for which f succeeded.
func (l *Lane) each(ctx context.Context, tablets []wire.Location, f func([]*held) error) (done []int, _ error) {
	for from := 0; from < len(tablets); {
		if err := ctx.Err(); err != nil {
			return done, err
		}
		to := from + l.oneFlush(tablets[from:])
		batch, indexes := l.lockAll(tablets[from:to])
		err := f(batch)
		for i, h := range batch {
			// A tablet that was abandoned still has its old row.
			if err == nil && (!h.Gone || h.Row().Owner != l.Owner) {
				done = append(done, from+indexes[i])
			}
		}
		unlock(batch)
		if err != nil {
			return done, err
		}
		from = to
	}
	return done, nil
}

// oneFlush returns how many of the first tablets make a flush's worth.
func (l *Lane) oneFlush(tablets []wire.Location) (n int) {
	for size := new(maintenance.FlushSize); n < len(tablets) && !size.Full(); n++ {
		if h := l.find(&tablets[n]); h != nil {
			size.Add(&h.Tablet)
		}
	}
	return n
}

// lockAll locks those of the tablets that are here, and returns their indexes too.
func (l *Lane) lockAll(tablets []wire.Location) (batch []*held, indexes []int) {
	var last *held
	for i := range tablets {
		h := l.find(&tablets[i])
		if h == nil || last != nil && compareHeld(last, h) >= 0 || !h.Lock() {
			continue
		}
		if l.find(&tablets[i]) != h { // Its epoch rose during the wait.
			h.Unlock()
			continue
		}
		batch, indexes, last = append(batch, h), append(indexes, i), h
	}
	return batch, indexes
}

// find returns the tablet with just that range and epoch, if it is past replay.
func (l *Lane) find(at *wire.Location) *held {
	h := l.tablets(at.Table).holding(at.Range.Start)
	if h == nil || h.Replaying || !h.Keys.Equal(at.Range) || h.Row().Epoch != at.Epoch {
		return nil
	}
	return h
}

// Compact flushes the tablets and merges each one's slices into one, or one for each time window.
func (l *Lane) Compact(ctx context.Context, tablets []wire.Location) (done []int, _ error) {
	flushed, err := l.Flush(ctx, tablets)
	if err != nil {
		return nil, err
	}
	var found []*held
	for _, i := range flushed {
		if h := l.find(&tablets[i]); h != nil {
			found = append(found, h)
		}
	}
	if err := l.maintenance.CompactWhole(ctx, stored(found)); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(flushed, func(i int) bool { return l.find(&tablets[i]) == nil }), nil
}

// ExpireLog has all that is in the log now leave the disks soon.
func (l *Lane) ExpireLog() { l.Log.Expire(l.Log.Durable()) }

// Vacate has the tablets copy their slices out of files that are mostly dead.
func (l *Lane) Vacate(sparse []compaction.Sparse) {
	l.maintenance.Vacate(sparse)
	l.changed()
}
