package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client/changes"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// windowBytes bounds a window's changes. One is read while another is applied, and each takes about twice this.
	windowBytes = 256 << 20
	// goalEvery is how often the source's offsets and settings are fetched. Each time costs a round of its stream.
	goalEvery = 5 * time.Second
	// writesAtOnce keep the target's servers busy while each call waits for a sync.
	writesAtOnce = 16
)

// window is the effect of the batches since the last window.
type window struct {
	effect
	through stream.Stamp
	view    *wire.StreamView // By which it was read.
}

// follow applies windows until the turn fails.
func (t *turn) follow(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer end(nil)
	p := pursuit{turn: t, fetched: make(chan *goal, 1)}
	p.fetch = func() {
		asking.Go(func() {
			if g, err := t.newGoal(ctx); err != nil {
				end(err)
			} else {
				p.fetched <- g
			}
		})
	}
	for {
		if err := p.pass(ctx); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
	}
}

// pursuit is a turn that goes after one goal at a time.
type pursuit struct {
	*turn
	goal     *goal // Nil if the last has been reached.
	fetch    func()
	fetching bool
	fetched  chan *goal
	asked    time.Time
	rescue   *rescue // Nil unless old cells have been read, and wait for the next goal.
}

// pass applies windows, for as long as the same versions of the source are to be applied.
func (p *pursuit) pass(ctx context.Context) (failure error) {
	ctx, stop := context.WithCancel(ctx)
	windows := make(chan *window)
	defer func() {
		stop()
		for range windows { // Until its reader has ended.
		}
	}()
	var readErr error
	r := reader{turn: p.turn, after: p.at.After, span: 4 * stream.BatchSpan, versions: versions{p.at.From, p.at.Known, p.replica.Families}}
	go func(begun stream.Stamp) {
		defer close(windows)
		readErr = r.run(ctx, begun, windows)
	}(p.at.Through)

	for known := p.at.Known; failure == nil && p.at.Known == known; {
		select {
		case w, more := <-windows:
			if !more {
				return readErr
			}
			if p.goal == nil && !p.fetching && (w.view.Version != p.at.Settled || time.Since(p.asked) >= goalEvery) {
				p.fetching, p.asked = true, time.Now()
				p.fetch()
			}
			p.rescue.follow(&w.effect)
			if failure = p.apply(ctx, w); failure == nil {
				failure = p.record(ctx)
			}
		case p.goal = <-p.fetched:
			if p.fetching = false; p.isReached() {
				failure = p.record(ctx)
			}
		}
	}
	return failure
}

// isReached reports whether the known versions have no change left that the goal needs.
func (p *pursuit) isReached() bool {
	g := p.goal
	if g == nil || p.at.Through != 0 {
		return false
	}
	passed := func(m stream.Milestone) bool { return m.Version > p.at.Known && p.at.After >= m.Through }
	return p.at.After >= g.Now || g.table.Version > p.at.Known && slices.ContainsFunc(g.Milestones, passed)
}

// apply makes a window's drops, and then its writes. Each step is stored before it begins, so only that step is ever repeated.
func (t *turn) apply(ctx context.Context, w *window) error {
	at := &t.at
	if w.later && at.Rewind == 0 {
		at.Rewind = at.After
	}
	if at.Through == 0 && len(w.dropped)+len(w.writes) > 0 {
		r := t.replica
		at.Through, r.Gaps.Torn = w.through, w.torn
		if err := t.advance(ctx, r, nil); err != nil {
			return err
		}
	}
	if len(w.dropped) > 0 && !at.Dropped {
		err := t.target.DropRows(ctx, t.Table, w.dropped...)
		if at.Dropped = true; err == nil && len(w.writes) > 0 {
			err = t.advance(ctx, t.replica, nil)
		}
		if err != nil {
			return err
		}
	}
	err := parallel.Try(ctx, writesAtOnce, w.writes, t.write)
	switch {
	case at.Rewind != 0 || w.view.Version > at.Known || t.replica.Gaps.Expired:
	case w.through == w.view.Watermark:
		at.Whole, at.AsOf = w.through, w.view.AsOf
	default: // Nobody knows any more how far ahead of the time these stamps were.
		at.Whole = w.through
	}
	at.After, at.Through, at.Dropped, t.applied = w.through, 0, false, t.applied || err == nil
	return err
}

// write repeats a batch until all of it has been acknowledged.
func (t *turn) write(ctx context.Context, b *batch) error {
	return backoff.Insist(ctx, func() (failure error) {
		for _, err := range t.target.Table(t.Table).WritePatiently(ctx, &b.cells, b.entries) {
			if errs.KindOf(err).Final() {
				return err
			} else if err != nil {
				failure = err
			}
		}
		return failure
	})
}

