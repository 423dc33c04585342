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
func (l *Lane) whilePaused(batch []*held, p pausing) error {
	if len(batch) == 0 {
		return nil
	}
	if slices.ContainsFunc(batch, (*held).resting) {
		return errTooSlow
	}
	if err := l.quieten(batch, p.flushFirst); err != nil {
		return err
	}
	a := l.newAttempt(batch, p.optional)
	if err := a.rehearse(p.rehearse); err != nil {
		return err
	}

	// A paused tablet must not wait for a bucket. It has little to write.
	out := l.maintenance.NewOutput(l.ctx, storerpc.Urgent, true)
	defer out.Release()
	paused := time.Now()
	var trace slowlog.Trace
	trace.Begin(paused)
	revisions, inTime, err := a.flushPaused(out, p.resumed)
	trace.Spent("flush")
	if !inTime {
		if err == nil {
			err = l.maintenance.PublishFlush(revisions)
		}
		l.Slow.End("pause", &trace, a.limit, errTooSlow)
		a.abandon("last flush")
		if err != nil {
			return err
		}
		return errTooSlow
	}
	defer l.openGates(batch)
	if err == nil {
		err = p.commit(revisions, a)
		trace.Spent("commit")
	}
	l.Slow.End("pause", &trace, time.Since(paused), err)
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
func (l *Lane) publishEdited(revisions []maintenance.Revision, edit func(*maintenance.Revision)) error {
	for i := range revisions {
		edit(&revisions[i])
	}
	return l.publish(revisions)
}

// quieten leaves little in the buffers of locked tablets, if it can.
func (l *Lane) quieten(batch []*held, atLeastOnce bool) error {
	for i := range quietFlushes {
		if maintenance.Buffered(stored(batch)) <= quietBytes && (i > 0 || !atLeastOnce) {
			break
		}
		if err := l.maintenance.Flush(stored(batch)); err != nil {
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

func (h *held) resting() bool { return h.missed != nil && time.Now().Before(h.missed.restEnds) }

// laneHistory is the history of the pauses of all a lane's tablets.
type laneHistory struct {
	mu sync.Mutex
	pause.History
}

// attempt is one try at a pausing.
type attempt struct {
	lane  *Lane
	batch []*held
	limit time.Duration // Of each step.

	began                 time.Time
	lastStep, longestStep time.Duration
	resumedAt             time.Time // Zero unless the tablets were paused, and serve again with nothing changed.
}

func (l *Lane) newAttempt(batch []*held, optional bool) *attempt {
	now := time.Now()
	l.pauses.mu.Lock()
	limit := l.pauses.Limit(now, optional)
	l.pauses.mu.Unlock()
	for _, h := range batch {
		if h.missed != nil {
			limit = max(limit, h.missed.history.Limit(now, optional))
		}
	}
	return &attempt{lane: l, batch: batch, limit: limit, began: now}
}

// timeStep notes that a step which the limit applies to has ended.
func (a *attempt) timeStep(began time.Time) {
	a.lastStep = time.Since(began)
	a.longestStep = max(a.longestStep, a.lastStep)
}

// rehearse fails if the commit is unlikely to be quick. A catalog write cannot be abandoned once it is sent.
func (a *attempt) rehearse(try func(context.Context) error) error {
	if try == nil {
		try = func(ctx context.Context) error { return a.lane.readCatalog(ctx, a.batch[0].Row().Location) }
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
	ctx, cancel := context.WithTimeout(a.lane.ctx, a.limit)
	defer cancel()
	return step(ctx)
}

// readCatalog makes a call to the server that has a tablet's row, or to etcd. It does not mind if the row has gone.
func (l *Lane) readCatalog(ctx context.Context, at wire.Location) error {
	_, err := l.Catalog.Rows(ctx, at.Table, keys.Single(at.Range.Start), catalog.Skip{Bodies: true})
	if err == nil || errs.KindOf(err).Final() {
		return nil
	}
	return errs.New(errs.Busy, "the catalog is too slow just now to pause the tablet: %w", err)
}

// flushPaused stops the tablets' writes, and returns once their cells are durable in a file and in the log.
// If that was not in time, they have taken writes again since the limit, and the revisions may lack those.
func (a *attempt) flushPaused(out *maintenance.Output, resumed func()) (_ []maintenance.Revision, inTime bool, _ error) {
	defer a.timeStep(time.Now())
	l := a.lane
	l.stopWrites(a.batch)
	reopened := make(chan struct{})
	timer := time.AfterFunc(a.limit, func() {
		defer close(reopened)
		l.openGates(a.batch)
		a.resumedAt = time.Now()
		if resumed != nil {
			resumed()
		}
	})
	revisions, err := l.maintenance.WriteBuffers(out, stored(a.batch))
	if timer.Stop() {
		return revisions, true, err
	}
	<-reopened
	return revisions, false, err
}

func (a *attempt) succeed() {
	for _, h := range a.batch {
		h.missed = nil
	}
	a.lane.pauses.mu.Lock()
	defer a.lane.pauses.mu.Unlock()
	a.lane.pauses.History = pause.Succeeded(a.longestStep, time.Now())
}

// rest lets the tablets serve for a while before their next pause.
func (a *attempt) rest() {
	for _, h := range a.batch {
		if h.missed == nil {
			h.missed = new(missedPauses)
		}
		h.missed.restEnds = a.resumedAt.Add(restAfterPause)
	}
}

// abandon records that a step was too slow.
func (a *attempt) abandon(step string) {
	l, now := a.lane, time.Now()
	a.rest()
	for _, h := range a.batch {
		h.missed.history = h.missed.history.Missed(a.began, now)
	}
	l.pauses.mu.Lock()
	l.pauses.History = l.pauses.Missed(a.began, now)
	l.pauses.mu.Unlock()
	if l.ctx.Err() == nil {
		l.Logger.Info("put off a change of tablets, because a step was slow", "table", a.batch[0].Table, "tablets", len(a.batch),
			"step", step, "took", a.lastStep.Round(time.Millisecond), "limit", a.limit.Round(time.Millisecond))
	}
}

// stopWrites leaves locked tablets serving only reads. No write reaches them after it has returned.
func (l *Lane) stopWrites(batch []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range batch {
		if open := h.gate.Load(); open != nil {
			h.gate.Store(&gate{families: open.families, readOnly: true})
		}
	}
}

// shutGates is for tablets that take no writes, and whose rows are about to be given away or, if endsEra, to begin another era.
func (l *Lane) shutGates(batch []*held, endsEra bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range batch {
		h.gate.Store(nil)
		if !l.Vital { // The rows of the catalog's own tablets take no room on the storage nodes.
			state := &leaving{version: h.Row().Version, since: time.Now()}
			if endsEra {
				state.horizon = new(h.Data.Horizons())
			}
			h.leaving.Store(state)
		}
	}
}

// openGates makes locked tablets serve by their rows, or leave if those say so.
// Had a row been left unsettled, the lane would have ended, and serve nothing.
func (l *Lane) openGates(batch []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var released []*held
	for _, h := range batch {
		h.leaving.Store(nil)
		switch {
		case h.Gone || l.ctx.Err() != nil:
		case h.Row().Owner == l.Owner:
			h.openGate()
		default:
			released = append(released, h)
		}
	}
	if len(released) > 0 {
		l.depart(released)
	}
}
