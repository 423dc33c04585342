package roster

// When the end of the catalog's log is given up, its rows go back. But the servers that made the lost commits may still be running, and have
// acknowledged writes on the strength of them. So they are asked for their rows and then fenced, and those rows are put back before anything
// is done with the old ones. If the master dies in between, the rows stay as the loss left them.

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/catalog"
	"github.com/terntables/tern/internal/control"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/parallel"
	"github.com/terntables/tern/internal/registry"
)

// RowsStand fails if the tables' rows that have been read since a census may lack commits that are being put back.
func (r *Roster) RowsStand(since Census) error {
	if r.restoring.Load() > 0 || r.restored.Load() != since.restored {
		return errs.New(errs.Busy, "the servers' rows are being put back, since the end of the catalog's log was given up")
	}
	return nil
}

// prepareForLoss must succeed before the end of a log is given up.
func (r *Roster) prepareForLoss(ctx context.Context, log ids.Log) error {
	if log.Lane != ids.CatalogLane {
		return nil
	}
	if owns, err := r.ownsTablets(ctx, log); err != nil || !owns {
		return err
	}
	census, err := r.TakeCensus(ctx)
	if err != nil {
		return err
	}
	held, err := r.heldRows(ctx, census)
	if err != nil {
		return err
	}
	r.restoring.Add(1)
	fenced := make(chan struct{})
	r.Go(func() { // Whether or not the caller waits, since nobody else will have these rows.
		defer r.restoring.Add(-1)
		defer r.restored.Add(1)
		if r.fenceAll(census) == nil {
			close(fenced)
			r.restoreRows(held)
		}
	})
	select {
	case <-fenced:
		return nil
	case <-ctx.Done():
		return errs.New(errs.Busy, "the servers have yet to be fenced before the catalog can go back: %w", ctx.Err())
	}
}

// heldRows returns the rows that running servers hold of the parts of the catalog that have no server. They cannot change meanwhile.
func (r *Roster) heldRows(ctx context.Context, census Census) ([]catalog.Row, error) {
	var unserved []keys.Range
	for _, root := range r.Catalog.Roots() {
		if r.Find(root.Owner.Incarnation) == nil || r.InDoubt(root.Owner.Incarnation) != nil {
			unserved = append(unserved, root.Range)
		}
	}
	held := make([][]catalog.Row, len(census.Unsealed))
	err := parallel.Times(ctx, lead.CallsAtOnce, len(held), func(ctx context.Context, i int) error {
		return backoff.Until(ctx, func() error {
			rows, err := Ask(ctx, r, census.Unsealed[i], control.Held, unserved)
			if err == nil {
				held[i] = *rows
			} else if r.Find(census.Unsealed[i]) != nil && !errs.Is(err, errs.Unimplemented) { // An older server cannot say.
				return err
			}
			return nil
		})
	})
	return slices.Concat(held...), err
}

// fenceAll ends the incarnations of a census. Those that join later can claim no row of the part of the catalog that is in doubt.
func (r *Roster) fenceAll(census Census) error {
	return backoff.Until(r.Ctx, func() error {
		now, err := r.TakeCensus(r.Ctx)
		if err != nil {
			return err
		}
		// One that cannot be sealed has lost its lease, and may be waiting for this very call.
		left := slices.DeleteFunc(now.Unsealed, func(id ids.Incarnation) bool {
			return !slices.Contains(census.Unsealed, id) || r.InDoubt(id) != nil && r.Find(id) == nil
		})
		for _, id := range left {
			if m := r.Find(id); m != nil {
				r.Evict(m, "tern accept-loss gave up the end of the catalog's log")
			}
		}
		if len(left) > 0 {
			return errs.New(errs.Busy, "%d servers have yet to be fenced", len(left))
		}
		return nil
	})
}

// restoreRows waits for the catalog, and commits those of the rows that are later than it has. It gives up only with the term.
func (r *Roster) restoreRows(held []catalog.Row) {
	insist := func(step func() error) {
		_ = backoff.Until(r.Ctx, func() error {
			err := step()
			if errs.Is(err, errs.NotFound) { // The table has no rows.
				err = nil
			}
			r.Note("putting the servers' rows back into the catalog", err)
			return err
		})
	}
	// All are judged before any is put back, which raises the versions of its neighbours.
	lost := make([]bool, len(held))
	parallel.Each(lead.CallsAtOnce, held, func(i int, row catalog.Row) {
		insist(func() error {
			stored, err := r.Catalog.Rows(r.Ctx, row.Table, row.Range, catalog.Skip{Bodies: true})
			lost[i] = err == nil && !slices.ContainsFunc(stored, func(s catalog.Row) bool { return s.Version >= row.Version })
			return err
		})
	})
	var rows []catalog.Row
	for i, row := range held {
		if lost[i] {
			rows = append(rows, row)
		}
	}
	// A server that was handing a tablet over holds an earlier row than its receiver.
	slices.SortFunc(rows, func(a, b catalog.Row) int { return cmp.Compare(a.Version, b.Version) })
	for _, row := range rows {
		insist(func() error { return r.restoreRow(row) })
	}
	if len(rows) > 0 && r.Ctx.Err() == nil {
		r.Log.Warn("put rows back into the catalog", "event", "recovery", "tablets", len(rows), "why", "their servers had made commits that were given up")
	}
	r.News.Raise()
}

// restoreRow puts a row in the place of those that have its keys, and leaves them their other keys.
func (r *Roster) restoreRow(row catalog.Row) error {
	old, err := r.Catalog.Rows(r.Ctx, row.Table, row.Range, catalog.Skip{})
	if err != nil {
		return err
	}
	part := func(of catalog.Row, keep keys.Range) *catalog.Row {
		of.Range, of.Contents = keep, of.Contents.Restrict(keep)
		return &of
	}
	next := []*catalog.Row{&row}
	if first := old[0]; !bytes.Equal(first.Range.Start, row.Range.Start) {
		next = slices.Insert(next, 0, part(first, keys.Range{Start: first.Range.Start, End: row.Range.Start}))
	}
	if last := old[len(old)-1]; !bytes.Equal(last.Range.End, row.Range.End) {
		next = append(next, part(last, keys.Range{Start: row.Range.End, End: last.Range.End}))
	}
	for _, n := range next {
		n.Contents.KeepPlain = r.Version() < registry.PackedRows
	}
	outcomes, err := r.Catalog.Commit(r.Ctx, []catalog.Change{catalog.Replace(old, next)})
	if err == nil && outcomes[0] != catalog.Applied {
		err = errs.New(errs.Busy, "the rows for %v of table %d have changed meanwhile", row.Range, row.Table)
	}
	return err
}
