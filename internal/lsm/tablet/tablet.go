// Package tablet holds one key range of a table. It knows nothing of logs, the
// catalog or the network: the server tells it what was written and committed.
//
// A tablet is a stack of layers: slices of files, oldest first, then frozen
// memtables, then the active memtable. A layer's deletes apply to older layers only,
// so no cell needs a sequence number. Two layers change places only if that can make no
// difference: see Job.Blockers.
//
// # Why answers do not depend on compaction
//
// The model is a map that applies every expiry rule at once after every change.
// A tablet instead keeps expired cells around, and a read ranks the undeleted
// versions of a column and hides those that the rule calls expired. The two
// agree as long as nothing makes an expired cell look alive again. Only three
// things could:
//
//   - A delete of newer versions, which lowers its rank. View.Prepare puts an
//     explicit delete of the expired versions in front of such a delete.
//   - A horizon that goes back. Within a rule version a tablet's does not: see Contents.Reach.
//   - A change of rule or family. That ends a RuleVersion, and the slices of an old rule version
//     are read through its rules, as they last stood, before the present ones.
//
// Compaction is then free to drop any cell that was ever hidden, or to keep it.
package tablet

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// Tablet is safe for concurrent use. After Close or Split it still answers
// Contents, Horizon, Buffered, Tidy and Pack, but View returns nil, and
// Apply and Install do nothing.
type Tablet struct {
	// The first 64 bytes are all that an Apply usually needs.
	mu      sync.Mutex         // Guards the fields below, as far as env. Never held for long.
	durable ids.Position       // The furthest that Apply, Tidy or Pack was told.
	applied ids.Position       // The last record.
	direct  *memtable.Memtable // The active memtable; or nil if Apply has more to do than append to that.
	hint    memtable.Hint      // Only Apply writes it, and Prefetch reads it without the lock.

	edition *pinnedContents
	pins    *pins   // Shared with the other children of a split, until the rules change.
	buffers []claim // Oldest first. Replaced, never changed in place.
	gaps    []gap   // The latest first. Likewise.
	active  bool    // The last of the memtables is not frozen.
	closed  bool
	// appliedFiner is the latest timestamp that Apply has been given which is no whole millisecond.
	appliedFiner int64

	env         *Env
	r           keys.Range
	latestFiner atomic.Int64 // No such timestamp in any layer is later. It is set under mu.
}

// claim is a tablet's share in a memtable.
type claim struct {
	*memtable.Memtable
	holders *atomic.Int64 // The open tablets that have yet to flush it.
	parts   int64         // Into how many tablets splits have divided it.
}

// Open returns a tablet with empty memtables. Whatever the log holds for it must
// be applied before anything but Tidy and flushing is asked of it.
func Open(env *Env, r keys.Range, c Contents) *Tablet {
	t := &Tablet{env: env, r: r, edition: env.publish(c), pins: &pins{last: c.horizon()}}
	t.measureFiner()
	return t
}

// Close lets go of the tablet's files and memtables. Open views stay valid.
func (t *Tablet) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.close()
}

func (t *Tablet) close() {
	if !t.closed {
		t.closed = true
		t.releaseBuffers(len(t.buffers))
		t.env.release(t.edition)
	}
}

func (t *Tablet) releaseBuffers(n int) {
	for _, b := range t.buffers[:n] {
		if b.holders.Add(-1) == 0 {
			b.Release()
		}
	}
	t.buffers = append([]claim(nil), t.buffers[n:]...)
	t.active, t.direct = t.active && len(t.buffers) > 0, nil
}

// Contents returns what was last installed.
func (t *Tablet) Contents() Contents {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.edition.Contents
}

// Horizon returns the time against which the tablet judges age. If its age limits have different ones, that is the earliest.
func (t *Tablet) Horizon() int64 { return t.Horizons().Micros }

// Now returns the cluster time as last published. The horizon may lag far behind it.
func (t *Tablet) Now() int64 {
	if t.env.Time == nil {
		return t.env.horizon()
	}
	r, _ := t.env.Time.Record()
	return r.Time()
}

// Horizons is Horizon for each of the tablet's age limits.
func (t *Tablet) Horizons() clock.Horizon {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pins.advance(t.env, t.edition)
}

// Apply copies the given cells of a loaded block, which have passed the schema's
// checks, into the memtable. It is called once for each log record that touches
// the tablet, in log order, and may be called before the record is durable.
//
// It does no sorting, and reports whether Tidy or Pack is due. Durable is as for those.
func (t *Tablet) Apply(pos, durable ids.Position, b *block.Block, cells []int32) memtable.Due {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.direct
	if len(cells) == 0 || m == nil && t.closed {
		return memtable.Due{}
	} else if m == nil {
		m = t.activeBuffer()
		if t.cutGaps(b, cells); len(t.gaps) == 0 {
			t.direct = m
		}
	}
	t.noteFiner(b, cells)
	due, hint := m.Append(pos, durable, b, cells)
	t.durable, t.applied, t.hint = max(t.durable, durable), pos, hint
	return due
}

