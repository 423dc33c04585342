package tabletgroup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/tabletserver/pause"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

const (
	// A tablet is flushed while it serves until this little is left, so that it
	// is paused only for a short flush. One that fills faster than it flushes
	// gets quietFlushes attempts.
	quietBytes   = 2 << 20
	quietFlushes = 3
	// restAfterPause is how long a tablet serves after an abandoned pause, before it may be paused again.
	restAfterPause = time.Second
)

// pausing is a change that needs tablets with nothing in their memtables. It goes in steps:
//
//  1. The tablets serve. Most of their cells are flushed, and a rehearsal shows that the commit would be quick.
//  2. They serve reads and refuse writes. The rest of their cells go into a file.
//  3. The change is committed, together with that file.
//
// If step 1 or 2 takes longer than package pause allows, the tablets serve again at once, and the
// change fails with a retryable error. Its caller repeats it later, so no change lock is held meanwhile,
// and compaction can merge the files of abandoned attempts.
type pausing struct {
	optional bool // As for pause.History.Limit.
	// flushFirst makes step 1 flush even a few cells. Tablets that nobody writes then skip step 2.
	flushFirst bool
	// rehearse goes the way that commit will, and changes nothing. If it is nil, the catalog is read.
	rehearse func(context.Context) error
	// resumed, unless it is nil, is called when an abandoned pause ends.
	resumed func()
	// commit gets the revisions that have all of the tablets' cells, and that no write can follow.
	// It returns errTooSlow if it has given up, and the tablets are as after a flush.
	commit func([]maintenance.Revision, *attempt) error
}

var errTooSlow = errs.New(errs.Busy, "the storage nodes, the catalog or the other server are too slow just now to pause the tablet: try again")

// whilePaused makes a change to locked tablets. Those that keep their owner then serve again.
func (tg *Group) whilePaused(batch []*tabletState, p pausing) error {
	if len(batch) == 0 {
		return nil
	}
	if slices.ContainsFunc(batch, (*tabletState).resting) {
		return errTooSlow
	}
	if err := tg.preflush(batch, p.flushFirst); err != nil {
		return err
	}
	a := tg.newAttempt(batch, p.optional)
	if err := a.rehearse(p.rehearse); err != nil {
		return err
	}

	// A paused tablet must not wait for a bucket. It has little to write.
	out := tg.maintenance.NewOutput(tg.ctx, storerpc.Urgent, true)
	defer out.Release()
	paused := time.Now()
	var trace slowlog.Trace
	trace.Begin(paused)
	revisions, inTime, err := a.flushPaused(out, p.resumed)
	trace.Spent("flush")
	if !inTime {
		if err == nil {
			err = tg.maintenance.PublishFlush(revisions)
		}
		tg.Slow.End("pause", &trace, a.limit, errTooSlow)
		a.abandon("last flush")
		if err != nil {
			return err
		}
		return errTooSlow
	}
	defer tg.openGates(batch)
	if err == nil {
		err = p.commit(revisions, a)
		trace.Spent("commit")
	}
	tg.Slow.End("pause", &trace, time.Since(paused), err)
	switch {
	case err == nil:
		a.succeed()
	case errors.Is(err, errTooSlow):
		a.resumedAt = time.Now()
		a.abandon("handover")
	case time.Since(paused) >= pause.Shortest: // It has failed within a limit that has grown.
		a.resumedAt = time.Now()
		a.rest()
	}
	return err
}

// publishEdited is the commit of a pausing that edits each tablet's row.
func (tg *Group) publishEdited(revisions []maintenance.Revision, edit func(*maintenance.Revision)) error {
	for i := range revisions {
		edit(&revisions[i])
	}
	return tg.publish(revisions)
}

// preflush leaves little in the memtables of locked tablets, if it can.
func (tg *Group) preflush(batch []*tabletState, atLeastOnce bool) error {
	for i := range quietFlushes {
		if maintenance.Buffered(stored(batch)) <= quietBytes && (i > 0 || !atLeastOnce) {
			break
		}
		if err := tg.maintenance.Flush(stored(batch)); err != nil {
			return err
		}
	}
	return nil
}

// missedPauses is what a tablet remembers of its abandoned pauses. The change lock guards it.
type missedPauses struct {
	// history keeps quick changes of other tablets from holding this one to a limit that it cannot meet.
	history  pause.History
	restEnds time.Time
}

func (tab *tabletState) resting() bool {
	return tab.missed != nil && time.Now().Before(tab.missed.restEnds)
}

// groupHistory is the history of the pauses of all a group's tablets.
type groupHistory struct {
	mu sync.Mutex
	pause.History
}

// attempt is one try at a pausing.
type attempt struct {
	group *Group
	batch []*tabletState
	limit time.Duration // Of each step.

	began                 time.Time
	lastStep, longestStep time.Duration
	resumedAt             time.Time // Zero unless the tablets were paused, and serve again with nothing changed.
}

func (tg *Group) newAttempt(batch []*tabletState, optional bool) *attempt {
	now := time.Now()
	tg.pauses.mu.Lock()
	limit := tg.pauses.Limit(now, optional)
	tg.pauses.mu.Unlock()
	for _, tab := range batch {
		if tab.missed != nil {
			limit = max(limit, tab.missed.history.Limit(now, optional))
		}
	}
	return &attempt{group: tg, batch: batch, limit: limit, began: now}
}

