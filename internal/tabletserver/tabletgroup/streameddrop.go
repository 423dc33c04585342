package tabletgroup

// A drop of rows is a commit to the catalog, and a stream has only what is in a log. To log it before the commit could invent a drop,
// and to log it after could lose one. So:
//
//  1. The commit that drops the rows lists them as catalog.Stream.Unlogged. Every earlier write to them is durable, and has its stamp.
//  2. The drop is logged, with a later stamp.
//  3. A second commit clears the list. Only then do the rows take writes again, and is the drop acknowledged.
//
// A new owner that finds the list takes steps 2 and 3 before it serves. So a drop may be in the stream twice, but with no write to its rows between.

import (
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// logDrops takes steps 2 and 3 for those of some locked tablets that need them. It fails only if the group ends.
func (tg *Group) logDrops(batch []*tabletState) error {
	batch = slices.DeleteFunc(slices.Clone(batch), func(tab *tabletState) bool { return tab.Gone || !tab.Row().HasUnlogged() })
	if len(batch) == 0 {
		return nil
	}
	first, last := tg.appendDrops(batch)
	err := tg.Log.Wait(tg.ctx, last)
	if err == nil {
		err = backoff.Until(tg.ctx, func() error {
			revisions := make([]maintenance.Revision, len(batch))
			for i, tab := range batch {
				revisions[i] = tab.Revise()
				revisions[i].Next.ClearUnlogged()
			}
			return tg.publish(revisions)
		})
	}
	if err != nil {
		tg.giveUp(err)
		return errs.New(errs.Unknown, "%s lost its tablets while it was dropping rows: %w", tg.Owner.Name, err)
	}
	tg.commits.Lock()
	defer tg.commits.Unlock()
	tg.uncleared = slices.DeleteFunc(tg.uncleared, func(position ids.Position) bool { return position == first })
	return nil
}

// appendDrops returns the positions of the first record and the last.
func (tg *Group) appendDrops(batch []*tabletState) (first, last ids.Position) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	first = tg.Log.Last() + 1
	tg.uncleared = append(tg.uncleared, first)
	for _, tab := range batch {
		for _, rows := range tab.Row().Stream.Unlogged {
			record := replay.Record{Table: tab.Table, Mark: tg.batches.Stamp(tab.Row().Stream.ID, tg.now().Micros), Dropped: &rows}
			record.Version = tab.Row().Schema
			stored := record.AppendHeader(nil)
			last = tg.Log.Append(stored)
			tg.batches.Logged(record.Mark, last, len(stored), len(stored))
		}
	}
	return first, last
}

// beforeUncleared lowers a position that no tablet needs. Until step 3, only the log can tell a new owner of a drop's stamp.
func (tg *Group) beforeUncleared(flushed ids.Position) ids.Position {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	if len(tg.uncleared) == 0 {
		return flushed
	}
	return min(flushed, tg.uncleared[0]-1)
}
