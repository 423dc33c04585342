package tabletgroup

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
	"github.com/terntables/tern/internal/tabletserver/pacing"
)

const (
	// Small merges are done together, into one file, up to this much input, if that
	// is quick: none of them counts until all are done.
	mergeBytes   = 16 << 20
	mergeTablets = 256
	// pressingDepth is that at which a tablet does not wait for others' merges.
	pressingDepth = compaction.MaxDepth + 2
	// longBacklog is how much merging may be due before it stops taking its time. Tablets
	// that are written alike come due together, and must not all wait until they are deep.
	longBacklog = 10 * time.Second
	// maxEarlyBytes is the same for early merges of small slices. Left to rest while writers are
	// busy, they would all fall to be done later, beside the reads that they were meant to spare.
	maxEarlyBytes = 4 * mergeBytes
	// replanEvery is how often tablets that have not changed are looked at, since
	// cells expire all the same. Those whose merges have failed are then forgiven.
	replanEvery = 10 * time.Second
)

// merging is what the lane knows of a tablet's need for compaction.
type merging struct {
	// planning is held while need is found. A plan for older contents could otherwise replace a newer one.
	planning sync.Mutex
	// turn is held, by sending, by whoever may compact the tablet. An order waits at it and background
	// merges do not, so it passes straight from a merge that ends to an order that waits.
	turn chan struct{}

	failed  atomic.Bool // Its merge has lately, so it comes last and goes alone.
	stale   atomic.Bool // The contents have changed since need was found.
	need    atomic.Pointer[need]
	vacate  atomic.Pointer[[]ids.File] // To be left when there is nothing else to do.
	cramped atomic.Bool                // The disks are full, so leaving those files comes first.
	depth   atomic.Int64               // Of the contents, always up to date.
	budget  atomic.Int64               // The size of a merge that would not take long; zero if unknown.
	input   atomic.Int64               // The size of the merge that is running.

	failing     atomic.Bool  // Its last merge was not committed. Unlike failed, that is never forgiven.
	lastWritten atomic.Int64 // What the lane's merges had written when Lane.mergingAdvances last looked.
}

func (m *merging) running() bool { return len(m.turn) > 0 }

func (m *merging) tryReserve() bool {
	select {
	case m.turn <- struct{}{}:
		return true
	default:
		return false
	}
}

// changed follows every change to the contents.
func (m *merging) changed(c tablet.Contents) {
	m.depth.Store(int64(compaction.Depth(c)))
	m.stale.Store(true)
}

func (m *merging) pick(c tablet.Contents, horizon int64) (compaction.Plan, bool) {
	plan, ok := compaction.PickWithin(c, horizon, cmp.Or(m.budget.Load(), math.MaxInt64))
	if !ok || m.cramped.Load() {
		files := m.toVacate(func(v ids.Volume) bool { return !c.Tiered() || !v.InBucket() })
		if leaving, due := compaction.Vacate(c, files); due {
			return leaving, true
		}
	}
	return plan, ok
}

// toVacate returns the files to be left that are in some volumes.
func (m *merging) toVacate(in func(ids.Volume) bool) []ids.File {
	files := m.vacate.Load()
	if files == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*files), func(f ids.File) bool { return !in(f.Volume) })
}

// Vacate has the tablets copy their slices out of files that are mostly dead.
func (l *Lane) Vacate(sparse []compaction.Sparse) {
	live := map[ids.File]float64{}
	for _, s := range sparse {
		live[s.File] = s.Live
	}
	full := l.Log.OutOfRoom()
	for h := range l.all() {
		if h.replaying {
			continue
		}
		if files := compaction.ToVacate(h.data.Contents(), h.data.Horizon(), full || h.meter.Unwritten() >= idleFlush, live); len(files) > 0 {
			h.merging.vacate.Store(&files)
			h.merging.cramped.Store(full)
			h.merging.stale.Store(true)
			l.compactDue.Raise()
		}
	}
}

type need struct {
	depth int
	score float64 // Zero if there is nothing to do.
	bytes int64   // To be read.
	early bool    // As in compaction.Plan.
}

// overdue reports whether reads are being slowed.
func (n *need) overdue() bool { return n.depth > compaction.MaxDepth }

