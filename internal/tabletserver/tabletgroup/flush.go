package tabletgroup

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
)

const (
	// One flush takes tablets until it has this much, or this many. They share a
	// file and a catalog write, which is what makes small tablets affordable.
	flushBytes   = 32 << 20
	flushTablets = 512
	// flushTurn is well within the minute that a master waits for progress.
	flushTurn = 15 * time.Second
	// idleFlush is how long a tablet goes unwritten before it is flushed, so that
	// compaction learns of its deletes.
	idleFlush = time.Minute
	// bufferShrinks is about how much smaller cells are in a file.
	bufferShrinks = 4
	// flushCheck is how often the reasons to flush other than memory are looked at.
	flushCheck = 200 * time.Millisecond
	// failurePause keeps background work that fails from spinning.
	failurePause = 250 * time.Millisecond
)

// buffered returns the bytes of the tablet's unflushed cells, before compression.
func (h *held) buffered() int64 {
	size, _ := h.data.Buffered()
	return size.Written
}

func buffered(batch []*held) (total int64) {
	for _, h := range batch {
		total += h.buffered()
	}
	return total
}

// flushSize measures a batch of tablets against what one flush should take.
type flushSize struct {
	bytes   int64
	tablets int
}

func (s *flushSize) add(h *held) { s.bytes, s.tablets = s.bytes+h.buffered(), s.tablets+1 }
func (s *flushSize) full() bool  { return s.bytes >= flushBytes || s.tablets >= flushTablets }

// flush writes the buffers of locked tablets to one file, and commits that to
// their rows. If it fails, the buffers stay for the next flush.
func (l *Lane) flush(batch []*held) error {
	out := l.newOutput(storerpc.Urgent, l.hasTiered())
	defer out.release()
	revisions, err := l.writeBuffers(out, batch)
	if err != nil {
		return err
	}
	return l.publishFlush(revisions)
}

// writeBuffers is the first half of a flush, after which the file is durable, and so are its records in the log.
func (l *Lane) writeBuffers(out *output, batch []*held) (revisions []revision, _ error) {
	// Each flush that fails leaves reads one more frozen buffer to merge.
	if err := l.Creator.Refusal(); err != nil && !l.Vital && buffered(batch) > 0 && !l.hasTiered() {
		return nil, err
	}
	l.flushes.Add(1)
	defer l.flushes.Add(-1)
	var newest ids.Position
	var bytes int64
	for _, h := range batch {
		if h.gone {
			continue
		}
		frozen := h.data.Freeze()
		r := h.revise() // After freezing, so that its clock covers what is frozen.
		if r.flushed = frozen; frozen != nil {
			newest, bytes = max(newest, frozen.Last()), bytes+r.buffered()
			if err := l.letLogGoFirst(bytes, newest); err != nil {
				return nil, err
			}
			if err := l.writeFrozen(&r, out); err != nil {
				return nil, err
			}
		}
		revisions = append(revisions, r)
	}
	if err := out.finish(); err != nil {
		return nil, err
	}
	// A file may hold only what the log does, or readers would see it too soon.
	return revisions, l.Log.Wait(l.ctx, newest)
}

// letLogGoFirst waits until the log has buffers that are together large for the room that is left. Their file could
// otherwise take the room that the rest of their records need, and the flush waits for those. Full nodes tell of no room at all.
func (l *Lane) letLogGoFirst(bytes int64, newest ids.Position) error {
	if room := l.Log.MaxWrite(); room > 0 && bytes > room/8 || l.Log.OutOfRoom() {
		return l.Log.Wait(l.ctx, newest)
	}
	return nil
}

// publishFlush is the second half.
func (l *Lane) publishFlush(revisions []revision) error {
	l.flushes.Add(1)
	defer l.flushes.Add(-1)
	return l.publish(slices.DeleteFunc(revisions, func(r revision) bool { return r.flushed == nil }))
}

func (l *Lane) writeFrozen(r *revision, out *output) error {
	file, err := out.open()
	if err != nil {
		return err
	}
	slice, wrote, err := r.flushed.Write(l.ctx, file)
	if err != nil {
		return err
	}
	if slice.Deletes > 0 {
		l.hurryLogExpiry(r.next.Contents)
	}
	if wrote {
		r.next.Contents = r.next.Contents.WithFlushed(slice)
	}
	r.next.Replay.After = max(r.next.Replay.After, r.flushed.Last())
	r.lastFlush.buffered.Store(r.buffered())
	r.lastFlush.written.Store(slice.Bytes)
	return nil
}

// lastFlush is the bytes that a tablet had in its buffers then, and what they became.
type lastFlush struct{ buffered, written atomic.Int64 }

// shrinkage is about how much file a byte of buffer makes.
func (f *lastFlush) shrinkage() float64 {
	if written := f.written.Load(); written > 0 {
		return float64(written) / float64(max(f.buffered.Load(), written))
	}
	return 1.0 / bufferShrinks
}