// record stores the progress between two windows, with all that follows from it.
func (p *pursuit) record(ctx context.Context) error {
	at, r, g := &p.at, p.replica, p.goal
	var offsets *schema.Offsets
	r.Gaps.Torn, r.Gaps.Expired = false, r.Gaps.Expired || g != nil && g.lengthens(at.Known, r.Families)
	switch {
	case r.Seeding && at.After >= at.Scanned:
		if err := p.copyDrops(ctx); err != nil {
			return err
		}
		r.Seeding = false
		if err := p.advance(ctx, r, nil); err != nil {
			return err
		}
		p.Log.Info("the first copy is complete, and the table can be read", "table", p.Table)
		return nil
	case r.Seeding || !p.isReached():
	case g.table.Version > at.Known:
		// No change of the known versions is left. Those that were passed over come next, under the families that they had at the source.
		later, whole := g.since(at.Known)
		if !whole {
			return giveUp("the families of the source's table %s have been changed too often since this site last heard of them: %s", p.Table, seedAgain)
		}
		if at.From, at.Known = at.Known+1, g.table.Version; len(later) > 0 && later[0].Version == at.From {
			at.Outlived = slices.Concat(at.Outlived, outlived(r.Families, later[0].Families))
			r.Families, later, p.rescue = later[0].Families, later[1:], nil
		}
		if len(later) > 0 {
			at.Known = later[0].Version - 1
		}
		at.After, at.Rewind = at.Complete(), 0
		r.Settings = g.table.Settings() // From now on the replica may be called complete beyond their change.
	case !r.Families.Equal(g.table.Families):
		return giveUp("the source's table %s has changed its families in a way that it has no record of: %s", p.Table, seedAgain)
	default:
		if err := p.mend(ctx); err != nil {
			return err
		}
		if p.goal = nil; len(at.Outlived) == 0 {
			at.Settled, at.SettledAfter, r.Settings, offsets, r.Gaps.Expired = g.table.Version, g.number, g.table.Settings(), &g.offsets, false
			if at.Rewind == 0 && g.Version <= at.Known && at.After >= g.Watermark { // A planned failover may not wait for the next window.
				at.AsOf = max(at.AsOf, g.AsOf)
			}
		}
	}
	return p.advance(ctx, r, offsets)
}

// reader works out the next window while the last is being applied.
type reader struct {
	*turn    // Only what never changes is used.
	after    stream.Stamp
	span     stream.Stamp // Of the next window, at most.
	versions versions
}

// run first reads the window that has been begun, unless that ends at zero.
func (r *reader) run(ctx context.Context, begun stream.Stamp, out chan<- *window) error {
	for {
		view, err := watch(ctx, r.Source, r.source, &wire.WatchStreamRequest{Name: r.Table, After: max(r.after, begun-1)})
		if err == nil {
			err = inReach(r.Table, view, r.after)
		}
		for err == nil && max(r.after+1, begun) <= view.Watermark {
			var w *window
			if w, err = r.read(ctx, view, begun); err == nil {
				select {
				case out <- w:
					r.after, begun = w.through, 0
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
		}
		if err != nil {
			return err
		}
	}
}

// read returns the next window. That is shorter than planned if it would take too much memory, or have too much for one row.
func (r *reader) read(ctx context.Context, view *wire.StreamView, begun stream.Stamp) (*window, error) {
	g := view.Layout.GenerationOf(r.after + 1)
	through := r.after + min(r.span, view.Watermark-r.after)
	if i := slices.IndexFunc(view.Layout.Generations, func(other stream.Generation) bool { return other.From > g.From }); i >= 0 {
		through = min(through, view.Layout.Generations[i].From-1)
	}
	for through = cmp.Or(begun, through); ; {
		span, limit := through-r.after, r.WindowBytes
		fixed := begun != 0 || span == 1
		if fixed {
			limit = math.MaxInt64
		}
		partitions, size, err := changes.ReadWindow(ctx, r.Source, g, r.after, through, limit)
		if size > r.WindowBytes/2 {
			r.span = max(span/2, stream.BatchSpan)
		} else if size < r.WindowBytes/8 && span == r.span {
			r.span *= 2
		}
		if err == nil {
			if w := r.windowOf(partitions); fixed || !w.large {
				w.through, w.view = through, view
				return w, nil
			}
		} else if !errors.Is(err, changes.ErrTooLarge) {
			return nil, atSource(err)
		}
		seen := changes.Batches(partitions) // If they are just the last, the next window is empty, and the one after has that alone.
		through = min(seen[(len(seen)-1)/2], through-1)
	}
}

func (r *reader) windowOf(partitions []changes.Partition) *window {
	w := new(window)
	for _, e := range parallel.Map(runtime.GOMAXPROCS(0), partitions, func(p changes.Partition) effect { return effectOf(p.Changes(), r.versions) }) {
		w.dropped, w.writes = append(w.dropped, e.dropped...), append(w.writes, e.writes...)
		w.later, w.large, w.torn = w.later || e.later, w.large || e.large, w.torn || e.torn
	}
	w.dropped = keys.NewSet(w.dropped...)
	return w
}