// currentNeed plans afresh if the contents have changed.
func (h *held) currentNeed() *need {
	h.merging.planning.Lock()
	defer h.merging.planning.Unlock()
	n := h.merging.need.Load()
	if h.merging.stale.Swap(false) || n == nil {
		contents := h.data.Contents()
		n = &need{depth: compaction.Depth(contents)}
		if !h.replaying {
			horizon := h.data.Horizon()
			if _, expired := contents.WithoutExpired(horizon); expired {
				n.score, n.bytes = 1, 1
			} else if plan, ok := h.merging.pick(contents, horizon); ok {
				n.score, n.bytes = plan.Score, max(1, plan.Bytes(contents.Slices))
				n.early = plan.Early
			}
		}
		h.merging.need.Store(n)
	}
	return n
}

func (l *Lane) compactInBackground() {
	var running sync.WaitGroup
	defer running.Wait()
	replan := time.NewTicker(replanEvery)
	defer replan.Stop()
	for {
		select {
		case <-l.compactDue:
		case <-replan.C:
			for h := range l.all() {
				h.merging.stale.Store(true)
				h.merging.failed.Store(false)
			}
		case <-l.ctx.Done():
			return
		}
		for int(l.merges.Load()) < l.Workers {
			batch := l.reserveNeediest(l.merges.Load() == 0 || l.hurried.Load())
			if len(batch) == 0 {
				break
			}
			l.merges.Add(1)
			running.Go(func() {
				err := l.compact(batch, false)
				if l.note("compacting", err); err != nil {
					_ = backoff.Sleep(l.ctx, failurePause)
				}
				l.merges.Add(-1)
				l.compactDue.Raise()
			})
		}
	}
}