// timeStep notes that a step which the limit applies to has ended.
func (a *attempt) timeStep(began time.Time) {
	a.lastStep = time.Since(began)
	a.longestStep = max(a.longestStep, a.lastStep)
}

// rehearse fails if the commit is unlikely to be quick. A catalog write cannot be abandoned once it is sent.
func (a *attempt) rehearse(try func(context.Context) error) error {
	if try == nil {
		try = func(ctx context.Context) error { return a.group.readCatalog(ctx, a.batch[0].Row().Location) }
	}
	err := a.withinLimit(try)
	if err != nil && a.lastStep >= a.limit*9/10 { // The other side's copy of the deadline may pass first.
		a.abandon("rehearsal")
	}
	return err
}

// withinLimit takes a step that ends with its context.
func (a *attempt) withinLimit(step func(context.Context) error) error {
	defer a.timeStep(time.Now())
	ctx, cancel := context.WithTimeout(a.group.ctx, a.limit)
	defer cancel()
	return step(ctx)
}

// readCatalog makes a call to the server that has a tablet's row, or to etcd. It does not mind if the row has gone.
func (tg *Group) readCatalog(ctx context.Context, at wire.Location) error {
	_, err := tg.Catalog.Rows(ctx, at.Table, keys.Single(at.Range.Start), catalog.Skip{Bodies: true})
	if err == nil || errs.KindOf(err).Final() {
		return nil
	}
	return errs.New(errs.Busy, "the catalog is too slow just now to pause the tablet: %w", err)
}

// flushPaused stops the tablets' writes, and returns once their cells are durable in a file and in the log.
// If that was not in time, they have taken writes again since the limit, and the revisions may lack those.
func (a *attempt) flushPaused(out *maintenance.Output, resumed func()) (_ []maintenance.Revision, inTime bool, _ error) {
	defer a.timeStep(time.Now())
	tg := a.group
	tg.stopWrites(a.batch)
	reopened := make(chan struct{})
	timer := time.AfterFunc(a.limit, func() {
		defer close(reopened)
		tg.openGates(a.batch)
		a.resumedAt = time.Now()
		if resumed != nil {
			resumed()
		}
	})
	revisions, err := tg.maintenance.WriteBuffers(out, stored(a.batch))
	if timer.Stop() {
		return revisions, true, err
	}
	<-reopened
	return revisions, false, err
}

func (a *attempt) succeed() {
	for _, tab := range a.batch {
		tab.missed = nil
	}
	a.group.pauses.mu.Lock()
	defer a.group.pauses.mu.Unlock()
	a.group.pauses.History = pause.Succeeded(a.longestStep, time.Now())
}

// rest lets the tablets serve for a while before their next pause.
func (a *attempt) rest() {
	for _, tab := range a.batch {
		if tab.missed == nil {
			tab.missed = new(missedPauses)
		}
		tab.missed.restEnds = a.resumedAt.Add(restAfterPause)
	}
}

// abandon records that a step was too slow.
func (a *attempt) abandon(step string) {
	tg, now := a.group, time.Now()
	a.rest()
	for _, tab := range a.batch {
		tab.missed.history = tab.missed.history.Missed(a.began, now)
	}
	tg.pauses.mu.Lock()
	tg.pauses.History = tg.pauses.Missed(a.began, now)
	tg.pauses.mu.Unlock()
	if tg.ctx.Err() == nil {
		tg.Logger.Info("put off a change of tablets, because a step was slow", "table", a.batch[0].Table, "tablets", len(a.batch),
			"step", step, "took", a.lastStep.Round(time.Millisecond), "limit", a.limit.Round(time.Millisecond))
	}
}

// stopWrites leaves locked tablets serving only reads. No write reaches them after it has returned.
func (tg *Group) stopWrites(batch []*tabletState) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, tab := range batch {
		if open := tab.gate.Load(); open != nil {
			tab.gate.Store(&gate{families: open.families, readOnly: true})
		}
	}
}

// shutGates is for tablets that take no writes, and whose rows are about to be given away or, if endsRuleVersion, to begin another rule version.
func (tg *Group) shutGates(batch []*tabletState, endsRuleVersion bool) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, tab := range batch {
		tab.gate.Store(nil)
		if !tg.System { // The rows of the catalog's own tablets take no room on the storage nodes.
			state := &leaving{version: tab.Row().Version, since: time.Now()}
			if endsRuleVersion {
				state.horizon = new(tab.Data.Horizons())
			}
			tab.leaving.Store(state)
		}
	}
}

// openGates makes locked tablets serve by their rows, or leave if those say so.
// Had a row been left unsettled, the group would have ended, and serve nothing.
func (tg *Group) openGates(batch []*tabletState) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	var released []*tabletState
	for _, tab := range batch {
		tab.leaving.Store(nil)
		switch {
		case tab.Gone || tg.ctx.Err() != nil:
		case tab.Row().Owner == tg.Owner:
			tab.openGate()
		default:
			released = append(released, tab)
		}
	}
	if len(released) > 0 {
		tg.keeper.depart(released)
	}
}
