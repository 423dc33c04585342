package maintenance

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
	"github.com/terntables/tern/internal/tabletserver/split"
)

// Tablet is the stored state of one tablet, and what maintenance remembers of it. Call Init before any other use.
//
// Whatever changes its row takes the change lock, commits a Revision to the catalog, and then installs that.
type Tablet struct {
	Table ids.Table
	Keys  keys.Range
	// Replaying says that a dead server's log is still being turned into slices.
	// Such a tablet has nothing in its memtables, and is replaced before it serves.
	Replaying bool

	changing               chan struct{} // The change lock: held by sending. It guards the next two fields.
	Gone                   bool          // It is out of its group.
	DroppedSinceCompaction bool          // Some of its rows have been dropped, and no compaction has been committed since.

	packing      atomic.Bool // PackSoon has been called, and has not finished.
	merging      compactionState
	lastFlush    lastFlush
	misplaced    atomic.Int64 // The bytes that are due to move to or from the bucket.
	unfetched    atomic.Int64 // The bytes that are in an off-site copy.
	tieringFails atomic.Bool  // Its latest step to or from the bucket has failed.

	// Every write touches the end of Meter and all that follows, so nothing else belongs there.
	Meter split.Meter
	// Clock chooses the timestamps of its cells, under the group's commit lock.
	Clock    clock.Sequence
	depth    atomic.Int64 // Of the contents, always up to date.
	throttle atomic.Pointer[backpressure.Throttle]
	row      atomic.Pointer[catalog.Row]
	Data     *tablet.Tablet
}

// Init takes a committed row, and the data that it describes.
func (t *Tablet) Init(row *catalog.Row, data *tablet.Tablet) {
	t.Table, t.Keys, t.Data = row.Table, row.Range, data
	t.changing = make(chan struct{}, 1)
	t.row.Store(row)
	t.Clock.Resume(row.Clock)
	t.merging.turn = make(chan struct{}, 1)
	t.contentsChanged(row.Contents)
}

// Inherit starts the ith of the n children of a split from what is known of its parent.
func (t *Tablet) Inherit(parent *Tablet, i, n int) {
	t.Meter.Inherit(&parent.Meter, i, n)
	t.lastFlush.buffered.Store(parent.lastFlush.buffered.Load() / int64(n))
	t.merging.budget.Store(parent.merging.budget.Load())
	if throttle := parent.throttle.Load(); throttle != nil {
		t.throttle.Store(throttle.Share(n))
	}
}

// Row returns the tablet's row as last committed. The caller must not modify it.
func (t *Tablet) Row() *catalog.Row { return t.row.Load() }

// CompactionFailedLately reports whether one has failed in about the last replanEvery.
func (t *Tablet) CompactionFailedLately() bool { return t.merging.failed.Load() }

// RewritesFail reports whether the latest compaction has failed, or the latest step to or from the bucket.
func (t *Tablet) RewritesFail() bool { return t.merging.failing.Load() || t.tieringFails.Load() }

// CompactionPresses reports whether the tablet has too many files to afford the flushes of a move.
func (t *Tablet) CompactionPresses() bool { return t.currentNeed().depth > pressingDepth }

// Condition tells how the tablet is doing.
func (t *Tablet) Condition() *wire.Condition {
	need := t.currentNeed()
	size, _ := t.Data.Buffered()
	return &wire.Condition{
		Load: t.Meter.Load(), BufferBytes: size.Memory, Depth: int(t.depth.Load()), DebtBytes: need.bytes,
		Merging: t.merging.running(), Throttled: t.throttle.Load() != nil,
	}
}

// Revision is the next state of a tablet.
type Revision struct {
	*Tablet
	Next    catalog.Row
	flushed *tablet.Frozen // The memtables that Next has in a file, if any.
}

// Revise begins a revision of a locked tablet.
func (t *Tablet) Revise() Revision {
	r := Revision{Tablet: t, Next: *t.Row()}
	r.Next.Clock = t.Clock.Last()
	return r
}

// Install shows a revision that the catalog has committed.
func (r *Revision) Install() {
	// The row is a copy: a pointer into r would keep the flushed memtables alive.
	r.row.Store(new(r.Next))
	r.Data.Install(r.Next.Contents, r.flushed)
	r.contentsChanged(r.Next.Contents)
}

// Compare gives the order in which tablets are locked.
func Compare(a, b *Tablet) int {
	return cmp.Or(cmp.Compare(a.Table, b.Table), bytes.Compare(a.Keys.Start, b.Keys.Start))
}

// Lock takes the change lock, unless the tablet has gone.
func (t *Tablet) Lock() bool { return t.LockUnless(nil) }

// LockUnless is Lock, but leaves the queue and fails if abandoned is closed.
func (t *Tablet) LockUnless(abandoned <-chan struct{}) bool {
	select {
	case t.changing <- struct{}{}:
		return t.keepLock()
	case <-abandoned:
		return false
	}
}

// tryLock is Lock, but fails instead of waiting.
func (t *Tablet) tryLock() bool {
	select {
	case t.changing <- struct{}{}:
		return t.keepLock()
	default:
		return false
	}
}

func (t *Tablet) keepLock() bool {
	if t.Gone {
		t.Unlock()
		return false
	}
	return true
}

// Unlock releases the change lock.
func (t *Tablet) Unlock() { <-t.changing }

// Lock locks tablets that are in the order of Compare, and returns those that have not gone.
func Lock(batch []*Tablet) (locked []*Tablet) {
	for _, t := range batch {
		if t.Lock() {
			locked = append(locked, t)
		}
	}
	return locked
}

// Unlock releases the change lock of each tablet.
func Unlock(batch []*Tablet) {
	for _, t := range batch {
		t.Unlock()
	}
}

// LockCurrent locks the tablets that find returns, looking again if some are
// replaced meanwhile.
func LockCurrent(find func() []*Tablet) []*Tablet {
	for {
		found := find()
		slices.SortFunc(found, Compare)
		found = slices.Compact(found)
		locked := Lock(found)
		if len(locked) == len(found) {
			return locked
		}
		Unlock(locked)
	}
}