// reserveNeediest picks the tablets for one round of compaction. Rounds run side by
// side only if they must: together they would take the cores from requests.
func (l *Lane) reserveNeediest(evenMild bool) (batch []*held) {
	type candidate struct {
		*held
		*need
	}
	var candidates, failed []candidate
	for h := range l.all() {
		switch n := h.currentNeed(); {
		case n.bytes == 0 || h.merging.running() || !evenMild && n.depth < pressingDepth:
		case h.merging.failed.Load():
			failed = append(failed, candidate{h, n})
		default:
			candidates = append(candidates, candidate{h, n})
		}
	}
	if len(candidates) == 0 && evenMild {
		candidates = some(failed, 1)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	var bytes int64
	for _, c := range candidates {
		fits := len(batch) == 0 || bytes+c.bytes <= min(mergeBytes, c.merging.budget.Load()/4) && len(batch) < mergeTablets
		samePlace := len(batch) == 0 || c.tiered() == batch[0].tiered()
		if fits && samePlace && c.merging.tryReserve() {
			c.merging.input.Store(c.bytes)
			batch, bytes = append(batch, c.held), bytes+c.bytes
		}
	}
	return batch
}

// Compact flushes the tablets and merges each one's slices into one, or one for each time window.
func (l *Lane) Compact(ctx context.Context, tablets []wire.Location) (done []int, _ error) {
	flushed, err := l.Flush(ctx, tablets)
	if err != nil {
		return nil, err
	}
	var found []*held
	for _, i := range flushed {
		if h := l.find(&tablets[i]); h != nil {
			found = append(found, h)
		}
	}
	for len(found) > 0 {
		var batch []*held
		for bytes := int64(0); len(found) > 0 && bytes < mergeBytes && len(batch) < mergeTablets; found = found[1:] {
			batch, bytes = append(batch, found[0]), bytes+found[0].row.Load().Bytes
		}
		if err := l.compactWhole(ctx, batch); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(flushed, func(i int) bool { return l.find(&tablets[i]) == nil }), nil
}

// reserveAll waits at each tablet for the merge that is running, and for earlier orders. If it fails, it has reserved none.
func reserveAll(ctx context.Context, batch []*held) error {
	for i, h := range batch {
		if !h.merging.tryReserve() {
			select {
			case h.merging.turn <- struct{}{}:
			case <-ctx.Done():
				unreserve(batch[:i])
				return ctx.Err()
			}
		}
		h.merging.input.Store(h.row.Load().Bytes)
	}
	return nil
}

func unreserve(batch []*held) {
	for _, h := range batch {
		h.merging.stale.Store(true)
		<-h.merging.turn
	}
}

// merged is a compaction that has yet to be committed.
type merged struct {
	table ids.Table
	keys  keys.Range
	tablet.Compacted
}

// compact merges what the reserved tablets need merged, or else all that they
// have. It holds no change lock while it works, so they may flush, split or leave.
func (l *Lane) compact(batch []*held, everything bool) (err error) {
	defer unreserve(batch)
	defer func() {
		for _, h := range batch {
			h.merging.failing.Store(err != nil)
		}
	}()
	out := l.newOutput(storerpc.Routine, batch[0].tiered())
	defer out.release()
	paced := l.pacer.Begin(func() bool { return !everything && l.mergingHasTime(batch) })
	defer paced.End()
	results := make([]merged, len(batch))
	for i, h := range batch {
		done, err := l.compactOne(h, everything, out, paced)
		if h.merging.failed.Store(err != nil); err != nil {
			return err
		}
		results[i] = merged{h.table, h.keys, done}
	}
	if err := out.finish(); err != nil {
		return err
	}
	return l.commitMerged(results)
}

// commitMerged puts the outputs into the tablets that now have the inputs, and drops what has expired.
func (l *Lane) commitMerged(results []merged) error {
	current := lockCurrent(func() (found []*held) {
		for _, m := range results {
			found = append(found, l.tablets(m.table).overlapping(m.keys)...)
		}
		return slices.DeleteFunc(found, func(h *held) bool { return h.replaying })
	})
	defer unlock(current)
	var revisions []revision
	for _, h := range current {
		if r := h.revise(); r.takeMerged(results) {
			revisions, h.dropping.unmerged = append(revisions, r), false
		}
	}
	return l.publish(revisions)
}

func (l *Lane) compactOne(h *held, everything bool, out *output, paced *pacing.Merge) (tablet.Compacted, error) {
	view := h.data.CompactionView()
	if view == nil {
		return tablet.Compacted{}, nil
	}
	defer view.Close()
	contents, horizon := view.Contents(), h.data.Horizon()
	plan, ok := compaction.Plan{Job: compaction.Everything(contents, horizon)}, len(contents.Slices) > 0
	if !everything {
		_, expired := contents.WithoutExpired(horizon)
		plan, ok = h.merging.pick(contents, horizon)
		ok = ok && !expired // What can be dropped unread goes first.
	}
	if !ok {
		return tablet.Compacted{}, nil
	}
	file, err := out.open()
	if err != nil {
		return tablet.Compacted{}, err
	}
	return view.Compact(l.ctx, plan.Job, pacedFile{file, l.ctx, paced})
}

// takeMerged reports whether it has changed anything.
func (r *revision) takeMerged(results []merged) (changed bool) {
	for _, m := range results {
		if len(m.Inputs) > 0 && m.table == r.table && m.keys.Overlaps(r.keys) {
			if contents, ok := r.next.Contents.WithCompacted(r.keys, m.Compacted); ok {
				r.next.Contents, changed = contents, true
			}
		}
	}
	if contents, ok := r.next.Contents.WithoutExpired(r.data.Horizon()); ok {
		r.next.Contents, changed = contents, true
	}
	return changed
}

// mergingHasTime reports whether nothing waits for merging, and no other round runs.
func (l *Lane) mergingHasTime(batch []*held) bool {
	pressing := slices.ContainsFunc(batch, func(h *held) bool { return h.merging.depth.Load() >= pressingDepth })
	return !pressing && l.merges.Load() == 1 && !l.hurried.Load()
}

// backlog judges how far merging is behind, tells the tablets how large a merge
// they can afford, and counts them.
func (l *Lane) backlog(elapsed time.Duration) (backlog backpressure.Backlog, tablets int) {
	var due, early int64
	var incoming float64
	budget := l.pacer.Budget()
	for h := range l.all() {
		if h.merging.budget.Swap(budget) != budget && h.currentNeed().overdue() {
			h.merging.stale.Store(true)
		}
		if h.merging.running() {
			due += h.merging.input.Load()
		} else if n := h.currentNeed(); n.overdue() {
			due += n.bytes
		} else if n.early {
			early += n.bytes
		}
		incoming += h.meter.Rates().BytesPerS * h.lastFlush.shrinkage()
		tablets++
	}
	backlog = l.pacer.Backlog(elapsed, due, incoming)
	hurried := backlog.Now > longBacklog || l.totals.Load().throttled > 0 || early > maxEarlyBytes
	l.hurried.Store(hurried)
	if hurried {
		l.compactDue.Raise()
	}
	return backlog, tablets
}
