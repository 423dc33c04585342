package tabletgroup

import (
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/steps"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/recovery"
)

// Open takes over tablets that had no owner, or a sealed one, when their rows
// were read, or that their owner offers in a HandOver. It passes over those whose rows have changed since. If the rows
// have a log to replay, plan says how.
//
// Once it has claimed a row it sees the job through, unless the group ends, for
// nobody else may take that tablet now. Until the replay is all in files the
// row goes on pointing to the dead server's log, and so a new owner that dies
// halfway leaves the next one the same job, less what it saved.
func (tg *Group) Open(rows []catalog.Row, tables map[ids.Table]schema.Table, plan *replay.Plan, worker int, times *steps.Times) error {
	takeOver := func(row *catalog.Row) { tg.takeOver(row, tables[row.Table]) }
	claiming := times.Begin("claim")
	if plan == nil {
		defer claiming()
		_, err := tg.claim(rows, takeOver, tg.serve, true)
		return err
	}
	defer tg.Scheduler.Expedite()()
	task := tg.Replay.Join(plan, worker, times)
	defer task.Leave()
	claimed, err := tg.claim(rows, func(*catalog.Row) {}, tg.holdForReplay, !plan.Unannounced)
	claiming()
	if err != nil || len(claimed) == 0 {
		return err
	}
	c := recovery.Config{
		Group: groupAdapter{tg}, Maintenance: tg.maintenance, Creator: tg.Creator, Scheduler: plan.Pacer(tg.Scheduler), System: tg.System, TakeOver: takeOver,
	}
	return recovery.Run(tg.ctx, c, stored(claimed), plan, task)
}

// takeOver points a row that has nothing to replay to this group's log.
func (tg *Group) takeOver(row *catalog.Row, table schema.Table) {
	if atItsPoint(row) {
		row.Adopt(table, row.Contents.Reached.Micros)
	}
	row.Replay = catalog.Replay{Writer: tg.Owner.Incarnation, After: tg.Log.Last()}
	tg.adopt(row, table)
}

// serve returns a tablet with an open gate, to be put into the layout.
func (tg *Group) serve(row *catalog.Row) *tabletState {
	tab := newTabletState(row, tablet.Open(tg.Env, row.Range, row.Contents))
	tab.openGate()
	return tab
}

// holdForReplay is serve for a tablet that has a log to replay first.
func (tg *Group) holdForReplay(row *catalog.Row) *tabletState {
	tab := newTabletState(row, tablet.Open(tg.replayEnv(row), row.Range, row.Contents))
	tab.Replaying = true
	return tab
}

// claim commits rows that name this group's owner, with an edit, and puts what open
// makes of them into the layout.
func (tg *Group) claim(rows []catalog.Row, edit func(*catalog.Row), open func(*catalog.Row) *tabletState, announce bool,
) (claimed []*tabletState, _ error) {
	began := time.Now()
	// Two claims of one row would be the same change, and both would succeed.
	tg.commits.Lock()
	rows = slices.DeleteFunc(slices.Clone(rows), func(row catalog.Row) bool {
		id := tabletID{row.Table, string(row.Range.Start)}
		if tg.claims[id] || len(tg.tablets(row.Table).overlapping(row.Range)) > 0 {
			return true
		}
		tg.claims[id] = true
		return false
	})
	tg.commits.Unlock()
	var moves []wire.Arrival
	defer func() {
		tg.commits.Lock()
		defer tg.commits.Unlock()
		for _, row := range rows {
			delete(tg.claims, tabletID{row.Table, string(row.Range.Start)})
		}
		tg.rearrange(nil, claimed)
		if announce && tg.Announce != nil && !tg.System {
			tg.Announce(moves...)
		}
	}()

	// So every claim that can ever land is for a row as it was before the fence.
	// The master counts on that when it decides that a log is no longer needed.
	if err := tg.confirmed(tg.ctx, tg.Log.Confirm()); err != nil {
		return nil, err
	}
	next := make([]catalog.Row, len(rows))
	changes := make([]catalog.Change, len(rows))
	for i, row := range rows {
		row.Owner, row.Epoch = tg.Owner, row.Epoch+1
		edit(&row)
		next[i] = row
		changes[i] = catalog.Replace(rows[i:i+1], []*catalog.Row{&next[i]})
	}
	outcomes, err := tg.commitRows(changes)
	if tg.RefreshTime != nil && !tg.System && time.Since(began) > readLeavingAfter/4 {
		tg.RefreshTime(tg.ctx)
	}
	for i, outcome := range outcomes {
		if row := next[i]; outcome == catalog.Applied {
			claimed = append(claimed, open(&row))
			moves = append(moves, wire.Arrival{Table: row.Table, Range: row.Range, Epoch: row.Epoch})
		}
	}
	slices.SortFunc(claimed, compareTablets)
	return claimed, err
}