func (l *Lane) flushInBackground() {
	var running sync.WaitGroup
	defer running.Wait()
	finished := make(chan memtable.Size, l.Workers)
	var workers int
	var leaving memtable.Size // What the running flushes will free.
	shortOfMemory := func() bool { return l.admission.NeedsFlush(l.Env.Memtables.Size().Minus(leaving)) }
	check := time.NewTicker(flushCheck)
	defer check.Stop()
	for {
		select {
		case <-l.admission.FlushDue():
			if !shortOfMemory() {
				continue
			}
		case <-check.C:
			check.Reset(l.roundEvery(flushCheck))
		case size := <-finished:
			workers, leaving = workers-1, leaving.Minus(size)
		case <-l.ctx.Done():
			return
		}
		for workers < l.Workers {
			batch := l.lockDueForFlush(shortOfMemory(), workers == 0)
			if len(batch) == 0 {
				break
			}
			var size memtable.Size
			for _, h := range batch {
				part, _ := h.data.Buffered()
				size = size.Plus(part)
			}
			workers, leaving = workers+1, leaving.Plus(size)
			running.Go(func() {
				err := l.flush(batch)
				unlock(batch)
				if l.note("flushing", err); err != nil {
					_ = backoff.Sleep(l.ctx, failurePause)
				}
				finished <- size
			})
		}
	}
}

// flushCandidate is a tablet that has unflushed cells.
type flushCandidate struct {
	*held
	charge, written int64
	oldest          ids.Position
}

// lockDueForFlush picks the tablets for one flush: those that hold back the
// oldest part of a log that is too long; if memory is short the fullest, whose
// files will be the largest; and any whose flush would otherwise grow too long, since a
// split or a move has to wait for it. Those that have gone idle, or that keep expired records in the log, can wait
// until no other flush runs, which leaves the cores to requests.
func (l *Lane) lockDueForFlush(shortOfMemory, alone bool) (batch []*held) {
	var candidates []flushCandidate
	for h := range l.all() {
		if size, oldest := h.data.Buffered(); oldest != 0 && !l.tooDeepToFlush(h) {
			candidates = append(candidates, flushCandidate{h, l.admission.Charge(size), size.Written, oldest})
		}
	}
	var size flushSize
	take := func(due func(flushCandidate) bool) {
		for _, c := range candidates {
			if !size.full() && due(c) && c.tryLock() {
				size.add(c.held)
				batch = append(batch, c.held)
			}
		}
	}
	if limit, length := l.logLimit(), l.Log.WeightAfter(l.flushedThrough()); length > limit*2/3 {
		slices.SortFunc(candidates, func(a, b flushCandidate) int { return cmp.Compare(a.oldest, b.oldest) })
		recent := sort.Search(len(candidates), func(i int) bool { return l.Log.WeightAfter(candidates[i].oldest-1) <= limit*2/3 })
		if length > limit || alone && length > earlyLogLimit(limit, candidates, recent) {
			take(func(c flushCandidate) bool { return recent > 0 && c.oldest <= candidates[recent-1].oldest })
		}
	}
	if shortOfMemory {
		slices.SortFunc(candidates, func(a, b flushCandidate) int { return cmp.Compare(b.charge, a.charge) })
		take(func(c flushCandidate) bool {
			// Flushing a nearly empty buffer frees nothing, and costs its tablet a slice.
			return size.bytes < l.BufferBytes/8 && (len(batch) == 0 || c.charge >= candidates[0].charge/4)
		})
	}
	take(func(c flushCandidate) bool { return c.written > l.admission.FlushAbove() })
	if alone {
		// Thousands that go idle one by one would otherwise get a file each.
		idle := idleFlush
		if slices.ContainsFunc(candidates, func(c flushCandidate) bool { return c.meter.Unwritten() >= idleFlush }) {
			idle = idleFlush * 3 / 4
		}
		overdue := l.Log.Overdue()
		take(func(c flushCandidate) bool { return c.meter.Unwritten() >= idle || c.oldest <= overdue })
	}
	slices.SortFunc(batch, compareHeld)
	return batch
}

// earlyLogLimit returns the length of the log at which to flush the oldest of some candidates, of
// which the first so many have cells in the oldest third of a log that is at its limit.
//
// Tablets that are written alike would all reach the limit together, and their flushes would
// hold up the log on the same disks. So the more of the cells those old tablets have, the earlier
// the first is flushed. That spreads them over the last third, and they stay out of step.
func earlyLogLimit(limit int64, candidates []flushCandidate, old int) int64 {
	var ofOld, ofAll int64
	for i, c := range candidates {
		ofAll += c.written
		if i < old {
			ofOld = ofAll
		}
	}
	return limit - int64(float64(limit/3)*float64(ofOld)/float64(max(ofAll, 1)))
}

// logLimit is short on full storage nodes: flushing the log frees room.
func (l *Lane) logLimit() int64 {
	if l.Log.OutOfRoom() {
		return min(l.LogBytes, wal.ShortBytes)
	}
	return l.LogBytes
}

// flushedThrough returns the last position of the log that no tablet needs.
func (l *Lane) flushedThrough() ids.Position {
	// Every record up to here has been applied, to a tablet of this layout.
	l.mu.Lock()
	through, current := l.Log.Last(), l.layout.Load()
	l.mu.Unlock()
	for _, r := range *current {
		for _, h := range r.tablets {
			if _, oldest := h.data.Buffered(); oldest != 0 {
				through = min(through, oldest-1)
			}
		}
	}
	// A tablet that has split since has passed its buffers on.
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.layout.Load() == current {
		l.flushed = max(l.flushed, through)
	}
	return l.flushed
}

func (l *Lane) trimInBackground() {
	var last renewal
	for expiry := new(logExpiry); backoff.Sleep(l.ctx, time.Second) == nil; {
		expiry.review(l)
		l.rowsDue.Raise() // Some may have been left out for want of room.
		l.note("trimming the log", l.trim(&last))
	}
}
