package tabletgroup

import (
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/recovery"
)

// Open takes over tablets that had no owner, or a sealed one, when their rows
// were read, or that their owner offers in a HandOver. It passes over those whose rows have changed since. If the rows
// have a log to replay, plan says how.
//
// Once it has claimed a row it sees the job through, unless the lane ends, for
// nobody else may take that tablet now. Until the replay is all in files the
// row goes on pointing to the dead server's log, and so a new owner that dies
// halfway leaves the next one the same job, less what it saved.
func (l *Lane) Open(rows []catalog.Row, tables map[ids.Table]schema.Table, plan *replay.Plan, heir int) error {
	takeOver := func(row *catalog.Row) { l.takeOver(row, tables[row.Table]) }
	if plan == nil {
		_, err := l.claim(rows, takeOver, l.serve)
		return err
	}
	defer l.Scheduler.Expedite()()
	duty := l.Replay.Join(plan, heir)
	defer duty.Leave()
	claimed, err := l.claim(rows, func(*catalog.Row) {}, l.holdForReplay)
	if err != nil || len(claimed) == 0 {
		return err
	}
	c := recovery.Config{Group: group{l}, Maintenance: l.maintenance, Creator: l.Creator, Scheduler: l.Scheduler, Vital: l.Vital, TakeOver: takeOver}
	return recovery.Run(l.ctx, c, stored(claimed), plan, duty)
}

// takeOver points a row that has nothing to replay to this lane's log.
func (l *Lane) takeOver(row *catalog.Row, table schema.Table) {
	row.Replay = catalog.Replay{Writer: l.Owner.Incarnation, After: l.Log.Last()}
	l.adopt(row, table)
}

// serve returns a tablet with an open gate, to be put into the layout.
func (l *Lane) serve(row *catalog.Row) *held {
	h := newHeld(row, tablet.Open(l.Env, row.Range, row.Contents))
	h.openGate()
	return h
}

// holdForReplay is serve for a tablet that has a log to replay first.
func (l *Lane) holdForReplay(row *catalog.Row) *held {
	h := newHeld(row, tablet.Open(l.Env, row.Range, row.Contents))
	h.Replaying = true
	return h
}

// claim commits rows that name this lane's owner, with an edit, and puts what open
// makes of them into the layout.
func (l *Lane) claim(rows []catalog.Row, edit func(*catalog.Row), open func(*catalog.Row) *held) (claimed []*held, _ error) {
	began := time.Now()
	// Two claims of one row would be the same change, and both would succeed.
	l.mu.Lock()
	rows = slices.DeleteFunc(slices.Clone(rows), func(row catalog.Row) bool {
		id := tabletID{row.Table, string(row.Range.Start)}
		if l.claims[id] || len(l.tablets(row.Table).overlapping(row.Range)) > 0 {
			return true
		}
		l.claims[id] = true
		return false
	})
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, row := range rows {
			delete(l.claims, tabletID{row.Table, string(row.Range.Start)})
		}
		l.rearrange(nil, claimed)
	}()

	// So every claim that can ever land is for a row as it was before the fence.
	// The master counts on that when it decides that a log is no longer needed.
	if err := l.confirmed(l.ctx, l.Log.Confirm()); err != nil {
		return nil, err
	}
	next := make([]catalog.Row, len(rows))
	changes := make([]catalog.Change, len(rows))
	for i, row := range rows {
		row.Owner, row.Epoch = l.Owner, row.Epoch+1
		edit(&row)
		next[i] = row
		changes[i] = catalog.Replace(rows[i:i+1], []*catalog.Row{&next[i]})
	}
	outcomes, err := l.commitRows(changes)
	if l.RefreshTime != nil && !l.Vital && time.Since(began) > readLeavingAfter/4 {
		l.RefreshTime(l.ctx)
	}
	for i, outcome := range outcomes {
		if row := next[i]; outcome == catalog.Applied {
			claimed = append(claimed, open(&row))
		}
	}
	slices.SortFunc(claimed, compareHeld)
	return claimed, err
}
