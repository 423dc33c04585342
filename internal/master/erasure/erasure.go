// Package erasure gets the bytes of dropped rows off the disks within a week, and at once after a compaction on request.
// It also tells what is known of a table's drops.
//
// An erasure keeps nothing in etcd until it has ended. The next leader begins it again, and finds less to do.
package erasure

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/droplog"
	"github.com/terntables/tern/internal/master/filegc"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/offsitemgr"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/master/tables"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/replication"
)

const (
	// promised is how soon after a drop its bytes are gone.
	promised = 7 * 24 * time.Hour
	// dueAfter leaves two days of that for the work. All drops until then share it, so a tablet that has some every day is rewritten 73 times a year.
	dueAfter = 5 * 24 * time.Hour
	// lookEvery is how often the record is looked at.
	lookEvery = time.Minute
	// maxTables is how many tables are erased at once for their drops' age, since each asks every server.
	maxTables = 256
)

// Config has the parts that an Eraser works through.
type Config struct {
	Drops       *droplog.Log
	Servers     *servermgr.Manager
	Tables      *tables.Manager
	Collector   *filegc.Collector
	Replication *replication.Manager
	Offsite     *offsitemgr.Manager
}

// Eraser is safe for concurrent use.
type Eraser struct {
	*lead.Term
	Config

	mu      sync.Mutex // Guards running, and the fields of its runs that say so.
	running map[runKey]*run
}

// A table has a run for persons, and one for the age of its drops. The former may have left an earlier one going.
type runKey struct {
	table     ids.Table
	requested bool
}

type run struct {
	runKey
	tables.Compaction // Only its Rows, unless it was requested.
	drops             []droplog.Unerased
	began             int64
	cancel            context.CancelFunc
	ended             <-chan struct{}
	after             <-chan struct{} // The end of the run that it has left going, or nil. It does not end before that.

	files, logs error // Under mu: what it waits for.
}

// Start erases for the rest of the term.
func Start(term *lead.Term, config Config) *Eraser {
	e := &Eraser{Term: term, Config: config, running: map[runKey]*run{}}
	e.Go(func() {
		for look := time.NewTimer(0); ; {
			select {
			case c := <-e.Tables.Compacted():
				e.Note("erasing what was compacted away", e.beginRequested(c))
			case <-look.C:
				e.Note("erasing dropped rows", cmp.Or(e.Drops.Tidy(e.Ctx), e.beginDue()))
				look.Reset(lookEvery)
			case <-e.Ctx.Done():
				return
			}
		}
	})
	return e
}

func (e *Eraser) now() int64 { return e.Time.Now().UnixMicro() }

// goesOn reports whether the run that r has left going still does.
func (r *run) goesOn() bool {
	select {
	case <-r.after:
		return false
	default:
		return r.after != nil
	}
}

// beginRequested begins at once. To wait for an earlier run would let one storage node that is down keep the bytes on all.
// It leaves the oldest going, or frequent requests would let none end, and takes in the work of any other.
func (e *Eraser) beginRequested(c tables.Compaction) error {
	unerased, err := e.Drops.Unerased(e.Ctx)
	if err != nil {
		return err
	}
	r := &run{runKey: runKey{c.Table.ID, true}, Compaction: c}
	if earlier := e.find(r.runKey); earlier != nil && earlier.goesOn() {
		r.Compaction, r.after = earlier.With(c), earlier.after
	} else if earlier != nil {
		r.after = earlier.ended
	}
	left := keys.Set{{}}.Without(r.Rows...)
	r.drops = slices.DeleteFunc(unerased[r.table], func(d droplog.Unerased) bool {
		rows, err := d.Rows.Unpack()
		return err != nil || slices.ContainsFunc(rows, left.Overlaps)
	})
	e.begin(r)
	return nil
}