func (t *Tablet) activeBuffer() *memtable.Memtable {
	if !t.active {
		fresh := claim{Memtable: memtable.New(t.edition.Families, &t.env.Memtables), holders: new(atomic.Int64), parts: 1}
		fresh.holders.Store(1)
		t.buffers, t.active = append(slices.Clip(t.buffers), fresh), true
	}
	return t.buffers[len(t.buffers)-1].Memtable
}

// PrefetchSelf and then Prefetch make a coming Apply faster. Each should be called a few
// hundred nanoseconds before the next step, and neither while an Apply is running.
func (t *Tablet) PrefetchSelf() {
	prefetch.ForWrite(prefetch.Of(t), unsafe.Offsetof(t.edition))
}

// Prefetch is described with PrefetchSelf.
func (t *Tablet) Prefetch() {
	t.hint.Prefetch()
}

// Tidy sorts recent writes, so that reads need not. It can take milliseconds,
// and holds up no one else. Being told what is durable lets it forget what has
// been overwritten: from now on every view sees at least that much.
func (t *Tablet) Tidy(durable ids.Position) {
	for _, b := range t.settle(durable) {
		b.Tidy(durable)
	}
}

// settle tells the memtables what is durable, oldest first, and returns them.
func (t *Tablet) settle(durable ids.Position) []claim {
	t.mu.Lock()
	t.durable = max(t.durable, durable)
	buffers := t.buffers
	t.mu.Unlock()
	for _, b := range buffers {
		b.Settle(durable)
	}
	return buffers
}

// PackDue reports whether Pack has work to do, for the sake of memory or of reads.
func (t *Tablet) PackDue() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.buffers, func(b claim) bool { return b.PackDue() || b.MergeDue() })
}

// Pack compresses the durable records of the memtables, and merges their packed runs, where
// that is due. It can take a second, and holds up no one else. As after Tidy,
// every view then sees at least that much.
func (t *Tablet) Pack(ctx context.Context, durable ids.Position) error {
	for _, b := range t.settle(durable) {
		if b.PackDue() {
			if err := b.Pack(ctx, t.env.Fine); err != nil {
				return err
			}
		}
		if err := b.MergeRuns(ctx, t.env.Fine); err != nil {
			return err
		}
	}
	return nil
}

// Buffered returns the tablet's share of the size of its memtables, and the
// oldest record in them, which is zero if there is none.
func (t *Tablet) Buffered() (size memtable.Size, oldest ids.Position) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.buffers {
		whole := b.Size()
		size = size.Plus(memtable.Size{Memory: max(1, whole.Memory/b.parts), Written: max(1, whole.Written/b.parts)})
	}
	if len(t.buffers) > 0 {
		oldest, _ = t.buffers[0].Positions()
	}
	return size, oldest
}

// HasBufferedDeletes reports whether a delete has yet to be flushed.
func (t *Tablet) HasBufferedDeletes() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.buffers, func(b claim) bool { return b.HasDeletes() })
}

// Install replaces the contents with those just committed to the catalog. If
// they include a flush, its memtables are released in the same step.
func (t *Tablet) Install(c Contents, flushed *Frozen) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	}
	old := t.edition
	t.edition, t.gaps = t.env.publish(c), nil                                        // A recovery installs cells that no Apply has shown.
	if c.RuleVersion != old.RuleVersion || !slices.Equal(t.edition.ages, old.ages) { // No write of its own is pinned, or none has an age limit.
		t.pins = new(pins)
	}
	t.env.release(old)
	t.measureFiner()
	if flushed != nil {
		t.releaseBuffers(1 + slices.IndexFunc(t.buffers, func(b claim) bool { return b.Memtable == flushed.newest }))
	}
}

// Split closes t, and returns a child for each range. Nothing is copied: the
// children share t's memtables, frozen, until each has flushed its own part.
func (t *Tablet) Split(ranges []keys.Range, contents []Contents) []*Tablet {
	t.mu.Lock()
	defer t.mu.Unlock()
	shared := slices.Clone(t.buffers)
	for i := range shared {
		shared[i].holders.Add(int64(len(ranges)))
		shared[i].parts = min(shared[i].parts*int64(len(ranges)), math.MaxInt32) // Splits can go on for ever.
	}
	children := make([]*Tablet, len(ranges))
	for i, r := range ranges {
		children[i] = &Tablet{
			env: t.env, r: r, pins: t.pins,
			edition: t.env.publish(contents[i]), buffers: shared, durable: t.durable, applied: t.applied, appliedFiner: t.appliedFiner,
		}
		children[i].measureFiner()
	}
	t.close()
	return children
}
