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

// RowsStand fails if the tables' rows that have been read since a membership snapshot may lack commits that are being put back.
func (sm *Manager) RowsStand(since Membership) error {
	if sm.restoring.Load() > 0 || sm.restored.Load() != since.restored {
		return errs.New(errs.Busy, "the servers' rows are being put back, since the end of the catalog's log was given up")
	}
	return nil
}

// prepareForLoss must succeed before the end of a log is given up.
func (sm *Manager) prepareForLoss(ctx context.Context, log ids.Log) error {
	if log.Group != ids.CatalogGroup {
		return nil
	}
	roots, err := sm.Catalog.Rows(ctx, ids.Catalog, keys.Range{}, catalog.Skip{})
	needs := func(row catalog.Row) bool {
		return row.Owner.Incarnation == log.Writer || row.Replay.Writer == log.Writer
	}
	if err != nil || !slices.ContainsFunc(roots, needs) { // A recovery worker may own a tablet already, and be stuck in its replay.
		return err
	}
	membership, err := sm.ReadMembership(ctx)
	if err != nil {
		return err
	}
	rows, silent, err := sm.heldRows(ctx, membership, log)
	if err != nil {
		return err
	}
	held, err := sm.AsLeader.NewHeld(ctx)
	if err != nil {
		return err
	}
	if held.Logs = silent; sm.restoring.Load() == 0 { // Otherwise an earlier run has their rows.
		held.Logs = slices.AppendSeq(held.Logs, maps.Keys(membership.Sealed))
	}
	fenced := make(chan struct{})
	sm.restoreInTurn(func(awaitTurn func()) { // Whether or not the caller waits.
		sm.insist(func() (err error) { held, err = sm.AsLeader.PutHeld(sm.Ctx, held, encodeRows(rows)); return err })
		if sm.Ctx.Err() == nil && sm.fenceAll(membership) == nil {
			close(fenced)
			awaitTurn()
			sm.restoreRows(held)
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
func (sm *Manager) resumeRestoring() {
	var all []registry.Held
	_ = backoff.Until(sm.Ctx, func() (err error) { all, err = sm.Registry.AllHeld(sm.Ctx); return err })
	for _, held := range all {
		sm.restoreInTurn(func(awaitTurn func()) { awaitTurn(); sm.restoreRows(held) })
	}
}

// restoreInTurn starts a run, which can wait for those that were started before. RowsStand fails until all have ended.
func (sm *Manager) restoreInTurn(run func(awaitTurn func())) {
	sm.restoring.Add(1)
	ended := make(chan struct{})
	before := sm.lastRestore.Swap(&ended)
	sm.Go(func() {
		run(func() {
			if before != nil {
				<-*before
			}
		})
		close(ended)
		if sm.Ctx.Err() == nil {
			sm.restored.Add(1)
			sm.restoring.Add(-1)
			sm.News.Raise()
		}
	})
}

// heldRows returns the rows that running servers hold of the parts of the catalog that have no server, which cannot
// change meanwhile, and the incarnations that did not say.
func (sm *Manager) heldRows(ctx context.Context, membership Membership, log ids.Log) (_ []catalog.Row, silent []ids.Incarnation, _ error) {
	replaying, err := sm.rootsNeeding(ctx, log)
	if err != nil {
		return nil, nil, err
	}
	var unserved []keys.Range
	for _, root := range sm.Catalog.Roots() {
		stuck := slices.ContainsFunc(replaying, func(row catalog.Row) bool { return row.Range.Overlaps(root.Range) })
		if stuck || sm.Find(root.Owner.Incarnation) == nil || sm.InDoubt(root.Owner.Incarnation) != nil {
			unserved = append(unserved, root.Range)
		}
	}
	held, said := make([][]catalog.Row, len(membership.Unsealed)), make([]bool, len(membership.Unsealed))
	err = parallel.Times(ctx, lead.CallsAtOnce, len(held), func(ctx context.Context, i int) error {
		return backoff.Until(ctx, func() error {
			rows, err := Ask(ctx, sm, membership.Unsealed[i], control.Held, unserved)
			if err == nil {
				held[i], said[i] = *rows, true
			} else if sm.Find(membership.Unsealed[i]) != nil {
				return err
			}
			return nil
		})
	})
	for i, id := range membership.Unsealed {
		if !said[i] {
			silent = append(silent, id)
		}
	}
	return slices.Concat(held...), silent, err
}

// fenceAll ends the incarnations of a membership snapshot. Those that join later can claim no row of the part of the catalog that is in doubt.
func (sm *Manager) fenceAll(membership Membership) error {
	return backoff.Until(sm.Ctx, func() error {
		now, err := sm.ReadMembership(sm.Ctx)
		if err != nil {
			return err
		}
		// One that cannot be sealed may be waiting for this very call. It must have been declared dead.
		left := slices.DeleteFunc(now.Unsealed, func(id ids.Incarnation) bool {
			return !slices.Contains(membership.Unsealed, id) || sm.InDoubt(id) != nil && sm.Find(id) == nil && sm.knownDead(id)
		})
		for _, id := range left {
			if m := sm.Find(id); m != nil {
				sm.Evict(sm.Ctx, m, "tern accept-loss gave up the end of the catalog's log")
			}
		}
		if len(left) > 0 {
			return errs.New(errs.Busy, "%d servers have yet to be fenced", len(left))
		}
		return nil
	})
}

func (sm *Manager) knownDead(id ids.Incarnation) bool {
	fate, err := sm.Registry.Fate(sm.Ctx, id)
	return err == nil && fate != registry.Alive
}

// insist repeats a step until it succeeds or the term ends.
func (sm *Manager) insist(step func() error) {
	_ = backoff.Until(sm.Ctx, func() error {
		err := step()
		sm.Note("putting the servers' rows back into the catalog", err)
		return err
	})
}

// restoreRows waits for the catalog, and commits those of the rows that are later than it has. It gives up only with the term.
func (sm *Manager) restoreRows(held registry.Held) {
	var rows []catalog.Row
	sm.insist(func() error {
		stored, err := sm.Registry.HeldRows(sm.Ctx, held)
		if err == nil {
			rows, err = decodeRows(stored)
		}
		return err
	})
	if !held.Lost { // All are judged before any is put back, which raises the versions of its neighbours.
		sm.insist(sm.coverTables)
		for _, id := range held.Logs {
			sm.insist(func() error {
				logged, err := sm.loggedRows(id)
				if err == nil {
					rows = append(rows, logged...)
				}
				return err
			})
		}
		if rows, held.Lost = sm.lostOf(rows), true; sm.Ctx.Err() != nil {
			return
		}
		sm.insist(func() error {
			_, err := sm.AsLeader.PutHeld(sm.Ctx, held, encodeRows(rows))
			return err
		})
	}
	for _, row := range rows {
		sm.insist(func() error { return unlessDropped(sm.restoreRow(row, held)) })
	}
	if sm.Ctx.Err() != nil {
		return
	}
	sm.insist(func() error { return sm.AsLeader.DeleteHeld(sm.Ctx, held) })
	if len(rows) > 0 {
		sm.Log.Warn("put rows back into the catalog", "event", "recovery", "tablets", len(rows), "why", "their servers had made commits that were given up")
	}
}

func unlessDropped(err error) error {
	if errs.Is(err, errs.NotFound) {
		return nil
	}
	return err
}

// coverTables gives an empty tablet to each range of a table whose first commits were lost. Its servers' rows are later than that.
func (sm *Manager) coverTables() error {
	tables, err := sm.Registry.TablesAt(sm.Ctx, registry.Ready)
	if err != nil {
		return err
	}
	for _, table := range tables {
		for _, part := range sm.Catalog.Parts(table.ID, keys.Range{}) {
			if err := sm.cover(table, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (sm *Manager) cover(table schema.Table, part keys.Range) error {
	gaps, err := sm.Catalog.Gaps(sm.Ctx, table.ID, part)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		outcomes, err := sm.Catalog.Commit(sm.Ctx, []catalog.Change{catalog.Create(table, gap)})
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
func (sm *Manager) loggedRows(id ids.Incarnation) ([]catalog.Row, error) {
	if sm.Find(id) != nil { // An earlier leader died before it had fenced the servers, and so gave nothing up.
		return nil, nil
	}
	segments, err := sm.Registry.Segments(sm.Ctx, ids.Log{Writer: id, Group: ids.DataGroup})
	if err != nil {
		return nil, err
	}
	rows := map[string]catalog.Row{}
	var cells block.Block
	for _, segment := range segments {
		if !segment.Closed {
			return nil, errs.New(errs.Busy, "the log of incarnation %d may have some, and is not sealed: tern check says why", id)
		}
		err := wal.Read(sm.Ctx, sm.Files, segment, func(_ ids.Position, stored []byte) error {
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
func (sm *Manager) lostOf(rows []catalog.Row) (lost []catalog.Row) {
	later := make([]bool, len(rows))
	parallel.Each(lead.CallsAtOnce, rows, func(i int, row catalog.Row) {
		sm.insist(func() error {
			stored, err := sm.Catalog.Rows(sm.Ctx, row.Table, row.Range, catalog.Skip{Bodies: true})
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
func (sm *Manager) restoreRow(row catalog.Row, held registry.Held) error {
	old, err := sm.Catalog.Rows(sm.Ctx, row.Table, row.Range, catalog.Skip{})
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
	outcomes, err := sm.Catalog.Commit(sm.Ctx, []catalog.Change{change})
	if err == nil && outcomes[0] != catalog.Applied {
		err = errs.New(errs.Busy, "the rows for %v of table %d have changed meanwhile", row.Range, row.Table)
	}
	return err
}