// beginDue begins a run for each table with a drop that is old enough, and that no run has begun on.
func (e *Eraser) beginDue() error {
	unerased, err := e.Drops.Unerased(e.Ctx)
	now := e.now()
	for table, drops := range unerased {
		r := &run{runKey: runKey{table: table}, drops: drops}
		earlier := e.find(r.runKey)
		// A drop that is no part of the earlier run ended after that began, or just before.
		if earlier != nil && droplog.Age(earlier.began, now) < dueAfter || earlier == nil && e.count() >= maxTables ||
			!slices.ContainsFunc(drops, func(d droplog.Unerased) bool { return droplog.Age(d.Began, now) >= dueAfter }) {
			continue
		}
		for _, d := range drops {
			rows, err := d.Rows.Unpack()
			if err != nil {
				rows = keys.Set{{}}
			}
			r.Rows = append(r.Rows, rows...)
		}
		r.Rows = keys.NewSet(r.Rows...)
		e.begin(r)
	}
	return err
}

func (e *Eraser) find(key runKey) *run {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.running[key]
}

func (e *Eraser) count() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.running)
}

// begin puts a run in the place of any earlier one, which it ends unless it is to come after that.
func (e *Eraser) begin(r *run) {
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(e.Ctx)
	r.began, r.ended = e.now(), ctx.Done()
	e.mu.Lock()
	defer e.mu.Unlock()
	if earlier := e.running[r.runKey]; earlier != nil && earlier.ended != r.after {
		earlier.cancel()
	}
	e.running[r.runKey] = r
	e.Go(func() {
		defer r.cancel()
		_ = e.erase(ctx, r) // It fails only once it has been replaced, or the term has ended.
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.running[r.runKey] == r {
			delete(e.running, r.runKey)
		}
	})
}

// into returns a function that sets a field of a run.
func (e *Eraser) into(field *error) func(error) {
	return func(why error) {
		e.mu.Lock()
		defer e.mu.Unlock()
		*field = why
	}
}

func (e *Eraser) erase(ctx context.Context, r *run) error {
	var both errgroup.Group
	both.Go(func() error { return e.Collector.Purge(ctx, r.table, r.Rows, e.into(&r.files)) })
	both.Go(func() error { return e.outlastLogs(ctx, r.requested, e.into(&r.logs)) })
	if err := both.Wait(); err != nil {
		return err
	}
	err := lead.Persist(ctx, e.into(&r.files), func() error {
		_, err := servermgr.AskAll(ctx, e.Servers, control.Uncache, rpc.None{})
		return err
	})
	if err != nil {
		return err
	}
	if e.Drops.Erased(r.drops, r.began); len(r.drops) > 0 {
		e.Log.Info("erased dropped rows", "event", "admin", "table", r.drops[0].Name, "drops", len(r.drops))
		e.Note("erasing dropped rows", e.Drops.Tidy(ctx))
	}
	if r.after != nil { // Its records stand for that run's too.
		select {
		case <-r.after:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	steps := []func() error{}
	for _, record := range r.Records {
		steps = append(steps, func() error { return e.AsLeader.EndErasure(ctx, record) })
	}
	if !r.requested { // The catalog's old rows have the first and last keys of the slices that have now been rewritten.
		steps = append(steps,
			func() error { return e.Tables.CompactCatalog(ctx, r.table) },
			func() error { return e.Collector.Purge(ctx, r.table, nil, e.into(&r.files)) })
	}
	return backoff.Steps(ctx, steps...)
}

// AddTo asks for a person if a promise has been broken. It names no row, since a monitor's token may read it.
func (e *Eraser) AddTo(status *wire.Status) {
	now := e.now()
	e.mu.Lock()
	defer e.mu.Unlock()
	var notes []string
	for _, r := range e.running {
		late := slices.ContainsFunc(r.drops, func(d droplog.Unerased) bool { return droplog.Age(d.Began, now) > promised })
		// After an outage, it has not had its time yet.
		if why := cmp.Or(r.logs, r.files); late && !r.requested && why != nil && droplog.Age(r.began, now) > time.Hour {
			notes = append(notes, fmt.Sprintf("rows that were dropped from table %s over a week ago have not been erased: %v", r.drops[0].Name, why))
		}
	}
	slices.Sort(notes)
	status.Need(notes[:min(len(notes), 10)]...)
}

// waitsFor says what holds up the runs of a table, if it has any.
func (e *Eraser) waitsFor(table ids.Table) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, requested := range []bool{true, false} {
		if r := e.running[runKey{table, requested}]; r != nil && cmp.Or(r.logs, r.files) != nil {
			return cmp.Or(r.logs, r.files).Error()
		}
	}
	return ""
}
