package tabletgroup

import (
	"context"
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
func (tg *Group) Probe(tablets []wire.Location) (served []int, _ error) {
	if err := tg.available(); err != nil {
		return nil, err
	}
	for i := range tablets {
		if tab := tg.find(&tablets[i]); tab != nil && tab.gate.Load() != nil {
			served = append(served, i)
		}
	}
	return served, nil
}

// Rows returns the rows, as last committed, of the tablets whose catalog keys are in some ranges.
func (tg *Group) Rows(within []keys.Range) (rows []catalog.Row) {
	for tab := range tg.all() {
		row := tab.Row()
		if slices.ContainsFunc(within, func(r keys.Range) bool { return r.Contains(row.Key()) }) {
			rows = append(rows, *row)
		}
	}
	return rows
}

// Unflushed answers wire.Unflushed.
func (tg *Group) Unflushed(request *wire.UnflushedRequest) (tablets []wire.Location, _ error) {
	if request.Owner != 0 && request.Owner != tg.Owner.Incarnation {
		return nil, tg.notServing()
	}
	for _, tab := range tg.tablets(request.Table) {
		if tab.Replaying {
			return nil, tg.notServing()
		}
		if bytes := tab.FlushedSize(); bytes > 0 {
			tablets = append(tablets, wire.Location{Table: request.Table, Range: tab.Keys, Bytes: bytes})
		}
	}
	return tablets, nil
}

// Flush writes the tablets' memtables to files.
func (tg *Group) Flush(ctx context.Context, tablets []wire.Location) ([]int, error) {
	return tg.each(ctx, tablets, func(batch []*tabletState) error {
		if !tg.System && tg.Leaving() { // The handover waits for the same locks, and flushes too.
			return errs.New(errs.NotServing, "%s is stopping", tg.Owner.Name)
		}
		return tg.maintenance.FlushUnlessDeep(stored(batch))
	})
}

// flushTurn is well within the minute that a master waits for progress.
const flushTurn = 15 * time.Second

// FlushSome is Flush, but begins no file after flushTurn. The master orders the rest again, and so sees that a long flush is getting further.
func (tg *Group) FlushSome(ctx context.Context, tablets []wire.Location) ([]int, error) {
	var done []int
	for from, began := 0, time.Now(); from < len(tablets) && time.Since(began) < flushTurn; {
		to := from + tg.oneFlush(tablets[from:])
		flushed, err := tg.Flush(ctx, tablets[from:to])
		for _, i := range flushed {
			done = append(done, from+i)
		}
		if err != nil {
			return done, err
		}
		from = to
	}
	return done, nil
}

// Alter makes the tablets follow a table's definition, unless they have a later one.
func (tg *Group) Alter(ctx context.Context, tablets []wire.Location, table schema.Table) ([]int, error) {
	return tg.each(ctx, tablets, func(batch []*tabletState) error {
		batch = slices.DeleteFunc(slices.Clone(batch), func(tab *tabletState) bool { return tab.Row().Schema >= table.Version })
		edit := func(r *maintenance.Revision) { tg.adopt(&r.Next, table) }
		if slices.ContainsFunc(batch, func(tab *tabletState) bool { return tab.Data.Contents().NeedsRuleVersion(table.Families) }) {
			return tg.endRuleVersion(batch, edit)
		}
		revisions := make([]maintenance.Revision, len(batch))
		for i, tab := range batch {
			revisions[i] = tab.Revise()
			edit(&revisions[i])
		}
		defer tg.openGates(batch)
		return tg.publish(revisions)
	})
}

// Discard forgets a table whose rows have left the catalog.
func (tg *Group) Discard(table ids.Table) error {
	tg.commits.Lock()
	for claim := range tg.claims {
		if claim.table == table {
			tg.commits.Unlock()
			return errs.New(errs.Busy, "%s is still opening tablets of the table", tg.Owner.Name)
		}
	}
	tg.commits.Unlock()
	batch := tg.statesOf(maintenance.LockCurrent(func() []*maintenance.Tablet { return stored(tg.tablets(table)) }))
	defer unlock(batch)
	tg.replace(batch, nil)
	return nil
}

// each calls f with the tablets that are here, locked, a flush's worth at a time.
// It returns the indexes of those for which f succeeded.
func (tg *Group) each(ctx context.Context, tablets []wire.Location, f func([]*tabletState) error) (done []int, _ error) {
	for from := 0; from < len(tablets); {
		to := from + tg.oneFlush(tablets[from:])
		batch, indexes := tg.lockAllUnless(ctx.Done(), tablets[from:to])
		if err := ctx.Err(); err != nil {
			unlock(batch)
			return done, err
		}
		err := f(batch)
		for i, tab := range batch {
			// A tablet that was abandoned still has its old row.
			if err == nil && (!tab.Gone || tab.Row().Owner != tg.Owner) {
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
func (tg *Group) oneFlush(tablets []wire.Location) (n int) {
	for size := new(maintenance.FlushSize); n < len(tablets) && !size.Full(); n++ {
		if tab := tg.find(&tablets[n]); tab != nil {
			size.Add(&tab.Tablet)
		}
	}
	return n
}

// lockAll locks those of the tablets that are here, and returns their indexes too.
func (tg *Group) lockAll(tablets []wire.Location) (batch []*tabletState, indexes []int) {
	return tg.lockAllUnless(nil, tablets)
}

// lockAllUnless is lockAll, but may pass over any tablet once abandoned is closed.
func (tg *Group) lockAllUnless(abandoned <-chan struct{}, tablets []wire.Location) (batch []*tabletState, indexes []int) {
	var last *tabletState
	for i := range tablets {
		tab := tg.find(&tablets[i])
		if tab == nil || last != nil && compareTablets(last, tab) >= 0 || !tab.LockUnless(abandoned) {
			continue
		}
		if tg.find(&tablets[i]) != tab { // Its epoch rose during the wait.
			tab.Unlock()
			continue
		}
		batch, indexes, last = append(batch, tab), append(indexes, i), tab
	}
	return batch, indexes
}

// find returns the tablet with just that range and epoch, if it is past replay.
func (tg *Group) find(at *wire.Location) *tabletState {
	tab := tg.tablets(at.Table).holding(at.Range.Start)
	if tab == nil || tab.Replaying || !tab.Keys.Equal(at.Range) || tab.Row().Epoch != at.Epoch {
		return nil
	}
	return tab
}

// Compact flushes the tablets and merges each one's slices into one, or one for each time window. Given rows, it takes only the slices that have those.
func (tg *Group) Compact(ctx context.Context, tablets []wire.Location, rows ...keys.Range) (done []int, _ error) {
	if len(rows) == 0 {
		rows = keys.Set{{}}
	}
	// Flushes are not paced. Each waits for the merges before it, or all servers would write all their memtables at once.
	for from := 0; from < len(tablets); {
		to := from + tg.oneFlush(tablets[from:])
		merged, err := tg.flushAndCompact(ctx, tablets[from:to], keys.NewSet(rows...))
		if err != nil {
			return done, err
		}
		for _, i := range merged {
			done = append(done, from+i)
		}
		from = to
	}
	return done, nil
}

func (tg *Group) flushAndCompact(ctx context.Context, tablets []wire.Location, rows keys.Set) (done []int, _ error) {
	flushed, err := tg.Flush(ctx, tablets)
	if err != nil {
		return nil, err
	}
	var found []*tabletState
	for _, i := range flushed {
		if tab := tg.find(&tablets[i]); tab != nil {
			found = append(found, tab)
		}
	}
	merged, err := tg.maintenance.CompactWhole(ctx, stored(found), rows)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(flushed, func(i int) bool { // The master orders these again.
		tab := tg.find(&tablets[i])
		return tab == nil || !merged[&tab.Tablet]
	}), nil
}

// ExpireLog has all that is in the log now leave the disks soon.
func (tg *Group) ExpireLog() { tg.Log.Expire(tg.Log.Durable()) }

// RewriteSparse has the tablets copy their slices out of files that are mostly dead.
func (tg *Group) RewriteSparse(sparse []compaction.Sparse) {
	tg.maintenance.RewriteSparse(sparse)
	tg.changed()
}
