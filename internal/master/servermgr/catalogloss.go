package servermgr

// When the end of the catalog's log is given up, its rows go back. But the servers that made the lost commits may still be running, and have
// acknowledged writes on the strength of them. So they are asked for their rows and then fenced, and those rows are put back before anything
// is done with the old ones. The rows of dead servers are taken from their logs. All are kept in etcd meanwhile, so that any leader can finish.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/storage/wal"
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
	roots, err := r.Catalog.Rows(ctx, ids.Catalog, keys.Range{}, catalog.Skip{})
	needs := func(row catalog.Row) bool {
		return row.Owner.Incarnation == log.Writer || row.Replay.Writer == log.Writer
	}
	if err != nil || !slices.ContainsFunc(roots, needs) { // An heir may own a tablet already, and be stuck in its replay.
		return err
	}
	census, err := r.TakeCensus(ctx)
	if err != nil {
		return err
	}
	rows, silent, err := r.heldRows(ctx, census, log)
	if err != nil {
		return err
	}
	held, err := r.AsLeader.NewHeld(ctx)
	if err != nil {
		return err
	}
	if held.Logs = silent; r.restoring.Load() == 0 { // Otherwise an earlier run has their rows.
		held.Logs = slices.AppendSeq(held.Logs, maps.Keys(census.Sealed))
	}
	fenced := make(chan struct{})
	r.restoreInTurn(func(awaitTurn func()) { // Whether or not the caller waits.
		r.insist(func() (err error) { held, err = r.AsLeader.PutHeld(r.Ctx, held, encodeRows(rows)); return err })
		if r.Ctx.Err() == nil && r.fenceAll(census) == nil {
			close(fenced)
			awaitTurn()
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

// resumeRestoring goes on with what earlier leaders left undone.
func (r *Roster) resumeRestoring() {
	var all []registry.Held
	_ = backoff.Until(r.Ctx, func() (err error) { all, err = r.Registry.AllHeld(r.Ctx); return err })
	for _, held := range all {
		r.restoreInTurn(func(awaitTurn func()) { awaitTurn(); r.restoreRows(held) })
	}
}

// restoreInTurn starts a run, which can wait for those that were started before. RowsStand fails until all have ended.
func (r *Roster) restoreInTurn(run func(awaitTurn func())) {
	r.restoring.Add(1)
	ended := make(chan struct{})
	before := r.lastRestore.Swap(&ended)
	r.Go(func() {
		run(func() {
			if before != nil {
				<-*before
			}
		})
		close(ended)
		if r.Ctx.Err() == nil {
			r.restored.Add(1)
			r.restoring.Add(-1)
			r.News.Raise()
		}
	})
}

// heldRows returns the rows that running servers hold of the parts of the catalog that have no server, which cannot
// change meanwhile, and the incarnations that did not say.
func (r *Roster) heldRows(ctx context.Context, census Census, log ids.Log) (_ []catalog.Row, silent []ids.Incarnation, _ error) {
	replaying, err := r.rootsNeeding(ctx, log)
	if err != nil {
		return nil, nil, err
	}
	var unserved []keys.Range
	for _, root := range r.Catalog.Roots() {
		stuck := slices.ContainsFunc(replaying, func(row catalog.Row) bool { return row.Range.Overlaps(root.Range) })
		if stuck || r.Find(root.Owner.Incarnation) == nil || r.InDoubt(root.Owner.Incarnation) != nil {
			unserved = append(unserved, root.Range)
		}
	}
	held, said := make([][]catalog.Row, len(census.Unsealed)), make([]bool, len(census.Unsealed))
	err = parallel.Times(ctx, lead.CallsAtOnce, len(held), func(ctx context.Context, i int) error {
		return backoff.Until(ctx, func() error {
			rows, err := Ask(ctx, r, census.Unsealed[i], control.Held, unserved)
			if err == nil {
				held[i], said[i] = *rows, true
			} else if r.Find(census.Unsealed[i]) != nil {
				return err
			}
			return nil
		})
	})
	for i, id := range census.Unsealed {
		if !said[i] {
			silent = append(silent, id)
		}
	}
	return slices.Concat(held...), silent, err
}

// fenceAll ends the incarnations of a census. Those that join later can claim no row of the part of the catalog that is in doubt.
func (r *Roster) fenceAll(census Census) error {
	return backoff.Until(r.Ctx, func() error {
		now, err := r.TakeCensus(r.Ctx)
		if err != nil {
			return err
		}
		// One that cannot be sealed may be waiting for this very call. It must have been declared dead.
		left := slices.DeleteFunc(now.Unsealed, func(id ids.Incarnation) bool {
			return !slices.Contains(census.Unsealed, id) || r.InDoubt(id) != nil && r.Find(id) == nil && r.knownDead(id)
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

func (r *Roster) knownDead(id ids.Incarnation) bool {
	fate, err := r.Registry.Fate(r.Ctx, id)
	return err == nil && fate != registry.Alive
}

// insist repeats a step until it succeeds or the term ends.
func (r *Roster) insist(step func() error) {
	_ = backoff.Until(r.Ctx, func() error {
		err := step()
		r.Note("putting the servers' rows back into the catalog", err)
		return err
	})
}

// restoreRows waits for the catalog, and commits those of the rows that are later than it has. It gives up only with the term.
func (r *Roster) restoreRows(held registry.Held) {
	var rows []catalog.Row
	r.insist(func() error {
		stored, err := r.Registry.HeldRows(r.Ctx, held)
		if err == nil {
			rows, err = decodeRows(stored)
		}
		return err
	})
	if !held.Lost { // All are judged before any is put back, which raises the versions of its neighbours.
		r.insist(r.coverTables)
		for _, id := range held.Logs {
			r.insist(func() error {
				logged, err := r.loggedRows(id)
				if err == nil {
					rows = append(rows, logged...)
				}
				return err
			})
		}
		if rows, held.Lost = r.lostOf(rows), true; r.Ctx.Err() != nil {
			return
		}
		r.insist(func() error {
			_, err := r.AsLeader.PutHeld(r.Ctx, held, encodeRows(rows))
			return err
		})
	}
	for _, row := range rows {
		r.insist(func() error { return unlessDropped(r.restoreRow(row, held)) })
	}
	if r.Ctx.Err() != nil {
		return
	}
	r.insist(func() error { return r.AsLeader.DeleteHeld(r.Ctx, held) })
	if len(rows) > 0 {
		r.Log.Warn("put rows back into the catalog", "event", "recovery", "tablets", len(rows), "why", "their servers had made commits that were given up")
	}
}

func unlessDropped(err error) error {
	if errs.Is(err, errs.NotFound) {
		return nil
	}
	return err
}

// coverTables gives an empty tablet to each range of a table whose first commits were lost. Its servers' rows are later than that.
func (r *Roster) coverTables() error {
	tables, err := r.Registry.TablesAt(r.Ctx, registry.Ready)
	if err != nil {
		return err
	}
	for _, table := range tables {
		for _, part := range r.Catalog.Parts(table.ID, keys.Range{}) {
			if err := r.cover(table, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Roster) cover(table schema.Table, part keys.Range) error {
	gaps, err := r.Catalog.Gaps(r.Ctx, table.ID, part)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		outcomes, err := r.Catalog.Commit(r.Ctx, []catalog.Change{catalog.Create(table, gap)})
		if err != nil {
			return err
		}
		if outcomes[0] != catalog.Applied { // If the table has just been dropped, the next try passes over it.
			return errs.New(errs.Busy, "the catalog has lost rows of table %q, and takes no new one: upgrade its servers, or drop that table", table.Name)
		}
	}
	return nil
}

// loggedRows returns the last row for each key that a dead server has put into its log.
// It passes over what cannot be read, since the recovery of those writes could not read them either.
func (r *Roster) loggedRows(id ids.Incarnation) ([]catalog.Row, error) {
	if r.Find(id) != nil { // An earlier leader died before it had fenced the servers, and so gave nothing up.
		return nil, nil
	}
	segments, err := r.Registry.Segments(r.Ctx, ids.Log{Writer: id, Lane: ids.DataLane})
	if err != nil {
		return nil, err
	}
	rows := map[string]catalog.Row{}
	var cells block.Block
	for _, segment := range segments {
		if !segment.Closed {
			return nil, errs.New(errs.Busy, "the log of incarnation %d may have some, and is not sealed: tern check says why", id)
		}
		err := wal.Read(r.Ctx, r.Files, segment, func(_ ids.Position, stored []byte) error {
			record, err := replay.Parse(stored)
			if err != nil || record.Table != ids.Catalog {
				return err
			}
			if err := cells.Decode(record.Cells); err != nil {
				return err
			}
			for i := range cells.Len() {
				var c cell.Cell
				cells.Cell(i, &c)
				if rows[string(c.Row)], err = catalog.Decode[catalog.Row](slices.Clone(c.Value)); err != nil {
					delete(rows, string(c.Row))
				}
			}
			return nil
		})
		if err != nil && !errs.Is(err, errs.Corrupt) {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(rows)), nil
}

// lostOf returns the rows that are later than the catalog's, earliest first: a server that was handing a tablet over has an earlier row than its receiver.
func (r *Roster) lostOf(rows []catalog.Row) (lost []catalog.Row) {
	later := make([]bool, len(rows))
	parallel.Each(lead.CallsAtOnce, rows, func(i int, row catalog.Row) {
		r.insist(func() error {
			stored, err := r.Catalog.Rows(r.Ctx, row.Table, row.Range, catalog.Skip{Bodies: true})
			later[i] = err == nil && !slices.ContainsFunc(stored, func(s catalog.Row) bool { return s.Version >= row.Version })
			return unlessDropped(err)
		})
	})
	for i, row := range rows {
		if later[i] {
			lost = append(lost, row)
		}
	}
	slices.SortFunc(lost, func(a, b catalog.Row) int { return cmp.Compare(a.Version, b.Version) })
	return lost
}

func encodeRows(rows []catalog.Row) (stored []byte) {
	for _, row := range rows {
		encoded := row.Encode()
		stored = append(binary.AppendUvarint(stored, uint64(len(encoded))), encoded...)
	}
	return stored
}

func decodeRows(stored []byte) (rows []catalog.Row, _ error) {
	for len(stored) > 0 {
		size, n := binary.Uvarint(stored)
		if n <= 0 || size > uint64(len(stored)-n) {
			return nil, errs.New(errs.Corrupt, "the rows that etcd keeps for the catalog are cut short")
		}
		row, err := catalog.Decode[catalog.Row](stored[n:][:size])
		if err != nil {
			return nil, err
		}
		rows, stored = append(rows, row), stored[n:][size:]
	}
	return rows, nil
}

// restoreRow puts a row in the place of those that have its keys, and leaves them their other keys.
func (r *Roster) restoreRow(row catalog.Row, held registry.Held) error {
	old, err := r.Catalog.Rows(r.Ctx, row.Table, row.Range, catalog.Skip{})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(old, func(o catalog.Row) bool { return uint64(o.Owner.Incarnation) > held.ID }) {
		return nil // An older master has led meanwhile, and had the keys served.
	}
	heldVersion := row.Version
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
	change := catalog.Replace(old, next)
	for i, n := range next { // So no log has a later version of these keys, should there be another loss.
		n.Version = max(n.Version, heldVersion+1)
		change.Edits[i].Stored = n.Encode()
	}
	outcomes, err := r.Catalog.Commit(r.Ctx, []catalog.Change{change})
	if err == nil && outcomes[0] != catalog.Applied {
		err = errs.New(errs.Busy, "the rows for %v of table %d have changed meanwhile", row.Range, row.Table)
	}
	return err
}
