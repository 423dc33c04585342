package tabletgroup

import (
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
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
		row := h.row.Load()
		if slices.ContainsFunc(within, func(r keys.Range) bool { return r.Contains(row.Key()) }) {
			rows = append(rows, *row)
		}
	}
	return rows
}

// ErrMergingFirst is why a flush has to wait, if what it waits for has got further since the last such order.
var ErrMergingFirst error = errs.New(errs.Busy, "a tablet has too many files, which are being merged")

// mergingAdvances reports whether the lane's merges have written anything since it was last asked about the tablet.
// That counts for nothing while the tablet's own merges fail.
func (l *Lane) mergingAdvances(h *held) bool {
	written := l.pacer.Written()
	return h.merging.lastWritten.Swap(written) != written && !h.merging.failing.Load()
}

// Unflushed answers wire.Unflushed.
func (l *Lane) Unflushed(table ids.Table) (tablets []wire.Location) {
	for _, h := range l.tablets(table) {
		if bytes := h.buffered(); bytes > 0 {
			tablets = append(tablets, wire.Location{Table: table, Range: h.keys, Bytes: 1 + int64(float64(bytes)*h.lastFlush.shrinkage())})
		}
	}
	return tablets
}

// Flush writes the tablets' buffers to files.
func (l *Lane) Flush(ctx context.Context, tablets []wire.Location) ([]int, error) {
	return l.each(ctx, tablets, func(batch []*held) error {
		if slices.ContainsFunc(batch, func(h *held) bool { return l.tooDeepToFlush(h) && l.mergingAdvances(h) }) {
			return ErrMergingFirst
		}
		if slices.ContainsFunc(batch, l.tooDeepToFlush) {
			return errs.New(errs.Busy, "a tablet has too many files, and must wait for merging")
		}
		return l.flush(batch)
	})
}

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
		batch = slices.DeleteFunc(slices.Clone(batch), func(h *held) bool { return h.row.Load().Schema >= table.Version })
		edit := func(r *revision) { l.adopt(&r.next, table) }
		if slices.ContainsFunc(batch, func(h *held) bool { return h.data.Contents().NeedsEra(table.Families) }) {
			return l.endEra(batch, edit)
		}
		revisions := make([]revision, len(batch))
		for i, h := range batch {
			revisions[i] = h.revise()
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
	batch := lockCurrent(func() []*held { return slices.Clone(l.tablets(table)) })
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
			if err == nil && (!h.gone || h.row.Load().Owner != l.Owner) {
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
	for size := new(flushSize); n < len(tablets) && !size.full(); n++ {
		if h := l.find(&tablets[n]); h != nil {
			size.add(h)
		}
	}
	return n
}

// lockAll locks those of the tablets that are here, and returns their indexes too.
func (l *Lane) lockAll(tablets []wire.Location) (batch []*held, indexes []int) {
	var last *held
	for i := range tablets {
		h := l.find(&tablets[i])
		if h == nil || last != nil && compareHeld(last, h) >= 0 || len(lock([]*held{h})) == 0 {
			continue
		}
		if l.find(&tablets[i]) != h { // Its epoch rose during the wait.
			unlock([]*held{h})
			continue
		}
		batch, indexes, last = append(batch, h), append(indexes, i), h
	}
	return batch, indexes
}

// find returns the tablet with just that range and epoch, if it is past replay.
func (l *Lane) find(at *wire.Location) *held {
	h := l.tablets(at.Table).holding(at.Range.Start)
	if h == nil || h.replaying || !h.keys.Equal(at.Range) || h.row.Load().Epoch != at.Epoch {
		return nil
	}
	return h
}
